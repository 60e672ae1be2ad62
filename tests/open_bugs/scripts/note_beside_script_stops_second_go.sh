#: Correct scripts that are refused
#: A run with a call that cannot run apart does not start again by itself if any other file has appeared beside the script meanwhile, and
#: a library has looked up installed packages, as SciPy and xarray do on import. Do as it says, which may be to add `--undo`.
#: Shows: (?s)FAULT: exit 1.*notes.txt changed during this run
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import importlib.metadata, os, sys, time, tessel
importlib.metadata.version("numpy")
total = tessel.sync(tessel.task(abs)(-1))
print("begun", file=sys.stderr)
while os.path.exists("/proc/" + sys.argv[1]):
    time.sleep(0.01)
print(total + sum(tessel.task(lambda: (n for n in range(4)))()))
P
sleep inf & gate=$!
run job.py $gate 2> ../err & script=$!
until grep -qs begun ../err; do kill -0 $script || broken "$(cat ../err)"; sleep 0.05; done
[ "$CONTROL" ] || echo hello > notes.txt
kill $gate; wait $gate; wait $script; status=$?; cat ../err >&2
verdict $status "exit $status"
