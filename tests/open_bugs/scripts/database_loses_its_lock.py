"""The script keeps its SQLite database (WAL) open, and gives it to a task. Another program then adds a row, as does the script.

With the argument `control`: the task is not called.
"""

import sqlite3
import subprocess
import sys

from tessel import ReadWriteFile, sync, task

DB = ".results.db"  # Hidden, so that the test compares the rows and not the bytes.


@task
def add(path: ReadWriteFile):
    db = sqlite3.connect(path)
    db.execute("insert into t values ('task')")
    db.commit()
    db.close()


def other_program(row):
    code = f"import sqlite3; c = sqlite3.connect({DB!r}); c.execute('insert into t values (?)', [{row!r}]); c.commit(); c.close()"
    subprocess.run([sys.executable, "-c", code], check=True)


db = sqlite3.connect(DB)
db.execute("pragma journal_mode=wal")
db.execute("create table t(x)")
if "control" not in sys.argv:
    sync(add(DB))
for step in range(3):
    other_program(f"program {step}")
    db.execute("insert into t values (?)", [f"script {step}"])
    db.commit()
db.close()
print([row for (row,) in sqlite3.connect(DB).execute("select x from t")])
