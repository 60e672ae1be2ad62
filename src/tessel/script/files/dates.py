"""Modification times for published files, in the order in which their tasks were called.

Scripts pick the newest restart file by its time, but files reach the disk in any order. So one that
comes after a later task's is dated just before that.
"""

import time
from array import array
from bisect import bisect_left

_FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE, by which the kernel dates the script's own files.
_STEP_NS = 1000  # For each version. A float of seconds can just show it, and no call is quicker.


class Dates:
    def __init__(self) -> None:
        self._tickets, self._times = array("q", [0]), array("q", [0])

    def reach(self, ticket: int) -> None:
        """A file of this task's is about to be published."""
        if (steps := ticket - self._tickets[-1]) > 0:
            earliest = self._times[-1] + steps * _STEP_NS
            self._tickets.append(ticket)
            self._times.append(max(earliest, time.clock_gettime_ns(_FILE_CLOCK)))

    def of(self, ticket: int) -> int:
        at = bisect_left(self._tickets, ticket)
        return self._times[at] - (self._tickets[at] - ticket) * _STEP_NS
