#: Correct scripts that are refused
#: A resume, if a compiled library has changed a file by its own system calls. Put the file back, and add `--undo`.
#: Shows: FAULT: exit 1, 1 rows: .*loaded own.so
# A library appends to a table with no call of libc. Right: the resume ends, with one row.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; touch a
cc -O2 -shared -fPIC -o own.so "$HERE/../../intercept/programs/own_calls.c" || broken "no compiler"
cat > s.py <<P
import ctypes, os, tessel
ctypes.CDLL("./own.so").main()
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
"$T" run s.py 2> "$D/err"; status=$?
[ "$status $(wc -l < a)" = "0 1" ]; verdict $? "exit $status, $(wc -l < a) rows: $(cat "$D/err")"
