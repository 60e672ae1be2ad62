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
