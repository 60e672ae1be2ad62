# A program of the user's converts a file, and the script moves the result onto it. control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
echo 288 > tas; echo "awk '{print \$1 - 273}'" > convert.sh
cat > s.py <<'P'
import os, subprocess, tessel
@tessel.task
def load(path: tessel.ReadFile):
    return int(open(path).read())
subprocess.run("sh convert.sh < tas > new", shell=True, check=True)
os.replace("new", "tas")
print(load("tas"))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(tail -1 second)
[ "$status $got" = "0 15" ]; verdict $? "exit $status, $got; line by line: 15"
