# The script lists compressed inputs, and unpacks each with gunzip for a task.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work; for n in 1 2 3; do echo $n > f$n; gzip f$n; done
cat > s.py <<'P'
import subprocess
import glob, os, pathlib, tessel
@tessel.task
def load(path: tessel.ReadFile): return int(pathlib.Path(path).read_text())
values = []
for name in sorted(glob.glob("*.gz")):
    subprocess.run(["gunzip", name], check=True)
    values.append(load(name[:-3]))
print(sum(values))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 6" ]; verdict $? "exit $status, got $got; line by line: 6"
