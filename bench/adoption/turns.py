"""turns.py SHAPE TURNS SECONDS: a loop whose first task is so slow that scouts do all the others.

It prints what the later turns have cost it to standard error.
"""

import json
import sys
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, task

SHAPE, TURNS, SECONDS = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])


@task
def square(x):
    time.sleep(SECONDS * (x == 0))
    return x * x / 7


@task
def model(x, namelist: ReadFile, out: WriteFile):
    time.sleep(SECONDS * (x == 0))
    out.write_text(namelist.read_text() * 2000)


for i in range(TURNS + 1):
    if i == 1:
        began = time.perf_counter(), time.process_time()
    if SHAPE == "number":
        print(i, square(i))
    else:
        namelist, out = Path(f"in{i}.nml"), Path(f"out{i}.txt")
        namelist.write_text(f"n = {i:5}\n")
        model(i, namelist, out)
        print(i, len(out.read_text()))
wall, cpu = time.perf_counter() - began[0], time.process_time() - began[1]
print(json.dumps({"wall": 1000 * wall / TURNS, "cpu": 1000 * cpu / TURNS}), file=sys.stderr)
