#: Hangs, crashes, stopped jobs and slowness
#: The job stops once if tasks that are not repeatable refill one SQLite `WriteFile`, or read an empty log of
#: their Fortran model under one name. Remove the file first.
#: Varies: the older version must be freed before a later call is found to need it, and a script cannot see that happen.
#: Shows: FAULT: 2 run.*'0 1 2 3 4 5'
# Each call drops and refills the table of one SQLite WriteFile, with the time. The job stops once.
# With a second argument, the time is left out.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
cat > study.py <<'P'
import sqlite3, sys, time, tessel
@tessel.task
def model(n, out: tessel.WriteFile):
    db = sqlite3.connect(out)
    db.execute("drop table if exists result")
    db.execute("create table result(value, made)")
    db.execute("insert into result values(?, ?)", (n, 0 if sys.argv[1:] else time.time()))
    db.commit()
    db.close()
@tessel.task
def read(path: tessel.ReadFile):
    return sqlite3.connect(path).execute("select value from result").fetchone()[0]
values = []
for n in range(6):
    model(n, "result.db")
    values.append(read("result.db"))
print(*tessel.sync(values))
P
for runs in 1 2 3 4 5 6 7 8; do got=$(timeout 60 "$T" run study.py $2) && break; done
[ "$runs $got" = "1 0 1 2 3 4 5" ]
verdict $? "$runs run(s), the last printed '$got'"
