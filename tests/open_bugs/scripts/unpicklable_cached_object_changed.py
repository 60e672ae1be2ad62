#: Correct scripts that are refused
#: A task changes a cached object that cannot be pickled, such as a connection. The job stops, and
#: the same command then runs those tasks in the script. Make the object in each task.
#: Shows: Run the same command again
"""Tasks add rows to a database in memory that a cache keeps."""

import functools
import sqlite3

from tessel import task


@functools.cache
def database():
    connection = sqlite3.connect(":memory:")
    connection.execute("create table runs(member)")
    return connection


@task
def run(member):
    return database().execute("insert into runs values (?)", [member]).lastrowid


print([run(member) for member in range(8)])
