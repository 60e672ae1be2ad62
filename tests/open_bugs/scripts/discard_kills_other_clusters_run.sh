#: Lost data
#: A command has a stopped job on one cluster, or an embedded one, and now runs on another. `tessel discard` of the
#: stopped job kills the running script and drops its undo log, so it cannot resume. Discard the old job first.
#: Shows: the running script ended with 137, and its resume with 1
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1
mkdir study && cd study && counter s.py && printf 100 > state.txt
cat >> s.py <<P
        while os.path.exists(tessel.untracked("$D/hold")):
            open(tessel.untracked("$D/held"), "w").close()
            __import__("time").sleep(0.05)
P
embedded() { env -u TESSEL_CLUSTER "$T" "$@"; }
stopped env -u TESSEL_CLUSTER "$T" run s.py
touch "$D/hold"; timeout 100 "$T" run s.py & script=$!
await "$D/held"
[ "$2" = control ] || embedded discard --all
rm "$D/hold"; wait $script; status=$? again=none
[ $status = 0 ] || { timeout 60 "$T" run s.py; again=$?; }
[ "$status $(cat state.txt)" = "0 110" ]
verdict $? "the running script ended with $status, and its resume with $again; state.txt is $(cat state.txt), and line by line 110"
