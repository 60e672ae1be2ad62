# The script reads a table with Polars, adds rows, and writes it back.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work; printf 'v\n9.0\n' > t.csv
cat > s.py <<'P'
import os, polars, tessel
@tessel.task
def mean(year):
    return year + 0.5
new = polars.DataFrame({"v": [mean(1)]})
polars.concat([polars.read_csv("t.csv"), new]).write_csv("t.csv")
print(len(polars.read_csv("t.csv")))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 2" ]; verdict $? "exit $status, got $got; line by line: 2"
