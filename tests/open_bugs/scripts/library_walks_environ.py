#: Wrong answers
#: A walk of C's `environ` misses what earlier tasks have set, unless the code of your own model makes it. Set it in the script.
#: Shows: another stdout: exit status 0
"""A task reads the C library's variables with no call of `getenv`."""

import ctypes
import itertools
import os

from tessel import task


@task
def choose(case):
    os.environ["CASE"] = case
    return len(case) + 1


@task
def look():
    entries = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.pythonapi, "environ")
    return b"CASE=high" in itertools.takewhile(bool, entries)


print([choose("high"), look()])
