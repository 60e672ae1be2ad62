#: Hangs, crashes, stopped jobs and slowness
#: A stopped job's third copies can crowd out one large output of a later job, which then stops. Resume or discard the stopped job.
#: Shows: the nodes' disks are full
. "$(dirname "$0")/lib.bash"; large "two minutes"; mkdir work; cd work
cat > job.py <<P
import os, sys, tessel
count, size = map(int, sys.argv[1:])
tessel.sync([tessel.task(os.urandom)(size) for _ in range(count)])
assert count == 1, "stop here"
P
up --nodes 3 --slots 1 --store-size 60MB; stopped "$T" run job.py 20 1000000
while [ ! "$CONTROL" ] && [ "$(du -smc ../cluster/data/node* | tail -1 | cut -f1)" -lt 57 ]; do
  sleep 1; [ $SECONDS -lt 100 ] || broken "no third copies"
done
timeout 200 "$T" run job.py 1 41000000; verdict $? "an output of 41 MB beside a stopped job's 20 MB"
