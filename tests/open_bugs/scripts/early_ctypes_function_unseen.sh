#: Wrong answers
#: Under plain `python`, a resume does not undo the changes of a libc function that `ctypes` looked up before
#: `import tessel`, so they are made twice. Import Tessel first, or use `tessel run`.
#: Shows: FAULT: exit 0, rows is xx
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; touch rows
cat > raw.py <<'P'
import ctypes, os
libc = ctypes.CDLL(None)
c_open, c_write, c_close = libc.open, libc.write, libc.close
def append(path, text):
    c_write(file := c_open(path, os.O_WRONLY | os.O_APPEND), text, len(text))
    c_close(file)
P
cat > s.py <<P
import os, raw, tessel
raw.append(b"rows", b"x")
tessel.sync(tessel.task(lambda: 0)())
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$PYTHON" s.py
timeout 60 "$PYTHON" s.py 2> "$D/err"; status=$?; cat "$D/err"
[ "$(cat rows)" = x ]; verdict $? "exit $status, rows is $(cat rows)"
