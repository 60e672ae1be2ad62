#: Wrong answers
#: An edited script that only reads a stopped run's files is run twice. Its standard error, and so its logging, also
#: shows the first go, which missed those files. A notice follows that. Add `--keep`.
#: Shows: FAULT: 2 lines
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<P
import os, pathlib, tessel
pathlib.Path("result").write_text("1")
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
cat > s.py <<P
import glob, logging, tessel
logging.warning("found %s", glob.glob("result*"))
P
timeout 60 "$T" run s.py 2> "$D/err" < /dev/null || broken "$(cat "$D/err")"
cat "$D/err"; lines=$(grep -c found "$D/err"); [ "$lines" = 1 ]; verdict $? "$lines lines"
