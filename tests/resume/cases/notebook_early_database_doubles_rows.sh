# A cell opens an old database and an old table before the first call. The kernel is killed.
# control: the first kernel is not run.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; echo old > table; printf 5 > x
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 240 "$PYTHON" -m IPython --simple-prompt --no-banner > "$D/out" 2>&1 <<P
import glob, os, pathlib, shutil, tessel
@tessel.task
def load(path: tessel.ReadFile): return int(pathlib.Path(path).read_text())

import sqlite3
db, table = sqlite3.connect("r.db"), open("table", "a")
db.execute("create table if not exists t(v)")
db.execute("insert into t values(?)", (load("x"),)); db.commit()
print(load("x"), file=table, flush=True)
pathlib.Path("rows").write_text(str(len(db.execute("select v from t").fetchall())))
$1
P
}
[ "$2" = control ] || { kernel 'tessel.barrier(); os.kill(os.getpid(), 9)'; [ $? = 137 ] || broken "$(cat "$D/out")"; }
kernel; got=$(echo "$(cat rows) $(wc -l < table)")
[ "$got" = "1 2" ]; verdict $? "got $got; line by line: 1 2"
