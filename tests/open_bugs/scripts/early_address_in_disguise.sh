#: Wrong answers
#: Under plain `python`, a resume repeats the changes of a libc function whose address was taken before `import tessel`,
#: if no `ctypes` or cffi object of it is left, and it is kept only in disguise, in a mapped file or on a C stack. The
#: resume names the changed files in and around the job's folder. Import Tessel first.
#: Shows: FAULT: exit 0, rows 'xx': .*rows changed with no record
# Right: one row. With `twin` as the second argument, the script adds none, and another program adds one.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; touch rows; mkfifo "$D/begun" "$D/go"
cat > s.py <<P
import ctypes, gc, os, numpy
def address(name):
    return str((ctypes.cast(ctypes.CDLL(None)[name], ctypes.c_void_p)).value)
kept = [] if "$2" == "twin" else [address("open"), address("write")]
gc.collect()
work = [kind(n) for kind in (ctypes.c_void_p, ctypes.CFUNCTYPE(None)) for n in range(2**40, 2**40 + 20000)]
work += range(2**40, 2**40 + 20000)
import tessel
if kept:
    start, write = (ctypes.CFUNCTYPE(ctypes.c_int)(int(text)) for text in kept)
    write(start(b"rows", os.O_WRONLY | os.O_APPEND), b"x", 1)
tessel.sync(tessel.task(lambda: 0)())
if os.path.exists("$D/stop"):
    open(tessel.untracked("$D/begun"), "w").close(), open(tessel.untracked("$D/go")).close()
    raise RuntimeError("stop here")
P
timeout 200 sh -c "cat $D/begun; [ '$2' != twin ] || printf x >> rows; : > $D/go" > /dev/null 2>&1 &
stopped "$PYTHON" s.py
"$PYTHON" s.py 2> "$D/err"; status=$?
[ "$status $(cat rows)" = "0 x" ]; verdict $? "exit $status, rows '$(cat rows)': $(tr '\n' ' ' < "$D/err")"
