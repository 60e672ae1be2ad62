# A task reads restart, and the script's own program then advances it, without its name in the command. control: it is named.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
echo 'printf + >> restart' > model.sh; printf 0 > restart
cat > s.py <<P
import os, tessel
@tessel.task
def look(path: tessel.ReadFile):
    return open(path).read()
print(tessel.sync(look("restart")))
os.system("sh model.sh ${2:+restart}")
assert os.path.exists(tessel.untracked("go")), "stop here"
P
"$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; touch go; "$T" run s.py > second 2> err; status=$?
[ "$(cat restart)" = 0+ ]; verdict $? "exit $status, restart is $(cat restart); line by line: 0+"
