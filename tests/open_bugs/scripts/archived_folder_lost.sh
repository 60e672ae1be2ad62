# The script packs a folder of old and new outputs with tar, which removes it. control: the run does not stop.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir out; echo 1999.5 > out/1999
cat > s.py <<'P'
import os, pathlib, subprocess, tessel
@tessel.task
def run(year, history: tessel.WriteFile):
    pathlib.Path(history).write_text(f"{year}.5\n")
os.makedirs("out", exist_ok=True)
run(2000, "out/2000")
subprocess.run(["tar", "cf", "all.tar", "--remove-files", "out"], check=True)
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(tar xOf all.tar | sort | xargs)$(grep -rqs "1999[.]5" . || echo " (1999 is nowhere)")
[ "$status $got" = "0 1999.5 2000.5" ]; verdict $? "exit $status, $got; line by line: 1999.5 2000.5"
