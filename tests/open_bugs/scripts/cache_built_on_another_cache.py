"""A setup task writes the table. Members load it through one cache, and later years derive from it through a second.
The argument `control` waits for the setup."""

import functools
import sys
import time
from pathlib import Path

import tessel


@functools.cache
def table():
    return int(Path("table").read_text())


@functools.cache
def scaled():
    return table() * 10


@tessel.task
def setup():
    time.sleep(3)
    Path("ta" + "ble").write_text("2")


@tessel.task
def member(n):
    time.sleep(0.05)
    return table() if n < 12 else scaled()


Path("table").write_text("1")
setup()
if sys.argv[1:]:
    tessel.barrier()
print(tessel.sync([member(n) for n in range(24)]))
