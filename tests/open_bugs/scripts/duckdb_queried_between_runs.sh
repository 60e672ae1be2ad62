#: Correct scripts that are refused
#: A resume, if the job was killed with a DuckDB database open, and you have since queried that. Add `--undo`. If a
#: database, SQLite's too, has over 1 GB or its machine was lost, you need its original. Query a copy.
#: Shows: (?s)someone else has opened it.*FAULT: exit 1, rows 0 1 2;
# The query's close moves the job's rows from the log into the database.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
query() { "$PYTHON" -c '
import duckdb, sys
with duckdb.connect("rows.db") as connection:
    print(*(row[0] for row in connection.execute(sys.argv[1]).fetchall()))' "$1"; }
query "create table t(a int)"
cat > s.py <<P
import duckdb, os, tessel
@tessel.task
def step(i):
    return i
with duckdb.connect("rows.db") as connection:
    for i in range(4):
        connection.execute("insert into t values(?)", [tessel.sync(step(i))])
        if i == 2 and os.path.exists("$D/stop"):
            os.kill(os.getpid(), 9)
P
touch "$D/stop"; timeout 120 "$T" run s.py; rm "$D/stop"
[ "$(query "select a from t")" = "0 1 2" ] || broken "the first run did not get to its stop"
timeout 120 "$T" run s.py 2> "$D/err"; status=$?; cat "$D/err"; rows=$(query "select a from t")
[ "$status $rows" = "0 0 1 2 3" ]
verdict $? "exit $status, rows $rows; line by line: 0 1 2 3"
