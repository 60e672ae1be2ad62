#: Proven limits
#: Both disks that hold a new result are lost. If its task is not repeatable, the job stops and needs `--fresh`.
#: Shows: FAULT: exit 1, ''
# A result that cannot be made again is done. Both disks that hold it are then lost, on a cluster of three nodes.
# Right: the resume prints the same number.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, tessel
@tessel.task
def measure():
    return b"MEASURED" + os.urandom(100_000)
print(sum(tessel.sync(measure())))
assert os.path.exists("go"), "stop here"
P
up --nodes 3 --slots 1; "$T" run job.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"
"$T" down > /dev/null; holders=$(grep -rla MEASURED cluster/data/node? | cut -d/ -f1-3 | sort -u)
[ "$(wc -w <<< "$holders")" = 2 ] || broken "the value is on: $holders"
rm -r $holders; touch go; up; timeout 90 "$T" run job.py > second; status=$?
cmp -s first second; verdict $? "exit $status, '$(cat second)'; the first run printed $(cat first)"
