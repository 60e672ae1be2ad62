"""The sleeps that stand for computing."""

import os
import sys
import time

import numpy as np

import tessel

OWED = os.environ.get("FLEET_OWED")
if OWED:
    tessel.untracked(OWED)


def timed_sleep(seconds):
    """Call from a task itself. Return when the sleep began, and its length."""
    began = time.time()
    if not OWED:
        time.sleep(seconds)
        return began, seconds
    with open(f"{OWED}/{os.getpid()}", "a+") as file:  # See `standins`.
        file.seek(0)
        began += sum(float(line.split()[1]) for line in file)
        print(sys._getframe(1).f_code.co_name, seconds, file=file)
    return began, seconds


def busy_by_second(starts, lengths):
    """Return the slots in use in each whole second, from the one in which the first task began."""
    edges = np.arange(int(starts.min()), int((starts + lengths).max()) + 2)

    def elapsed_since(times):
        times = np.sort(times - edges[0])
        past = np.searchsorted(times, edges - edges[0])
        return past * (edges - edges[0]) - np.append(0, times.cumsum())[past]

    return np.diff(elapsed_since(starts) - elapsed_since(starts + lengths)).round(1).tolist()
