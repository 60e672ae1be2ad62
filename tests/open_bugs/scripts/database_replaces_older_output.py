"""A task opens its WriteFile with SQLite, which adds to last month's database if one is there."""

import sqlite3
from contextlib import closing

from tessel import WriteFile, task


def add_row(path, month):
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("create table if not exists runs(month)")
        database.execute("insert into runs values (?)", (month,))
        return database.execute("select * from runs").fetchall()


@task
def record(out: WriteFile, month):
    return add_row(out, month)


add_row("runs.db", "May")
print(record("runs.db", "June"))
