#: Lost data
#: A cancelled job's command now runs with `--sequential`. `tessel discard` of that job kills the running script and
#: drops its undo log, so the next run repeats its updates. Discard the job first.
#: Shows: the running script ended with 137; state.txt is 115
# Control: no discard.
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1
mkdir study && cd study && counter s.py && printf 100 > state.txt
cat >> s.py <<P
        while os.path.exists(tessel.untracked("$D/hold")):
            open(tessel.untracked("$D/held"), "w").close()
            __import__("time").sleep(0.05)
P
held() { rm -f "$D/held"; touch "$D/hold"; timeout 100 "$T" run "$@" s.py & script=$!; await "$D/held"; }
held
"$T" cancel s.py || broken "tessel cancel failed"
rm "$D/hold"; wait $script && broken "the cancelled job finished"
held --sequential
[ "$CONTROL" ] || "$T" discard s.py
rm "$D/hold"; wait $script; status=$?
[ $status = 0 ] || timeout 60 "$T" run --sequential s.py
[ "$status $(cat state.txt)" = "0 110" ]
verdict $? "the running script ended with $status; state.txt is $(cat state.txt), and line by line 110"
