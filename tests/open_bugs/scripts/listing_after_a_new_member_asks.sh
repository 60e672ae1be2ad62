#: Correct scripts that are refused
#: After an edit, a resume makes a file beside the stopped run's, and then lists their folder. It may want those too, or
#: have made the same under another name. Add `--keep` for the first, or `--undo` for the second.
#: Shows: (?s)--keep.*FAULT: exit 1
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import glob, os, pathlib, tessel
pathlib.Path("member0.txt").write_text("history")
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
print(len(glob.glob("*.txt")))
P
stopped "$T" run s.py; sed -i s/member0/member1/ s.py
found=$(timeout 120 "$T" run s.py < /dev/null 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $found" = "0 2" ]
verdict $? "exit $status, found $found; under Python: 2"
