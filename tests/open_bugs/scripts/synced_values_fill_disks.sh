#: Hangs, crashes, stopped jobs and slowness
#: Values that the script has synced and dropped are kept for a resume, and stop the job if they fill the nodes' disks. So do old
#: versions of a folder, while the script has a process pool or a daemon running. Make room, or have a task reduce each value.
#: Shows: FAULT: exit 1, ''
# A script syncs 60 fields of 2 MB, one at a time, and keeps none. The stores hold 40 MB each. Right: it ends.
. "$(dirname "$0")/lib.bash"; large "over a minute"
cat > job.py <<'P'
import numpy as np, tessel
@tessel.task
def field(year):
    return np.random.default_rng(year).random(250_000)
print(sum(tessel.sync(field(year)).size for year in range(60)))
P
up --nodes 2 --slots 1 --store-size 40MB
timeout 200 "$T" run job.py > out; status=$?
[ "$status $(cat out)" = "0 15000000" ]; verdict $? "exit $status, '$(cat out)'"
