#: Wrong answers
#: A script skips its models on a resume because a file that it only tests for has come or gone: its analysis
#: finds none of their outputs, which are saved elsewhere, with a notice. Add `--keep`.
#: Shows: FAULT: exit 0, found 0;
# An edit of the script to the same end makes the resume ask. 0.3.2 kept the outputs.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w && touch run-models
cat > s.py <<P
import glob, os, pathlib, tessel
@tessel.task
def model(out: tessel.WriteFile):
    pathlib.Path(out).write_text("history")
if os.path.exists("run-models"):
    for member in range(2):
        model(f"{member}.txt")
    tessel.barrier()
    raise RuntimeError("stop here")
print(len(glob.glob("*.txt")))
P
stopped "$T" run s.py; rm run-models
found=$(timeout 120 "$T" run s.py 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $found" = "0 2" ] || { [ -e 1.txt ] && refused $status "$D/err"; }
verdict $? "exit $status, found $found; line by line: 2"
