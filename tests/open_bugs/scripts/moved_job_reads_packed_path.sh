#: Correct scripts that are refused
#: A job that has moved, if a done task packed the old folder's path into a compressed file. Add `--old-results redo`.
#: Shows: FAULT: exit 1
# A task writes a compressed namelist with the absolute path of the forcing; the model reads what that names. The run is kept (--reuse).
# The folder is copied, the forcing is doubled there, and the run is repeated with --moved-from.
# `control`: no --moved-from. Right: 560, as line by line.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
cat > study.py <<'P'
import gzip, os, tessel
@tessel.task
def prepare(namelist: tessel.WriteFile):
    with gzip.open(namelist, "wt") as file:
        file.write(os.path.abspath("co2.txt") + "\n" + "0.25\n" * 20000)
@tessel.task
def model(namelist: tessel.ReadFile):
    return int(open(gzip.open(namelist, "rt").readline().strip()).read())
prepare("namelist")
print(tessel.sync(model("namelist")))
P
mkdir exp; cd exp; echo 280 > co2.txt
[ "$("$T" run --reuse ../study.py)" = 280 ] || broken "the first run failed"
cp -a ../exp ../copy; cd ../copy; echo 560 > co2.txt
[ "$2" = control ] || option="--moved-from ../exp"
got=$(timeout 60 "$T" run --reuse $option ../study.py 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $got" = "0 560" ]
verdict $? "exit $status, $got; line by line: 560"
