"""Modification times for published files, in the order in which their tasks were called.

Scripts pick the newest restart file by its time, but files reach the disk in any order. So one that
comes after a later task's is dated just before that.

Times come from the clock of the file system that the file goes to. One that keeps only whole
seconds cannot show the order of tasks that ended together. If the user's code asks for times, each
task gets a second of its own there, even in the future, and the script's own files come after them.
"""

import os
import threading
from array import array
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Mapping
from contextlib import suppress
from os import lstat, utime  # By name, because the ones in `os` get wrapped.
from stat import S_ISREG

from tessel.ambient import variables
from tessel.script.files.merge import are_same
from tessel.script.files.probes import exists
from tessel.values import clocks
from tessel.values.tree import FRESH, Tree

_STEP_NS = 1000  # For each version. A float of seconds can just show it, and no call is quicker.
_LOCAL = -1  # In place of a device, for all whose clocks are fine and agree with this machine's.
_OPEN_AT_ONCE = 16  # How many of the script's latest files may still be growing.


class _Timeline:
    """The times that have been given out on one clock."""

    def __init__(self) -> None:
        self.tickets, self.times = array("q", [0]), array("q", [0])
        self._steps = array("q", [_STEP_NS])
        self._adding = threading.Lock()  # Any of the script's threads may write a file.

    def reach(self, ticket: int, ranks: int, now: int) -> None:
        """Leave room for each version up to this one, before `now` if there is enough."""
        if (steps := ticket - self.tickets[-1]) > 0:
            step = max(_STEP_NS, min(_STEP_NS * ranks, (now - self.times[-1]) // steps))
            self.add(ticket, max(self.times[-1] + steps * step, now), step)

    def add(self, ticket: int, when: int, step: int) -> None:
        with self._adding:
            self._steps.append(step)
            self.times.append(max(when, self.times[-1] + step))
            self.tickets.append(max(ticket, self.tickets[-1]))

    def of(self, ticket: int) -> range:
        at = bisect_left(self.tickets, ticket)
        last = self.times[at] - (self.tickets[at] - ticket) * self._steps[at]
        last = max(last, self.times[at - 1])  # No second was set aside for this task.
        return range(last + 1 - self._steps[at], last + 1)


class Dates:
    def __init__(self) -> None:
        self._timelines = {_LOCAL: _Timeline()}  # By device.
        self._of_folder: dict[str, _Timeline] = {}  # For the paths of the latest `reach`.
        self._ahead: tuple[_Timeline, int] | None = None  # One that is, and its resolution.
        self._own: deque[tuple[str, int]] = deque(maxlen=_OPEN_AT_ONCE)

    def reach(self, tickets: Mapping[str, int], pending: Iterable[int], ranks: int) -> None:
        """These tasks' paths are about to be published. A tree may need `ranks` times."""
        self.date_own_files()
        places = {folder: _locate(folder) for folder in set(map(os.path.dirname, tickets))}
        last, waiting = max(tickets.values()), None
        for device, folder in dict(places.values()).items():
            timeline, (now, resolution, _) = self._read_clock(device, folder)
            if resolution > _STEP_NS and variables.is_watched(variables.TIMES):
                waiting = waiting or sorted({ticket for ticket in pending if ticket <= last})
                for ticket in waiting[bisect_left(waiting, timeline.tickets[-1] + 1) :]:
                    first = max(timeline.times[-1] + resolution, now)
                    timeline.add(ticket, first + resolution * (ranks - 1), resolution * ranks)
                self._ahead = timeline, resolution
            timeline.reach(last, ranks, now)
        local = self._timelines[_LOCAL]
        self._of_folder = {
            folder: self._timelines.get(device, local) for folder, (device, _) in places.items()
        }

    def of(self, path: str, ticket: int) -> range:
        """Return the times that a task's files may have, at a path of the latest `reach`."""
        return self._of_folder[os.path.dirname(path)].of(ticket)

    def saw_write(self, path: str) -> None:
        """The script is about to write a file, which must not seem older than tasks' files."""
        if self._ahead:
            timeline, resolution = self._ahead
            timeline.add(timeline.tickets[-1], timeline.times[-1] + resolution, resolution)
            self._own.append((path, timeline.times[-1]))

    def date_own_files(self) -> None:
        """Something may be about to look at their times. Those that the script set stay."""
        for path, when in self._own.copy() if self._own else ():
            with suppress(OSError):
                status = lstat(path)
                if status.st_ctime_ns == status.st_mtime_ns < when and S_ISREG(status.st_mode):
                    utime(path, ns=(when, when))

    def _read_clock(self, device: int, folder: str) -> tuple[_Timeline, clocks.Reading]:
        local = self._timelines[_LOCAL]
        try:
            reading = clocks.read(folder)
        except OSError:  # Its files can be changed, but none can be added.
            return self._timelines.get(device, local), clocks.local()
        is_local = reading.is_local and reading.resolution_ns <= _STEP_NS
        return self._timelines.setdefault(device, local if is_local else _Timeline()), reading


def _locate(folder: str) -> tuple[int, str]:
    """Return the device that a folder is or will be on, and a folder that is there."""
    try:
        return lstat(folder).st_dev, folder
    except OSError:
        return _locate(os.path.dirname(folder))


def last_rank(content: Tree) -> int:
    return max((stamp.rank for stamp in content.stamps.values()), default=1) or 1


def times_in(content: Tree, span: range, staged: str, old: str) -> dict[str, int]:
    """Return each file's time, for a tree at `staged` that is to replace the one at `old`."""
    times, last = {}, last_rank(content)
    for name, mode, _ in content.items:
        if not S_ISREG(mode):
            continue
        rank, given, is_fresh, *_ = content.stamps.get(name, FRESH)
        if (
            not is_fresh
            and exists(old + name)
            and (not rank or are_same(staged + name, old + name))
        ):
            given = lstat(old + name).st_mtime_ns
        times[name] = span[-1] - len(span) * (last - rank) // last if given is None else given
    return times


def set_times(path: str, times: dict[str, int]) -> None:
    for name, when in times.items():
        os.utime(path + name, ns=(when, when))
