# A program merges a part, which the script then removes, with a table in a distant folder. The user corrects that table.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir -p work a/b/c/d; echo wrong > a/b/c/d/table; cd work; echo part > part
printf 'cat part %s > merged\n' "$D/a/b/c/d/table" > merge.sh
cat > s.py <<'P'
import os, subprocess, tessel
tessel.sync(tessel.task(abs)(1))
subprocess.run(["sh", "merge.sh"], check=True)
os.remove("part")
assert os.path.exists(tessel.untracked("go")), "stop here"
P
"$T" run s.py 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"
echo right > ../a/b/c/d/table
touch go; "$T" run s.py; status=$?; got=$(xargs < merged)
[ "$status $got" = "0 part right" ]; verdict $? "exit $status, got $got; line by line: part right"
