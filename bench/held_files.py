"""How long done files take to appear, once the one slow task before them has ended.

tessel run --cluster DIR bench/held_files.py [FILES] [SECONDS]
"""

import sys
import time
from pathlib import Path

import tessel

SIZE = 73_000
files = int(sys.argv[1]) if sys.argv[1:] else 4000
seconds = float(sys.argv[2]) if sys.argv[2:] else 15


@tessel.task
def wait(seconds):
    time.sleep(seconds)


@tessel.task
def write(path: tessel.WriteFile, number):
    Path(path).write_bytes(number.to_bytes(4) * (SIZE // 4))


paths = [Path(f"out/{number // 25}/{number}") for number in range(files)]
slow = wait(seconds)
for number, path in enumerate(paths):
    if number % 25 == 0:
        path.parent.mkdir(parents=True, exist_ok=True)
    write(path, number)
tessel.sync(slow)
began, used = time.monotonic(), time.process_time()
tessel.barrier()
tail, cpu = time.monotonic() - began, time.process_time() - used
for number, path in enumerate(paths):
    assert path.read_bytes() == number.to_bytes(4) * (SIZE // 4)
print(f"{1e6 * tail / files:.0f} us a file, and {1e6 * cpu / files:.0f} us of CPU")
