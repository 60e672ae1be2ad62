"""Modification times for published files, in the order in which their tasks were called.

Scripts pick the newest restart file by its time, but files reach the disk in any order. So one that
comes after a later task's is dated just before that.
"""

import filecmp
import os
import time
from array import array
from bisect import bisect_left
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISREG

from tessel.script.files.stashes import exists
from tessel.values.tree import FRESH, Tree

_FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE, by which the kernel dates the script's own files.
_STEP_NS = 1000  # For each version. A float of seconds can just show it, and no call is quicker.


class Dates:
    def __init__(self) -> None:
        self._tickets, self._times = array("q", [0]), array("q", [0])
        self._steps = array("q", [_STEP_NS])

    def reach(self, ticket: int, ranks: int) -> None:
        """A file of this task's is about to be published. A tree may need `ranks` times."""
        if (steps := ticket - self._tickets[-1]) > 0:
            now = time.clock_gettime_ns(_FILE_CLOCK)
            step = max(_STEP_NS, min(_STEP_NS * ranks, (now - self._times[-1]) // steps))
            self._times.append(max(self._times[-1] + steps * step, now))
            self._tickets.append(ticket)
            self._steps.append(step)

    def of(self, ticket: int) -> range:
        """Return the times that a task's files may have."""
        at = bisect_left(self._tickets, ticket)
        last = self._times[at] - (self._tickets[at] - ticket) * self._steps[at]
        return range(last + 1 - self._steps[at], last + 1)


def last_rank(content: Tree) -> int:
    return max((stamp.rank for stamp in content.stamps.values()), default=1) or 1


def times_in(content: Tree, span: range, staged: str, old: str) -> dict[str, int]:
    """Return each file's time, for a tree at `staged` that is to replace the one at `old`."""
    times, last = {}, last_rank(content)
    for name, mode, _ in content.items:
        if not S_ISREG(mode):
            continue
        rank, given, is_fresh, _ = content.stamps.get(name, FRESH)
        if not is_fresh and exists(old + name) and (not rank or _same(staged + name, old + name)):
            given = lstat(old + name).st_mtime_ns
        times[name] = span[-1] - len(span) * (last - rank) // last if given is None else given
    return times


def set_times(path: str, times: dict[str, int]) -> None:
    for name, when in times.items():
        os.utime(path + name, ns=(when, when))


def _same(first: str, second: str) -> bool:
    filecmp.clear_cache()
    return S_ISREG(lstat(second).st_mode) and filecmp.cmp(first, second, shallow=False)
