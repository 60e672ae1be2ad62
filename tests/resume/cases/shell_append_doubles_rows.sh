# The script adds each task's output to a table with `cat >>`.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work
cat > s.py <<'P'
import os, pathlib, tessel
@tessel.task
def mean(year, out: tessel.WriteFile):
    pathlib.Path(out).write_text(f"{year + 0.5}\n")
for year in range(3):
    mean(year, "part.txt")
    os.system("cat part.txt >> all.txt")
print(len(open("all.txt").readlines()))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 3" ]; verdict $? "exit $status, got $got; line by line: 3"
