# A program merges and removes old files in a distant folder that its command does not name. control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir far work; echo 1999.5 > far/1999; cd work; echo 'cat ../far/* > merged; rm ../far/*' > merge.sh
cat > s.py <<'P'
import ctypes, glob, logging, os, subprocess, tessel
@tessel.task
def mean(year):
    return year + 0.5
with open("../far/2000", "w") as file:
    print(tessel.sync(mean(2000)), file=file)
subprocess.run(["sh", "merge.sh"], check=True)
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(xargs < merged)
[ "$status $got" = "0 1999.5 2000.5" ]; verdict $? "exit $status, $got; line by line: 1999.5 2000.5"
