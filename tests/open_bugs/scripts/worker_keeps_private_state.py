#: Proven limits
#: A task depends on what an earlier one left where a library [keeps its caches](libraries.md#what-each-process-keeps-to-itself),
#: such as a table in a cached SQLite connection. It finds that only if both run in one worker, so the result can vary
#: between runs, and `--check` can miss it. Have each task set up all that it needs.
#: Shows: another stdout: exit status 0
"""Four tasks run at once, and each adds a table to a database in memory that a cache keeps."""

import functools
import sqlite3
import time

from tessel import task


@functools.cache
def database():
    return sqlite3.connect(":memory:")


@task
def prepare(member):
    time.sleep(1)
    database().execute(f"create table run{member}(year)")
    return len(database().execute("select name from sqlite_master").fetchall())


print(4 in [prepare(member) for member in range(4)])
