#: Wrong answers
#: A result that was never stored is made again from a folder that has changed since. Use `--fresh`.
#: Shows: FAULT: exit 0, '2\.0'
# Members read an undeclared forcing, which the script later changes. It stops. An edit asks for one member's field,
# which was never stored, and is made again from the later forcing. Right: 1.0, if need be after one clear stop.
# FORM is `listing` (a folder gains a file; the default) or `gone` (a file is removed). Control: a file is rewritten.
. "$(dirname "$0")/job.bash"
mkdir sources; echo 1 > sources/a.txt; [ "$CONTROL" ] && FORM=rewritten
reads='sum(float(each.read_text()) for each in sorted(Path("sources").glob("*.txt")))'
case ${FORM:-listing} in
  listing) later='Path("sources/b.txt").write_text("1")' ;;
  gone) reads='1.0 if os.path.exists("sources/a.txt") else 2.0'; later='os.remove("sources/a.txt")' ;;
  rewritten) later='Path("sources/a.txt").write_text("2")' ;;
esac
cat > study.py <<P
import os, numpy as np, tessel
from pathlib import Path
@tessel.task
def simulate(member):
    return [$reads] * 2000
@tessel.task
def is_sound(field):
    return min(field) > 0
fields, checks = [], []
for member in range(1000):
    checks.append(is_sound(field := simulate(member)))
    # fields.append(field)
assert all(tessel.sync(checks))
$later
assert os.path.exists(tessel.untracked("../ctl/go")), "stop here"
# print(max(tessel.sync(fields[member])[0] for member in range(700, 1000, 30)))
P
stops study.py; touch ../ctl/go; sed -i 's/# //' study.py
run study.py > ../out 2> ../err; status=$?; cat ../err
if [ $status != 0 ] && [ ! -s ../out ]; then run study.py > ../out; status=$?; fi
[ "$status $(cat ../out)" = "0 1.0" ]
verdict $? "exit $status, '$(cat ../out)'; line by line, 1.0"
