#: Wrong answers
#: A done task wrote an absolute path into a file of over 64 kB. After `--moved-from`, you get the old folder's
#: answer.
#: Shows: FAULT: exit 0, 280
# A task writes a 100 kB namelist with the absolute path of the forcing; the model reads what that names. The run is kept (--reuse).
# The folder is copied, the forcing is doubled there, and the run is repeated with --moved-from.
# `control`: no --moved-from. Right: 560, as line by line, or a refusal.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
cat > study.py <<'P'
import os, tessel
@tessel.task
def prepare(namelist: tessel.WriteFile):
    with open(namelist, "w") as file:
        file.write(os.path.abspath("co2.txt") + "\n" + "0.25\n" * 20000)
@tessel.task
def model(namelist: tessel.ReadFile):
    return int(open(open(namelist).readline().strip()).read())
prepare("namelist")
print(tessel.sync(model("namelist")))
P
mkdir exp; cd exp; echo 280 > co2.txt
[ "$("$T" run --reuse ../study.py)" = 280 ] || broken "the first run failed"
cp -a ../exp ../copy; cd ../copy; echo 560 > co2.txt
[ "$2" = control ] || option="--moved-from ../exp"
got=$(timeout 60 "$T" run --reuse $option ../study.py 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $got" = "0 560" ] || refused $status "$D/err"
verdict $? "exit $status, $got; line by line: 560"
