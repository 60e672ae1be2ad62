# The script saves its results as a new partitioned Parquet data set.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work
cat > s.py <<'P'
import os, pandas, tessel
@tessel.task
def mean(year):
    return year + 0.5
table = pandas.DataFrame({"year": [1, 2], "v": [mean(1), mean(2)]})
table.to_parquet("means", partition_cols=["year"])
print(len(pandas.read_parquet("means")))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 2" ]; verdict $? "exit $status, got $got; line by line: 2"
