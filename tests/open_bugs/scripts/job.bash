# Sourced, in place of lib.bash, by scripts whose jobs run in $D/job. They are embedded unless `cluster` is called.
# $D/ctl holds the switches that stop and pace them.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER TESSEL_RESUME
exec </dev/null
mkdir job ctl && cd job || broken "no folder"
tidy() { :; }
trap '{ for one in $(jobs -p); do kill -9 "$one"; done; tidy; cd /; clean_up; } >/dev/null 2>&1' EXIT
cluster() { export TESSEL_CLUSTER=$D/cluster; up "$@"; }
run() { timeout 150 "$T" run "$@"; }
finishes() { run "$@" || broken "tessel run $* failed"; }
# stops ARGS: a run that must fail. Its output is in ../first.
stops() { ! run "$@" > ../first 2> ../first.err || broken "the first run did not stop"; }
# behind ARGS: a run in the background, which takes Ctrl-C. Its id is $script.
behind() { env --default-signal=INT "$T" run "$@" & script=$!; }
