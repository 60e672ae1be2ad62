"""Each task reads one small file of a large folder of the script's, as from a Zarr store."""

import time
from pathlib import Path

from stopwatch import Run

import tessel
from tessel import ReadDir

TASKS = 1000


@tessel.task
def read(store: ReadDir, number):
    return Path(store, str(number)).read_text()


run = Run()
Path("store").mkdir(exist_ok=True)
for number in range(run.size):
    Path("store", str(number)).write_text(str(run.seed + number))
for _ in range(3):  # Each worker unpacks it once, and the script comes to trust its files' times.
    tessel.sync([read("store", 0) for _ in range(2 * run.slots)])
run.start()
began = time.thread_time()
found = [read("store", number * 7919 % run.size) for number in range(TASKS)]
script_ms = (time.thread_time() - began) / TASKS * 1e3
found = tessel.sync(found)
run.stop()
run.rate(TASKS)
run.finish(found, script_ms_a_call=script_ms)
