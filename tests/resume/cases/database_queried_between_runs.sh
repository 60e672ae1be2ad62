# The query's close moves the job's rows from the log into the database.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
query() { "$PYTHON" -c '
import sqlite3, sys
connection = sqlite3.connect("rows.db")
print(*(row[0] for row in connection.execute(sys.argv[1])))
connection.close()' "$1"; }
query "pragma journal_mode=wal"; query "create table t(a)"
cat > s.py <<P
import os, sqlite3, tessel
@tessel.task
def step(i):
    return i
connection = sqlite3.connect("rows.db")
for i in range(4):
    connection.execute("insert into t values(?)", [tessel.sync(step(i))])
    connection.commit()
    if i == 2 and os.path.exists("$D/stop"):
        os.kill(os.getpid(), 9)
connection.close()
P
touch "$D/stop"; timeout 120 "$T" run s.py; rm "$D/stop"
await "$("$PYTHON" -c '
import json, os
print(json.loads(os.getxattr(".", next(n for n in os.listxattr(".") if "tessel-undo" in n)))[0])')/run-0/seal"
[ "$(query "select a from t")" = "0 1 2" ] || broken "the first run did not get to its stop"
timeout 120 "$T" run s.py; status=$?; rows=$(query "select a from t")
[ "$status $rows" = "0 0 1 2 3" ]; verdict $? "exit $status, rows $rows; line by line: 0 1 2 3"
