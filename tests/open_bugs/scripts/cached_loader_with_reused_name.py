#: Correct scripts that are refused
#: A cached loader of a file whose content changes between calls, if the run cannot [start again](api.md#calls-that-cannot-run-apart).
#: Clear the cache after the change.
#: Shows: an earlier task filled the cache of load
"""A cached loader reads a ReadFile whose name is reused.

In one worker the second call would find the entry, and be right. So the first keeps its own busy.
"""

import functools
import os
import time
from pathlib import Path

from tessel import ReadFile, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@functools.cache
def load(path):
    return Path(path).read_text()


@task(timeout=200)  # It gets a unit of its own.
def run(path: ReadFile, is_last):
    text = load(path)
    if is_last:
        os.makedirs(GO, exist_ok=True)
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return text


out = []
for co2 in (280, 560):
    Path("f.txt").write_text(str(co2))
    out.append(run("f.txt", co2 == 560))
print(out)
