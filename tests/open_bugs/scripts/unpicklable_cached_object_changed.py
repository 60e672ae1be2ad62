#: Wrong answers
#: A task's change to a library's cached object stays in its worker if that cannot be pickled.
#: Shows: another stdout: exit status 0
"""Tasks add rows to a database in memory that a cache keeps."""

import functools
import sqlite3
import time

from tessel import task


@functools.cache
def database():
    connection = sqlite3.connect(":memory:")
    connection.execute("create table runs(member)")
    return connection


@task
def run(member):
    time.sleep(0.3)
    return database().execute("insert into runs values (?)", [member]).lastrowid


print([run(member) for member in range(8)])
