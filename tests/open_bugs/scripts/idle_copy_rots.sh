# One of a result's two copies is damaged on a running node's disk. Right: it is repaired without being read. The
# fault: it still counts as a copy.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, time, tessel
@tessel.task
def measure():
    return b"MEASURED" + os.urandom(100_000)
value = tessel.sync(measure())
open("stored", "w").close()
time.sleep(100)
P
up --nodes 2 --slots 1; "$T" run job.py & started+=($!); await stored
file=$(grep -rla MEASURED cluster/data/node0 | head -1); [ "$file" ] || broken "node0 has no copy"
printf X | dd of="$file" bs=1 seek="$(grep -abo MEASURED "$file" | head -1 | cut -d: -f1)" conv=notrunc status=none
sleep 20; grep -rqa MEASURED cluster/data/node0; verdict $? "node0's copy, 20 s after the damage"
