#: Wrong answers
#: A stopped job's folder is renamed, and the job is then discarded. Its undo log stays, with a notice, so the next run
#: starts from the discarded job's first files. Give that run `--fresh`.
#: Shows: exit 0, state.txt is 110
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
mkdir study && cd study && counter s.py && printf 100 > state.txt
stopped "$T" run s.py
[ "$2" = control ] || { mv "$D/study" "$D/renamed" && cd "$D/renamed"; }
"$T" discard --all && [ "$(cat state.txt)" = 105 ] || broken "tessel discard failed"
timeout 60 "$T" run s.py; status=$?
[ "$status $(cat state.txt)" = "0 115" ]
verdict $? "exit $status, state.txt is $(cat state.txt); line by line: 115"
