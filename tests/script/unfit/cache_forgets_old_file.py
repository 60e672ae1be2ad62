import functools
import sys
import time
from pathlib import Path

import tessel


@functools.cache
def baseline(station):
    return int(Path(f"station{station}").read_text())


@tessel.task
def total(m):
    time.sleep(0.3)
    return sum(baseline(station) for station in range(40))


for station in range(40):
    Path(f"station{station}").write_text("1")
print(tessel.sync([total(m) for m in range(16)]))
if not sys.argv[1:]:
    Path("station39").write_text("100")
print(tessel.sync([total(m) for m in range(8)]))
