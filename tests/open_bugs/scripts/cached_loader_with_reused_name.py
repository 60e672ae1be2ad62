#: Correct scripts that are refused
#: A cached loader of a file whose content changes between calls.
#: Shows: an earlier task filled the cache of load
"""A cached loader reads a ReadFile whose name is reused."""

import functools
from pathlib import Path

from tessel import ReadFile, task


@functools.cache
def load(path):
    return Path(path).read_text()


@task
def run(path: ReadFile):
    return load(path)


out = []
for co2 in (280, 560, 1120):
    Path("f.txt").write_text(str(co2))
    out.append(run("f.txt"))
print(out)
