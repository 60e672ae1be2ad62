# A task reads restart, and a program that the script starts then adds to it. Its command does not name it. control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
printf 0 > restart; echo "printf + >> restart" > edit.sh
cat > s.py <<P
import os, tessel
@tessel.task
def look(path: tessel.ReadFile):
    return open(path).read()
print(tessel.sync(look("restart")))
os.system("sh edit.sh")
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }; touch go; "$T" run s.py > second 2> err; status=$?
[ "$(cat restart)" = 0+ ]; verdict $? "exit $status, restart is $(cat restart); line by line: 0+"
