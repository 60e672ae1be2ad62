#: Hangs, crashes, stopped jobs and slowness
#: If another `mpirun` of yours starts while the script's is running, they share a temporary folder. A resume moves the
#: other's files out of it without asking, and says where to. Give each job its own `TMPDIR`.
#: Shows: FAULT: exit 0, and the other mpirun has 0 files
# control: the other mpirun has its own TMPDIR.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
command -v mpirun > /dev/null || needs "Open MPI"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
mkdir work flags own; chmod 1777 tmp
echo 'touch "$1"; until [ -e "$2" ]; do sleep 0.05; done' > rank.sh
cat > work/job.py <<P
import os, subprocess, tessel
flags = tessel.untracked("$D/flags")
subprocess.run(["mpirun", "-n", "1", "sh", "../rank.sh", f"{flags}/first", f"{flags}/second"], check=True)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
[ "$2" = control ] && others=$D/own || others=$TMPDIR
{ await flags/first; TMPDIR=$others exec mpirun -n 1 sh rank.sh flags/second flags/end; } & other=$!
started+=($other)
cd work; stopped "$T" run job.py
count() { find "$others" -path "*/pid.$other/*" -type f | wc -l; }
[ "$(count)" != 0 ] || { touch ../flags/end; needs "Open MPI 4"; }
timeout 60 "$T" run job.py; status=$? got=$(count)
touch ../flags/end; wait
[ $status = 0 ] && [ "$got" != 0 ]; verdict $? "exit $status, and the other mpirun has $got files"
