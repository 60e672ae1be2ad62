# `discard` of a cancelled job spares a sequential run of the same command, and its undo log.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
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
"$T" discard s.py
rm "$D/hold"; wait $script; status=$?
[ $status = 0 ] || timeout 60 "$T" run --sequential s.py
[ "$status $(cat state.txt)" = "0 110" ]
verdict $? "the running script ended with $status; state.txt is $(cat state.txt), and line by line 110"
