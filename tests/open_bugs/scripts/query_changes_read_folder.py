"""A task makes a read-only query of a SQLite database in WAL mode, which lies in a ReadDir."""

import os
import sqlite3
from contextlib import closing

from tessel import ReadDir, task


@task
def count(folder: ReadDir):
    with closing(sqlite3.connect(f"file:{folder}/runs.db?mode=ro", uri=True)) as database:
        return database.execute("select count(*) from runs").fetchone()


os.mkdir("data")
with closing(sqlite3.connect("data/runs.db")) as database:
    database.executescript("pragma journal_mode=wal; create table runs(name)")
print(count("data"))
with closing(sqlite3.connect("data/runs.db")) as database:
    database.execute("select * from runs")
