#: Wrong answers
#: A resume dates done tasks' outputs anew. So it runs a done task again, with all that depends on it, if your code in it read a declared
#: output's time, as `zipfile` and `tarfile` do. So it does if a declared output kept a synced or undeclared one's time. Values that were
#: shown can then change. The run names the line. Pack files in the script, and copy them with `shutil.copy`.
#: Shows: FAULT: first \w+, then \w+
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
mkdir w; cd w
[ "$CONTROL" ] && USE="shutil.copyfile(path, archive)"
[ "$USE" ] || USE='with zipfile.ZipFile(archive, "w") as file: file.write(path)'
cat > s.py <<P
import os, shutil, zipfile, tessel
@tessel.task
def simulate(path: tessel.WriteFile):
    open(path, "w").write("1")
@tessel.task
def pack(path: tessel.ReadFile, archive: tessel.WriteFile):
    $USE
    return os.urandom(4).hex()
simulate("member.nc")
print(tessel.sync(pack("member.nc", "member.zip")), flush=True)
if not os.path.exists(tessel.untracked("$D/last")):
    os.kill(os.getpid(), 9)
P
one=$(timeout 90 "$T" run s.py); touch ../last; two=$(timeout 90 "$T" run s.py)
[ "$one" ] || broken "no output"
[ "$one" = "$two" ]; verdict $? "first $one, then $two"
