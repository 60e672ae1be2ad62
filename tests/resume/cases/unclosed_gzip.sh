# The script appends to a gzip file that only Python's exit closes.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work; echo old | gzip > rows.gz
cat > s.py <<'P'
import gzip, os, tessel
rows = gzip.open("rows.gz", "at")
for year in range(3):
    print(tessel.task(abs)(year), file=rows, flush=True)
assert os.path.exists(tessel.untracked("go")), "stop here"
rows.close()
P
"$T" run s.py 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"
touch go; "$T" run s.py; status=$?; got=$(zcat rows.gz | xargs)
[ "$status $got" = "0 old 0 1 2" ]; verdict $? "exit $status, got $got; line by line: old 0 1 2"
