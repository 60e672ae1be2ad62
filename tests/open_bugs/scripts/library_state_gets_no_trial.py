#: Wrong answers
#: A call reads what an earlier one left in an installed library's caches, or in a cached object that cannot be pickled, though no
#: trial did. Those trials have only each task's first two calls, and none that uses a server (its own on a fixed port too, or a
#: GPU's daemon without `gpus`), a helper or an untracked path. They
#: cannot judge an output that also holds a time, and after low disks and a fault they leave out calls with large inputs. Set everything up in each call.
#: Shows: another stdout: exit status 0
"""The calls change an untracked path, so they get no trial. They run in two workers."""

import functools
import os
import sqlite3
import tempfile
import time

from tessel import task, untracked

SCRIPT = os.getpid()


@functools.cache
def database():
    return sqlite3.connect(":memory:")


@task
def run(member, signs):
    os.mkdir(f"{signs}/{member}")
    while os.getpid() != SCRIPT and len(os.listdir(signs)) < 2:
        time.sleep(0.01)
    database().execute(f"create table run{member}(year)")
    return len(database().execute("select name from sqlite_master").fetchall())


with tempfile.TemporaryDirectory() as folder:
    print([run(member, untracked(folder)) for member in range(2)])
