#: Wrong answers
#: A refused resume takes a replayed program's large output away, and leaves its marker. Do not go on with `--keep`.
#: Shows: FAULT: it printed '9 cold start', and left
# A program makes a restart file of 6 MB behind a marker, and the run later fails. An edited run replays the program,
# is refused, and says "the files are as the stopped run left them. To go on from them, add --keep".
# The restart file is gone, though its marker is back. Control: the file has 3 MB.
. "$(dirname "$0")/job.bash"
cat > study.py <<E
import os, subprocess, tessel
from pathlib import Path
@tessel.task
def calibrate():
    return 9
if not os.path.exists("spin_up.done"):
    subprocess.run("head -c $((CONTROL ? 3000000 : 6000000)) /dev/urandom > restart.bin", shell=True, check=True)
    Path("spin_up.done").touch()
Path("gain.txt").write_text(str(tessel.sync(calibrate())))  # GOES
1 / 0  # GOES
print(Path("gain.txt").read_text(), "warm start" if os.path.exists("restart.bin") else "cold start")
E
got=$(run study.py 2>/dev/null) && broken "the first run did not stop"
[ -s restart.bin ] || broken "no restart file"
sed -i '/# GOES/d' study.py
got=$(run study.py) || got=$(run --keep study.py)
[ -s restart.bin ] && [ "$got" = "9 warm start" ]
verdict $? "it printed '$got', and left [$(ls | xargs)]; '9 warm start' and restart.bin are right"
