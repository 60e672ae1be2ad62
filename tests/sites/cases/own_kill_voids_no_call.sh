# A task kills its own program and does not wait for it. No call runs twice for that.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<P
import subprocess, sys, tessel
@tessel.task
def member(number):
    print("attempt", file=sys.stderr)
    monitor = subprocess.Popen(["sleep", "100"])
    monitor.terminate()
for number in range(12):
    tessel.sync(member(number))
P
TESSEL_SLOTS=2 finishes job.py 2> ../err
more=$(($(grep -cx attempt ../err) - 12)); verdict $more "$more attempts too many for 12 calls"
