"""Modification times for published files, in the order in which their tasks were called.

Scripts pick the newest restart file by its time, but files reach the disk in any order. So one that
comes after a later task's, or after one that the script wrote later, is dated just before that.

Times come from the clock of the file system that the file goes to. One that keeps only whole
seconds cannot show the order of tasks that ended together. If the user's code asks for times, each
task gets a second of its own there, even in the future, and the script's own files come after them.
"""

import os
import threading
import time
from array import array
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import cache
from os import lstat, utime  # By name, because the ones in `os` get wrapped.
from stat import S_ISREG
from typing import NamedTuple

from tessel.ambient import variables
from tessel.paths.hooks import unwatched
from tessel.paths.merge import are_same
from tessel.paths.probes import exists
from tessel.system import clocks
from tessel.trees.tree import FRESH, Tree
from tessel.values import origin

_STEP_NS = 1000  # For each version. A float of seconds can just show it, and no call is quicker.
_LOCAL = -1  # In place of a device, for all whose clocks are fine and agree with this machine's.
_USUAL_RANKS = 16  # Times for each version, if there is room, before its files are known.
_TICK_NS = 10**7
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
            wanted = _STEP_NS * max(ranks, _USUAL_RANKS)
            step = max(_STEP_NS, min(wanted, (now - self.times[-1]) // steps))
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

    def version_at(self, when: int) -> int:
        """Return the last whose times are all no later."""
        if (at := bisect_right(self.times, when)) >= len(self.tickets):
            return self.tickets[-1]
        return max(
            self.tickets[at - 1], self.tickets[at] + (when - self.times[at]) // self._steps[at]
        )


class Lineup(NamedTuple):
    """Where a version stands, for those of its files that were written with earlier ones."""

    version: int
    first: int  #: Those before it were on disk at its path.
    span_of: Callable[[int], range] | None  #: None if most versions have no times of their own.


class Dates:
    def __init__(self, next_ticket: Callable[[], int]) -> None:
        self._next_ticket = next_ticket
        self._clocks: dict[int, tuple[int, int]] = {}  # By device: its lead, and its resolution.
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

    def lineup(self, path: str, version: int, first: int) -> Lineup:
        timeline = self._of_folder[os.path.dirname(path)]
        is_ahead = self._ahead and self._ahead[0] is timeline
        return Lineup(version, first, None if is_ahead else timeline.of)

    def versions_at(self, path: str, times: Iterable[int]) -> dict[int, int]:
        """Return those of a path's times that are from this run, each with the version before."""
        timeline = self._timelines[_LOCAL]
        if any(each is not timeline for each in list(self._timelines.values())):
            timeline = self._timelines.get(_locate(path)[0], timeline)
        first, last = (run := this_run()).start, max(run.stop, timeline.times[-1])
        return {when: timeline.version_at(when) for when in times if first <= when <= last}

    def saw_write(self, path: str) -> None:
        """The script is about to write a file, which must not seem older than tasks' files."""
        self._reach_script(os.path.dirname(path))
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

    def _reach_script(self, folder: str) -> None:
        """Put all calls so far before the present, and all others after it."""
        last, (device, folder) = self._next_ticket() - 1, _locate(folder or "/")
        if device not in self._clocks:
            now, resolution, is_local = self._read_clock(device, folder)[1]
            self._clocks[device] = 0 if is_local else now - time.time_ns(), resolution
        lead, resolution = self._clocks[device]
        is_asked = variables.is_watched(variables.TIMES)
        if (timeline := self._timelines.get(device)) and not (is_asked and resolution > _STEP_NS):
            now = time.time_ns()
            while is_asked and last > timeline.tickets[-1] and clocks.local().now_ns <= now:
                time.sleep(0.0005)  # Its last file may be of this tick.
            timeline.reach(last, 1, clocks.local().now_ns + lead - _STEP_NS)
            if timeline.times[-1] < (now := clocks.local().now_ns + lead):
                timeline.add(last, now, _STEP_NS)

    def _read_clock(self, device: int, folder: str) -> tuple[_Timeline, clocks.Reading]:
        local = self._timelines[_LOCAL]
        try:
            reading = clocks.read(folder)
        except OSError:  # Its files can be changed, but none can be added.
            return self._timelines.get(device, local), clocks.local()
        is_local = reading.is_local and reading.resolution_ns <= _STEP_NS
        return self._timelines.setdefault(device, local if is_local else _Timeline()), reading


def this_run() -> range:
    """Return the times that files can have got since the script began."""
    least, most = _leads()
    return range(origin.started_ns + least, time.time_ns() + most)


@cache
def _leads() -> tuple[int, int]:
    with unwatched:
        return min(0, clocks.least_lead(origin.directory)), max(0, clocks.lead(origin.directory))


def _locate(folder: str) -> tuple[int, str]:
    """Return the device that a folder is or will be on, and a folder that is there."""
    try:
        return lstat(folder).st_dev, folder
    except OSError:
        return _locate(os.path.dirname(folder))


def last_rank(content: Tree) -> int:
    """Return how many times a tree's files may need."""
    return len({(each.age, each.later) for each in (FRESH, *content.stamps.values())})


def times_in(
    content: Tree, span: range, lineup: Lineup | None, staged: str, old: str
) -> dict[str, int]:
    """Return each file's time, for a tree at `staged` that is to replace the one at `old`."""
    files = (name for name, mode, _ in content.items if S_ISREG(mode))
    stamps = {name: content.stamps.get(name, FRESH) for name in files}
    moments = sorted({(stamp.age, stamp.later) for stamp in stamps.values()})
    version, first, span_of = lineup or (0, 0, None)
    if span_of and all(age < version for age, _ in moments):  # An edit can have taken calls away.
        latest = dict(moments)
        made_up = {(a, b): _part(span_of(version - a), b, latest[a] + 1) for a, b in moments}
    else:
        made_up = {moment: _part(span, at, len(moments)) for at, moment in enumerate(moments)}
    times = {}
    for name, stamp in stamps.items():
        was_there = not stamp.is_fresh and version - stamp.age < first and exists(old + name)
        if (was_there and are_same(staged + name, old + name)) or (
            not stamp.is_written and exists(old + name)
        ):
            times[name] = lstat(old + name).st_mtime_ns
        else:
            times[name] = (
                made_up[stamp.age, stamp.later] if stamp.time_ns is None else stamp.time_ns
            )
    return times


def _part(span: range, later: int, count: int) -> int:
    """Return the time that leaves room for so many later ones, out of `count`."""
    is_roomy = count * _STEP_NS <= len(span) < _TICK_NS
    return span[-1] - (later * _STEP_NS if is_roomy else len(span) * later // count)


def set_times(path: str, times: dict[str, int]) -> None:
    for name, when in times.items():
        os.utime(path + name, ns=(when, when))
