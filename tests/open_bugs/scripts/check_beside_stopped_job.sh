# A job stops half way with an error. The user runs `tessel run --check` (or --sequential), as Tessel's errors advise, and then
# the usual command. `control`: no --check. Right: what whole runs leave (110 for one, 120 for two), or a refusal.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
counter study.py; echo 100 > state.txt
stopped "$T" run study.py
[ "$2" = control ] || { timeout 60 "$T" run --check study.py; echo "--check: exit $?, $(cat state.txt)"; }
timeout 60 "$T" run study.py 2> err; status=$?; cat err; got=$(cat state.txt)
[ "$status $got" = "0 110" ] || [ "$status $got" = "0 120" ] || refused $status err
verdict $? "exit $status, state.txt is $got; line by line: 110, or 120 for two runs"
