#: Wrong answers
#: After `kill -9` of a dry run, `--keep` goes on from that run's files. Resume without it.
#: Varies: only a sleep orders it.
#: Shows: FAULT: the second real run simulated from year
# A job goes on from its own checkpoint, so each run has --keep. A dry run of it gets kill -9.
# The next real run does not undo the dry run, and starts from its files. Control: the dry run gets SIGTERM.
. "$(dirname "$0")/job.bash"
echo 0 > year
cat > study.py <<'E'
import os, sys, time, tessel
from pathlib import Path
@tessel.task
def simulate(year):
    return year
year = int(Path("year").read_text())
Path("year").write_text(str(year + 10))
for _ in range(300):
    if not os.path.exists("../ctl/slow"): break
    time.sleep(0.1)
print(tessel.sync(simulate(year)))
sys.exit(99)
E
stops --keep study.py
touch ../ctl/slow
"$T" run --keep --dry-run study.py & dry=$!
for _ in $(seq 1200); do [ "$(cat year)" = 20 ] && break; sleep 0.05; done
if [ $CONTROL ]; then kill $dry; else children=$(cat /proc/$dry/task/*/children); kill -9 $dry $children; fi
wait $dry; rm ../ctl/slow; sleep 3
got=$(run --keep study.py)
[ "$got" ] || broken "the real run printed nothing"
[ "$got" = 10 ]
verdict $? "the second real run simulated from year $got; 10 is right"
