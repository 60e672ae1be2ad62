# The script adds rows to a database that it has attached by a name that it puts together. control: the run does not stop.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
"$PYTHON" -c 'import sqlite3; sqlite3.connect("all.db").execute("create table means (t)")'; sleep 1
cat > s.py <<'P'
import os, sqlite3, tessel
@tessel.task
def mean(year):
    return year + 0.5
db = sqlite3.connect("run.db")
name = "all"
db.execute(f"attach '{name}.db' as archive")
db.execute("create table if not exists archive.means (t)")
db.execute("insert into archive.means values (?)", (mean(0),))
db.commit()
assert os.path.exists(tessel.untracked("go")), "stop here"
print(*[t for (t,) in db.execute("select t from archive.means")])
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(tail -1 second)
[ "$status $got" = "0 0.5" ]; verdict $? "exit $status, $got; line by line: 0.5"
