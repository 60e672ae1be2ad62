# A job of 0.2.0 whose task reads co2.txt undeclared is stopped. After the upgrade it is finished with --reuse. Later the file
# is edited, and --reuse is run again. `control`: the first run is of the new release too. Right: 560, or a refusal.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
old=$TESSEL_020; [ -x "$old" ] || broken "no 0.2.0"; [ "$2" = control ] && old=$T
cat > study.py <<P
import os, tessel
@tessel.task
def model():
    return int(open("co2.txt").read())
print(tessel.sync(model()))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
echo 280 > co2.txt
stopped "$old" run study.py > /dev/null
[ "$("$T" run --reuse study.py 2> /dev/null)" = 280 ] || broken "the resume failed"
echo 560 > co2.txt
got=$(timeout 60 "$T" run --reuse study.py 2> err); status=$?; cat err
[ "$status $got" = "0 560" ] || refused $status err
verdict $? "exit $status, $got; line by line: 560"
