#: Correct scripts that are refused
#: A resume, if the undo log has lost the only copy of an input that the job overwrote, as by a purge. Put the original
#: back, or add `--keep` and that file.
#: Shows: FAULT: exit 1, restart has 20000001 bytes
# A job overwrites a 20 MB input, and stops. The original that Tessel put aside is lost. Right: the resume ends, from
# a second copy of the input.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir exp; cd exp; head -c 20000000 /dev/urandom > restart
cat > study.py <<P
import os, tessel
@tessel.task
def step(restart: tessel.ReadWriteFile):
    old = open(restart, "rb").read()
    with open(restart, "wb") as file:
        file.write(old[::-1] + b"+")
tessel.sync(step("restart"))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run study.py
STORE='import os, tessel.undo.finding as f; print(f.find(f.Job(os.getcwd(), "study.py")).folder)'
find "$("$PYTHON" -c "$STORE")" -type f -size 20000000c -printf "%p\n" -delete | grep . || broken "there is no original"
"$T" run study.py; status=$?
[ "$status $(wc -c < restart)" = "0 20000001" ]; verdict $? "exit $status, restart has $(wc -c < restart) bytes"
