"""Copied beside each script. Its model has six years, and stalls once, at the end of the fourth."""

import os
import sys
import time

import tessel

YEARS, STALLS_IN = 6, 3
MARKS = os.environ.get("MARKS")  # A folder of the test's. The oracle's run has none.


def years(first):
    """Take a checkpoint after each. The attempt that stalls has done a year more than its last."""
    print(f"starts at {first}", file=sys.stderr)
    for year in range(first, YEARS):
        yield year
        if year == STALLS_IN:
            stall()
        tessel.checkpoint()


def stall(name="first"):
    """Wait until the test kills this process, or removes the mark."""
    if MARKS and not os.path.exists(done := f"{tessel.untracked(MARKS)}/{name}.done"):
        open(done, "w").close()
        os.symlink(str(os.getpid()), mark := f"{MARKS}/{name}")
        while os.path.lexists(mark):
            time.sleep(0.01)


def number_in(path):
    try:
        with open(path) as file:
            return int(file.read())
    except FileNotFoundError:
        return 0


def write(path, content):
    with open(path, "w") as file:
        file.write(str(content))
