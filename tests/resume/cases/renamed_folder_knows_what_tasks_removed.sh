# A task removes a restart file that the stopped run had put on disk. The folder is renamed, and the script gets a comment.
source "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir -p work/restarts; cd work
cat > "$D/study.py" <<P
import os, signal, tessel
from pathlib import Path
is_first = os.path.exists(tessel.untracked("$D/stop"))
@tessel.task
def step(folder: tessel.ReadWriteDir, year):
    for old in Path(folder).iterdir():
        old.unlink()
    Path(folder, f"year{year}").touch()
for year in range(3):
    last = step("restarts", year)
    if is_first and year == 0:
        tessel.sync("restarts")  # Or it gets there by itself, while the next year runs.
        hold = tessel.task(lambda: signal.pause())()  # Later years then stay off the disk.
    elif year == 0:
        tessel.task(lambda: None)()
tessel.sync(last)
if is_first:
    os.kill(os.getpid(), signal.SIGKILL)
print(*os.listdir("restarts"))
P
touch "$D/stop"; timeout 120 "$T" run "$D/study.py"; rm "$D/stop"
timeout 120 sh -c 'until [ -e restarts/year0 ]; do sleep 0.1; done' || broken "the first year is not on disk"
cd ..; mv work moved; cd moved; echo "# A remark." >> "$D/study.py"
got=$(timeout 120 "$T" run "$D/study.py")
[ "$? $got" = "0 year2" ]; verdict $? "the folder has '$got'"
