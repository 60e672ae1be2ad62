#: Hangs, crashes, stopped jobs and slowness
#: Tasks cache a file's content, and the script removes the file: later tasks raise `FileNotFoundError`.
#: Shows: FileNotFoundError: .* 'staged'
"""Tasks load a staged table through a cache, and the script then removes the file. The argument `control` keeps it."""

import functools
import os
import sys
import time
from pathlib import Path

import tessel


@functools.cache
def table():
    return Path("staged").read_text()


@tessel.task
def member(m):
    time.sleep(0.3)
    return table()


Path("staged").write_text("x")
print(tessel.sync([member(m) for m in range(16)]))
if not sys.argv[1:]:
    os.remove("staged")
print(tessel.sync([member(m) for m in range(8)]))
