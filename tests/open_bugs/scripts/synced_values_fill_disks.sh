#: Hangs, crashes, stopped jobs and slowness
#: Values that the script has synced and dropped are kept, and stop the job if they fill the nodes' disks.
#: Shows: FAULT: exit 1, ''
# A script syncs 60 fields of 2 MB, one at a time, and keeps none. The stores hold 40 MB each. Right: it ends.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import numpy as np, tessel
@tessel.task
def field(year):
    return np.random.default_rng(year).random(250_000)
print(sum(tessel.sync(field(year)).size for year in range(60)))
P
up --nodes 2 --slots 1 --store-size 40MB
timeout 90 "$T" run job.py > out; status=$?
[ "$status $(cat out)" = "0 15000000" ]; verdict $? "exit $status, '$(cat out)'"
