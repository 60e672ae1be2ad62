#: Wrong answers
#: Under plain `python`, a resume repeats what lines before `import tessel` did to files. It names them. Import Tessel
#: first, or use `tessel run`.
#: Shows: FAULT: 2 rows
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import os${CONTROL:+, tessel}
with open("table", "a") as table:
    print("row", file=table)
import tessel
tessel.sync(tessel.task(abs)(-1))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$PYTHON" s.py
timeout 120 "$PYTHON" s.py || broken "the resume failed"
rows=$(wc -l < table); [ "$rows" = 1 ]; verdict $? "$rows rows"
