#: Hangs, crashes, stopped jobs and slowness
#: While the script has a process pool or a daemon running, old versions of a folder are kept, and fill the
#: disks.
#: Shows: FAULT: exit (1|124) at year
# A model steps 40 times through one run folder with a 4 MB restart file, on stores of 60 MB. The script
# syncs nothing, but has a process pool open. Right: the job finishes, as dead versions are freed.
# control: no pool.
. "$(dirname "$0")/lib.bash"; up --nodes 2 --slots 1 --store-size 60MB
mkdir run; echo 0 > run/year
cat > job.py <<'P'
import multiprocessing, random, sys, tessel
from pathlib import Path
@tessel.task
def step(run: tessel.ReadWriteDir, year):
    (run / "restart").write_bytes(random.Random(year).randbytes(4_000_000))
    (run / "year").write_text(str(year))
pool = None if "control" in sys.argv else multiprocessing.Pool(1)
for year in range(1, 41):
    step(Path("run"), year)
P
timeout ${LIMIT:-40} "$T" run job.py $2 2> err; status=$?
[ $status = 0 ] && [ "$(cat run/year)" = 40 ]
verdict $? "exit $status at year $(cat run/year) of 40; $(grep -m2 '^tessel' err | cut -c1-400)"
