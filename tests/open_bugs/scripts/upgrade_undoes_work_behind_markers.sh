#: Wrong answers
#: A job of 0.2.0 that is resumed after an upgrade keeps its done-markers and loses their work. Finish it before upgrading.
#: Shows: FAULT: status 0
# A job of 0.2.0 advances a restart file a year at a time, writes each year's output, and then a done-marker. It stops
# after two of four years. Then the new release, and the same command. Right: the sequential files, or a stop that
# changes nothing (docs/install.md). Control: the first run is of the new release too. 0.2.0 is $TESSEL_020 if set.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
old=$TESSEL_020
mkdir job; cd job; echo start > restart
cat > study.py <<'PY'
import os
from pathlib import Path
from tessel import ReadWriteFile, WriteFile, barrier, task

@task
def simulate(year, restart: ReadWriteFile, output: WriteFile):
    with open(restart, "a") as file:
        file.write(f"{year}\n")
    Path(output).write_text(f"{len(Path(restart).read_text().split())}\n")

for year in range(4):
    if not os.path.exists(f"{year}.done"):
        simulate(year, "restart", f"{year}.out")
        barrier()
        Path(f"{year}.done").touch()
    if year == 1 and not os.path.exists("../go"):
        raise RuntimeError("stop here")
PY
state() { echo "restart: $(xargs < restart); outputs: $(cat ./*.out | xargs)"; }
timeout 60 "$old" run study.py 2> /dev/null; before=$(state); touch ../go
[ "$before" = "restart: start 0 1; outputs: 2 3" ] || broken "the first run left $before"
timeout 60 "$T" run --old-results redo study.py 2> ../errors; status=$?; cat ../errors
[ "$status $(state)" = "0 restart: start 0 1 2 3; outputs: 2 3 4 5" ] || { refused $status ../errors && [ "$(state)" = "$before" ]; }
verdict $? "status $status; $(state)"
