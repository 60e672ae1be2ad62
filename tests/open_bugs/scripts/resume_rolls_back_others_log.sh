# The script only searches another program's log (`grep -i`). That program adds to it while the job runs. The job stops, and is
# resumed. `control`: grep without -i. Right: the resumed script sees both lines, and the log has all three.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir exp; cd exp; echo "step 1" > model.log; flag=-i; [ "$2" = control ] && flag=-F
cat > study.py <<P
import os, subprocess, time, tessel
@tessel.task
def square(x): return x * x
steps = subprocess.run(["grep", "$flag", "step", "model.log"], capture_output=True).stdout.count(b"\n")
print(steps, tessel.sync(square(steps)))
open("$D/at" + str(int(os.path.exists("$D/stop"))), "w").close()
while not os.path.exists("$D/go" + str(int(os.path.exists("$D/stop")))):
    time.sleep(0.05)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
(await "$D/at1"; echo "step 2" >> model.log; sleep 0.5; touch "$D/go1") &
stopped "$T" run study.py
(await "$D/at0"; echo "step 3" >> model.log; touch "$D/go0") &
out=$(timeout 60 "$T" run study.py); status=$?; got=$(echo $(cat model.log))
[ "$status $out $got" = "0 2 4 step 1 step 2 step 3" ]
verdict $? "exit $status, printed '$out' (line by line: '2 4'), model.log has: $got"
