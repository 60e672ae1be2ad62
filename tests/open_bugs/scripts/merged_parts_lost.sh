# The script merges old and new yearly files with a program of its own, and removes them. control: the run does not stop.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
echo 1999.5 > year_1999; echo 'cat "$@" > merged' > merge.sh
cat > s.py <<'P'
import glob, os, pathlib, subprocess, tessel
@tessel.task
def run(year, history: tessel.WriteFile):
    pathlib.Path(history).write_text(f"{year}.5\n")
run(2000, "year_2000")
parts = sorted(glob.glob("year_*"))
subprocess.run(f"sh merge.sh {' '.join(parts)}", shell=True, check=True)
for part in parts:
    os.remove(part)
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(xargs < merged)$(grep -rqs "1999[.]5" . || echo " (1999 is nowhere)")
[ "$status $got" = "0 1999.5 2000.5" ]; verdict $? "exit $status, $got; line by line: 1999.5 2000.5"
