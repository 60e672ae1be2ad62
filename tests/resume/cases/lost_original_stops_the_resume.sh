# A job overwrites a 20 MB input, and stops. The original that Tessel put aside is then out of reach. Right: the resume
# stops, names the file and changes nothing, and it ends once the original is back.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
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
original=$(find "$("$PYTHON" -c "$STORE")" -type f -size 20000000c); mv "$original" "$D/away" || broken "there is no original"
left=$(cksum restart)
"$T" run study.py 2> "$D/err"
refused $? "$D/err" && grep -q "restart, and its original is missing" "$D/err" || verdict 1 "$(cat "$D/err")"
[ "$(cksum restart)" = "$left" ] || verdict 1 "the refusal changed the file"
mv "$D/away" "$original"; "$T" run study.py; status=$?
[ "$status $(cksum restart)" = "0 $left" ]; verdict $? "exit $status, restart has $(wc -c < restart) bytes"
