#: Correct scripts that are refused
#: A resume that skips its models and analyses their outputs, if it cannot be run twice unseen: it lets a program print,
#: has piped input or other variables, or uses a server or an untracked path. Add `--keep`.
#: Shows: (?s)--keep.*FAULT: exit 1, .* left: 0.txt 1.txt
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
os.system(f"echo {len(glob.glob('*.txt'))}")
P
stopped "$T" run s.py; rm run-models
found=$(timeout 120 "$T" run s.py 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $found" = "0 2" ]
verdict $? "exit $status, found $found; line by line: 2. It left: $(echo *.txt)"
