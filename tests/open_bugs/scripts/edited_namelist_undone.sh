# The script reads a namelist, and gives its name to a program that only reads it. The whole batch job is killed, as by Slurm's time limit.
# I then correct the namelist, and run again. `control`: the program gets it on standard input. Right: the new value, or a refusal.
# WHEN=alive: I edit it while the job runs, and then press Ctrl-C.
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1; echo 280 > co2.nml; touch stop
cat > study.py <<P
import os, subprocess, time, tessel
@tessel.task
def model(co2): return co2
co2 = int(open("co2.nml").read())
subprocess.run(["cat"] + ["co2.nml"] * ("$2" != "control"), stdin=open("co2.nml"), stdout=subprocess.DEVNULL)
print(tessel.sync(model(co2)))
if os.path.exists("stop"):
    open("at", "w").close()
    time.sleep(100)
P
env --default-signal=INT "$T" run study.py > /dev/null 2>&1 & script=$!; started+=($script); await at; sleep 0.5
family() { echo $1; for child in $(ps -o pid= --ppid $1); do family $child; done; }
if [ "$WHEN" = alive ]; then echo 560 > co2.nml; sleep 0.5; kill -INT $script; wait $script
else all=$(family $script); kill -STOP $all; kill -9 $all; wait $script 2> /dev/null; sleep 2; echo 560 > co2.nml; fi
rm stop; out=$(timeout 60 "$T" run study.py 2> err); status=$?; cat err
[ "$status $out $(cat co2.nml)" = "0 560 560" ] || refused $status err
verdict $? "exit $status, printed '$out', co2.nml holds $(cat co2.nml); line by line: 560"
