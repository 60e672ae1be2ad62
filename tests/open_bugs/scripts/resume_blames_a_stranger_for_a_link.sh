#: Correct scripts that are refused
#: A task makes a hard link, and calls after one that fails write both names. The resume may say that someone else has changed the file.
#: `--undo` gets past that.
#: Varies: the cause is not known, so the order is not forced.
#: Shows: FAULT: the resume blames someone else
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import os, subprocess, time, tessel
from pathlib import Path
@tessel.task
def sh(command, pause=0.0):
    time.sleep(pause)
    subprocess.run(command, shell=True, stderr=subprocess.DEVNULL)
@tessel.task
def update(path: tessel.ReadWriteFile):
    with open(path, "a") as file:
        file.write("+")
@tessel.task
def check():
    assert not os.path.exists(tessel.untracked("$D/ctl/stop"))
for name in "abcuv":
    Path(name).write_text(name), time.sleep(0.02)
sh("sleep .02; cp -u v a"), sh("rm -f h; ln b h", 0.05), sh("sleep .02; cat u >> b")
time.sleep(0.02), Path("b").write_text("s4")
update("u"), sh("sleep .02; cp -u b c")
check()
sh("sleep .02; echo 7 > b"), sh("sleep .02; echo 8 >> h; rm h")
update("u"), sh("sleep .02; echo 10 >> h; rm h", 0.3)
time.sleep(0.02), Path("c").write_text("s11")
tessel.barrier()
P
touch ../ctl/stop; stops job.py; rm ../ctl/stop
run job.py 2> ../err
verdict "$(grep -c "so has someone else" ../err)" "the resume blames someone else"
