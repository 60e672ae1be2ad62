"""The settled tasks whose reports the script has yet to get: those that printed or failed."""

from collections.abc import Iterable
from itertools import compress

from tessel.core.columns import gather, scatter
from tessel.core.tables import Tasks

_FLAG = b"\1"
_ROWS_A_REPORT = 4  # How far to look for the next few.


class Reporting:
    """A set that gives its tasks in program order. It may hold millions, so it is a column."""

    def __init__(self, tasks: Tasks) -> None:
        self._tasks, self._count = tasks, 0
        self._start = 0  # None is before this.

    def __bool__(self) -> bool:
        return self._count > 0

    def __contains__(self, task: int) -> bool:
        return bool(self._tasks.is_reporting[task])

    def add(self, task: int) -> None:
        self.update([task])

    def update(self, tasks: Iterable[int]) -> None:
        if rows := set(tasks):
            self._start = min(self._start, *rows) if self._count else min(rows)
            self._count += gather(self._tasks.is_reporting, rows).count(0)
            scatter(self._tasks.is_reporting, rows, [1] * len(rows))

    def discard(self, tasks: Iterable[int]) -> None:
        """None may be listed twice."""
        rows = list(tasks)
        rows = list(compress(rows, gather(self._tasks.is_reporting, rows)))
        self._count -= len(rows)
        scatter(self._tasks.is_reporting, rows, [0] * len(rows))

    def first(self, end: int) -> int:
        """Return the earliest, or `end` if none is before that."""
        if not self._count:
            return end
        self._start = self._tasks.maps["is_reporting"].find(_FLAG, self._start)
        return min(self._start, end)

    def earliest(self, most: int, end: int) -> list[int]:
        """Return so many of the first, as far as they are before `end`."""
        flags, start, rows = self._tasks.maps["is_reporting"], self.first(end), list[int]()
        while 0 <= start < end and len(rows) < min(most, self._count):
            stop = min(end, start + _ROWS_A_REPORT * (most - len(rows)))
            rows += compress(range(start, stop), flags[start:stop])
            start = flags.find(_FLAG, stop, end)
        return rows[:most]
