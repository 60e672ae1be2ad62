#: Wrong answers
#: With `forkserver`, the default from Python 3.14, or with `spawn` before 3.14, only the first pool
#: or process waits for earlier calls. Later ones miss those calls' files, and print before them.
#: Call `tessel.barrier()` first.
#: Shows: (?s)another stdout.*1991 \[\].*line by line
"""With `control`, the processes are forked."""

import glob
import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import tessel


@tessel.task
def simulate(output: tessel.WriteFile, gate, script):
    deadline = time.monotonic() + 20  # A right run waits for this call before it opens the gate.
    while gate and os.getpid() != script and not gate.exists() and time.monotonic() < deadline:
        time.sleep(0.01)
    Path(output).write_text("done")


def outputs_of(year):
    return glob.glob(f"{year}-*.txt")


if __name__ == "__main__":
    context = multiprocessing.get_context("fork" if "control" in sys.argv else "forkserver")
    gate = tessel.untracked(Path("gate").resolve())
    for year in 1990, 1991:
        simulate(f"{year}-ocean.txt", gate if year == 1991 else None, os.getpid())
        with ProcessPoolExecutor(1, context) as pool:
            found = pool.submit(outputs_of, year).result()
        if year == 1991:
            gate.touch()
        print(year, found)
