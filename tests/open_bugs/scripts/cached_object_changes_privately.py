#: Wrong answers
#: A task's change to a library's cached object stays in its worker, if that cannot be pickled and
#: none of its public attributes shows the change. Make the object in each task.
#: Shows: another stdout: exit status 0
"""A task adds a table to a database in memory that a cache keeps."""

import functools
import sqlite3

from tessel import sync, task


@functools.cache
def database():
    return sqlite3.connect(":memory:")


@task
def prepare():
    database().execute("create table runs(member)")


sync(prepare())
print(database().execute("select name from sqlite_master").fetchall())
