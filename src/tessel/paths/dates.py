"""Modification times for published files, in the order in which their tasks were called.

Scripts pick the newest restart file by its time, but files reach the disk in any order. Each has
the time of its writing, which later tasks see too, unless an earlier task's is later. One that
comes after a later task's, or after one that the script wrote later, is dated just before that.

Times come from the clock of the file system that the file goes to. That cannot show the order of
files that came within one of its ticks, nor any order of change times. `true_times` has those.
"""

import os
import threading
from array import array
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import cache
from heapq import heappop, heappush
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISDIR, S_ISREG
from typing import NamedTuple

from tessel.client.threads import is_own_thread
from tessel.paths import true_times
from tessel.paths.hooks import unwatched
from tessel.paths.merge import are_same
from tessel.paths.probes import exists
from tessel.protocol.work import WrittenTimes
from tessel.system import clocks
from tessel.system.own_time import time
from tessel.trees.tree import FRESH, Stamp, Tree
from tessel.values import origin

_STEP_NS = 1000  # For each version. A float of seconds can just show it, and no call is quicker.
_LOCAL = -1  # In place of a device, for all whose clocks are fine and agree with this machine's.
_USUAL_RANKS = 16  # Times for each version, if there is room, before its files are known.
_TICK_NS = 10**7
_OPEN_AT_ONCE = 16  # How many files the script's threads may be about to open.
_ROOM_NS = 100 * _STEP_NS  # For the calls between two writes, where a clock shows nothing of it.
_DOUBT_NS = 5 * _TICK_NS  # Of another machine's clock.
# Offers are kept in blocks of versions. Further settled ones go into the timeline, for room.
_BLOCK, _BLOCKS_KEPT = 512, 32
_divided: dict[range, int] = {}  # Into how many times, where another count would give other ones.


class _Timeline:
    """The times that have been given out on one clock."""

    def __init__(self) -> None:
        self.tickets, self.times = array("q", [0]), array("q", [0])
        self._steps = array("q", [_STEP_NS])
        self._adding = threading.RLock()  # Any of the script's threads may write a file.
        # By block of versions: each offer's version, time and count in turn. Millions may wait.
        self._offers: dict[int, array[int]] = {}
        self._blocks: list[int] = []  # A heap of those.

    def offer(self, times: WrittenTimes, settled: int) -> None:
        """Take the times at which tasks wrote. A later attempt's replace an earlier one's."""
        with self._adding:
            offers, blocks = self._offers, self._blocks
            for version, (when, count) in times.items():
                if (block := version // _BLOCK) not in offers:
                    offers[block] = array("q")
                    heappush(blocks, block)
                offers[block].fromlist([version, when, count])
            while len(blocks) > _BLOCKS_KEPT and (end := (blocks[0] + 1) * _BLOCK) <= settled:
                self.accept(end - 1, 1)

    def accept(self, ticket: int, ranks: int) -> None:
        """Give out the offered times up to this version's, as far as the order allows."""
        with self._adding:
            while self._blocks and self._blocks[0] * _BLOCK <= ticket:
                cells = self._offers[self._blocks[0]]
                versions, times, counts = cells[::3], cells[1::3], cells[2::3]
                if (last := max(versions)) <= ticket and self._are_overtaken(times, counts):
                    self._extend(last, ranks, 0)
                elif min(versions) <= ticket:
                    offers = dict(zip(versions, zip(times, counts, strict=True), strict=True))
                    due = sorted(offers)
                    del due[bisect_right(due, ticket) :]
                    self._accept(due, list(map(offers.pop, due)), ranks)
                    cells[:] = array("q", [n for v, offer in offers.items() for n in (v, *offer)])
                if last > ticket:
                    return
                del self._offers[heappop(self._blocks)]

    def _are_overtaken(self, times: Iterable[int], counts: Iterable[int]) -> bool:
        """Whether an earlier task has written after all of these, and each needs only one time."""
        return max(times) <= self.times[-1] and max(counts) <= 1

    def _accept(self, versions: list[int], offers: list[tuple[int, int]], ranks: int) -> None:
        """The loop runs for each file that a task writes, so what it calls does without `max`."""
        if self._are_overtaken(*zip(*offers, strict=True)):
            self._extend(versions[-1], ranks, 0)
            return
        for version, (when, count) in zip(versions, offers, strict=True):
            if not count:
                self._extend(version, ranks, when)
            elif version > self.tickets[-1]:
                self._extend(version - 1, ranks, when - count * _STEP_NS)
                self._add(version, when, count * _STEP_NS)

    def reach(self, ticket: int, ranks: int, now: int) -> None:
        with self._adding:
            self.accept(ticket, ranks)
            self._extend(ticket, ranks, now)

    def _extend(self, ticket: int, ranks: int, now: int) -> None:
        """Leave room for each version up to this one, before `now` if there is enough."""
        if (steps := ticket - self.tickets[-1]) > 0:
            wanted = _STEP_NS * (ranks if ranks > _USUAL_RANKS else _USUAL_RANKS)
            room = (now - (last := self.times[-1])) // steps
            step = wanted if room > wanted else room if room > _STEP_NS else _STEP_NS
            self._add(ticket, end if (end := last + steps * step) > now else now, step)

    def add(self, ticket: int, when: int, step: int) -> None:
        with self._adding:
            self._add(ticket, when, step)

    def _add(self, ticket: int, when: int, step: int) -> None:
        times, tickets = self.times, self.tickets
        self._steps.append(step)
        times.append(when if when > (least := times[-1] + step) else least)
        tickets.append(ticket if ticket > tickets[-1] else tickets[-1])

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
    span_of: Callable[[int], range]


class _Write(NamedTuple):
    """One that the script has announced, and that may yet fail."""

    path: str
    timeline: _Timeline
    when: int
    least: int  #: An earlier change time is not from this write.
    follows: int  #: The last version before it.
    is_of_status: bool


class Dates:
    def __init__(self, next_ticket: Callable[[], int]) -> None:
        self._next_ticket = next_ticket
        self._clocks: dict[int, tuple[int, int]] = {}  # By device: its lead, and its resolution.
        self._timelines = {_LOCAL: _Timeline()}  # By device.
        self._of_folder: dict[str, _Timeline] = {}  # For the paths of the latest `reach`.
        self._own: deque[_Write] = deque(maxlen=_OPEN_AT_ONCE)
        self._set: deque[tuple[str, int]] = deque(maxlen=_OPEN_AT_ONCE)  # Times that it has set.
        self._open_writes: dict[str, int] = {}  # The last change time of each open file.
        self.before_reach: Callable[[], None] = lambda: None
        self._wrote_at = 0  # The last version before the script's latest write.

    @property
    def has_dated(self) -> bool:
        """Whether any task's file has been given a time."""
        return bool(self._of_folder)

    def reach(self, tickets: Mapping[str, int], ranks: int) -> None:
        """These tasks' paths are about to be published. A tree may need `ranks` times."""
        self.date_own_files()
        self.before_reach()
        places = {folder: _locate(folder) for folder in set(map(os.path.dirname, tickets))}
        last = max(tickets.values())
        for device, folder in dict(places.values()).items():
            timeline, (now, resolution, _) = self._read_clock(device, folder)
            if resolution > _STEP_NS:  # A time just before the present would lose a whole tick.
                steps = max(0, last - timeline.tickets[-1])
                timeline.add(0, now, _STEP_NS)
                now = timeline.times[-1] + steps * ranks * _STEP_NS
            timeline.reach(last, ranks, now)
        local = self._timelines[_LOCAL]
        self._of_folder = {
            folder: self._timelines.get(device, local) for folder, (device, _) in places.items()
        }

    def of(self, path: str, ticket: int) -> range:
        """Return the times that a task's files may have, at a path of the latest `reach`."""
        return self._of_folder[os.path.dirname(path)].of(ticket)

    def fix(self, path: str, version: int, later: int, ranks: int) -> int:
        """Return the time of a done version's file, before it is published."""
        self.reach({path: max(version, 1)}, max(ranks, later + 1))
        return _part(self.of(path, max(version, 1)), later, later + 1, may_grow=True)

    def lineup(self, path: str, version: int, first: int) -> Lineup:
        return Lineup(version, first, self._of_folder[os.path.dirname(path)].of)

    def versions_at(self, path: str, times: Iterable[int]) -> dict[int, int]:
        """Return those of a path's times that are from this run, each with the version before."""
        timeline = self._timelines[_LOCAL]
        if any(each is not timeline for each in list(self._timelines.values())):
            timeline = self._timelines.get(_locate(path)[0], timeline)
        first, last = (run := this_run()).start, max(run.stop, timeline.times[-1])
        return {when: timeline.version_at(when) for when in times if first <= when <= last}

    def saw_written(self, times: WrittenTimes, settled: int) -> None:
        """Tasks have written files, at these times. A node's clock may be fast."""
        lead = max(times.values(), default=(0, 0))[0] - time.time_ns()
        if lead > 0:
            times = {version: (when - lead, count) for version, (when, count) in times.items()}
        self._timelines[_LOCAL].offer(times, settled)

    def saw_write(self, path: str, *, is_of_status: bool = False) -> None:
        """The script is about to write a file, which must not seem older than tasks' files."""
        last, (device, folder) = self._next_ticket() - 1, _locate(os.path.dirname(path) or "/")
        if device not in self._clocks:
            self._read_clock(device, folder)
        if (timeline := self._timelines.get(device)) is None:
            return
        timeline.accept(last, 1)
        tick, (lead, resolution) = self._tick(device), self._clocks[device]
        follows_call, self._wrote_at = last > self._wrote_at, last
        least = min(tick - max(resolution, _DOUBT_NS), _changed(path) + 1) if lead else tick
        if lead and timeline.times[-1] < tick:
            timeline.add(0, tick, _STEP_NS)  # A file that was not seen may be of this long tick.
        if timeline.times[-1] < tick:
            now = tick
        elif follows_call or timeline.times[-1] > tick:
            now = timeline.times[-1] + _ROOM_NS if lead else time.time_ns()
        else:
            if lead:  # The file's own tick may be before this estimate, or after it.
                self._own.append(_Write(path, timeline, tick, least, last, is_of_status))
            return
        timeline.reach(last, 1, now - _STEP_NS)
        timeline.add(last, now, _STEP_NS)
        if follows_call or timeline.times[-1] > tick or lead:
            self._own.append(_Write(path, timeline, timeline.times[-1], least, last, is_of_status))

    def saw_open_write(self, path: str, ticket: int) -> None:
        """The script has written to a file that it had open, before the call with this ticket."""
        with suppress(OSError):
            when = (status := lstat(path)).st_ctime_ns
            timeline = self._timelines.get(status.st_dev)
            if timeline and self._open_writes.get(path) != when:
                self._open_writes[path] = when
                timeline.reach(ticket - 1, 1, when - _STEP_NS)
                timeline.add(ticket - 1, when, _STEP_NS)
                true_times.give(status, timeline.times[-1], is_change=True)
                if when == status.st_mtime_ns:
                    true_times.give(status, timeline.times[-1], is_change=False)

    def saw_dating(self, path: str, when: int) -> None:
        """The script is about to set a time, which may be a true one that it has copied."""
        is_coarse = any(resolution > _STEP_NS for _, resolution in self._clocks.copy().values())
        if is_coarse and self.versions_at(path, [when]):
            self._set.append((path, when))

    def date_own_files(self) -> None:
        """Something may be about to look at their times. Those that the script set stay."""
        for path, when in self._set.copy() if self._set else ():
            with suppress(OSError, ValueError):
                if (status := lstat(path)).st_mtime_ns == when - when % 10**9:
                    self._set.remove((path, when))
                    true_times.give(status, when, is_change=False)
        for row in self._own.copy() if self._own else ():
            path, timeline, when, least, follows, is_of_status = row
            with suppress(OSError, ValueError):  # Another thread may have taken the row.
                if (status := lstat(path)).st_ctime_ns < least:
                    continue
                # First, since once the row has gone, another thread may date later tasks.
                if status.st_ctime_ns > timeline.times[-1]:
                    timeline.add(0, status.st_ctime_ns, _STEP_NS)
                if not is_own_thread() or follows < self._next_ticket() - 1:
                    self._own.remove(row)
                elif row not in self._own.copy():  # It stays, since the write may be yet to come.
                    continue
                true_times.give(status, when := max(when, status.st_ctime_ns), is_change=True)
                if status.st_ctime_ns == status.st_mtime_ns and not is_of_status:
                    true_times.give(status, when, is_change=False)

    def before_program(self) -> None:
        """Its files get the disk's times, so wait until those are later than all given out."""
        self.date_own_files()
        for device, (lead, resolution) in self._clocks.copy().items():
            if timeline := self._timelines.get(device):
                until = min(timeline.times[-1], self._tick(device) + 2 * max(resolution, _TICK_NS))
                if lead and resolution < _DOUBT_NS:
                    until += _DOUBT_NS
                while self._tick(device) < until:
                    time.sleep(0.001)

    def _tick(self, device: int) -> int:
        """Return the time that a file would get now. For another machine, an estimate."""
        lead, resolution = self._clocks[device]
        return (clocks.local().now_ns + lead) // resolution * resolution

    def _read_clock(self, device: int, folder: str) -> tuple[_Timeline, clocks.Reading]:
        local = self._timelines[_LOCAL]
        try:
            reading = clocks.read(folder)
        except OSError:  # Its files can be changed, but none can be added.
            self._clocks.setdefault(device, (0, 1))
            return self._timelines.get(device, local), clocks.local()
        lead = 0 if reading.is_local else reading.now_ns - clocks.local().now_ns
        self._clocks[device] = lead, reading.resolution_ns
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


def _changed(path: str) -> int:
    with suppress(OSError):
        return lstat(path).st_ctime_ns
    return 0


def _locate(folder: str) -> tuple[int, str]:
    """Return the device that a folder is or will be on, and a folder that is there."""
    try:
        return lstat(folder).st_dev, folder
    except OSError:
        return _locate(os.path.dirname(folder))


def last_rank(content: Tree) -> int:
    """Return how many times a tree's files may need."""
    return len(_moments((FRESH, *content.stamps.values())))


def _moments(stamps: Iterable[Stamp]) -> set[tuple[int, int]]:
    return {moment for each in stamps for moment in ((each.age, each.later), each.change)}


def _planned(
    content: Tree, span: range, lineup: Lineup | None
) -> dict[str, tuple[Stamp, int, int]]:
    """Return each file's stamp, and its two times unless the disk has it already."""
    files = (name for name, mode, _ in content.items if S_ISREG(mode))
    stamps = {name: content.stamps.get(name, FRESH) for name in files}
    moments = sorted(_moments(stamps.values()))
    version, _, span_of = lineup or (0, 0, None)
    if span_of and all(age < version for age, _ in moments):  # An edit can have taken calls away.
        latest = dict(moments)
        made_up = {(a, b): _part(span_of(version - a), b, latest[a] + 1) for a, b in moments}
    else:
        made_up = {moment: _part(span, at, len(moments)) for at, moment in enumerate(moments)}
    return {
        name: (
            stamp,
            made_up[stamp.age, stamp.later] if stamp.time_ns is None else stamp.time_ns,
            made_up[stamp.change],
        )
        for name, stamp in stamps.items()
    }


def times_in(
    content: Tree, span: range, lineup: Lineup | None, staged: str, old: str
) -> dict[str, int]:
    """Return each file's time, for a tree at `staged` that is to replace the one at `old`."""
    times, (version, first, _) = {}, lineup or (0, 0, None)
    for name, (stamp, when, _) in _planned(content, span, lineup).items():
        was_there = not stamp.is_fresh and version - stamp.age < first and exists(old + name)
        if (was_there and are_same(staged + name, old + name)) or (
            not stamp.is_written and exists(old + name)
        ):
            times[name] = lstat(old + name).st_mtime_ns
        else:
            times[name] = when
    return times


def show_tree(path: str, content: Tree, span: range, lineup: Lineup | None) -> None:
    """Give a task's output, which has just reached the disk, its `true_times`."""
    folders: dict[str, int] = {}
    for name, (stamp, when, changed_ns) in _planned(content, span, lineup).items():
        folder = name.rpartition("/")[0]
        if stamp.changed and not stamp.is_written:
            with suppress(OSError):
                true_times.give(lstat(path + name), changed_ns, is_change=True)
        if stamp.is_written and show_file(path + name, when, changed_ns) and name:
            folders[folder] = max(changed_ns, folders.get(folder, 0))
    is_new = all(stamp.is_fresh and stamp.is_written for stamp in content.stamps.values())
    for name, mode, _ in content.items:
        if S_ISDIR(mode) and (when := folders.get(name, span[-1] * is_new)):
            with suppress(OSError):
                true_times.give(status := lstat(path + name), when, is_change=True)
                if content.stamps.get(name, FRESH).time_ns is None:
                    true_times.give(status, when, is_change=False)


def show_file(path: str, when: int, changed_ns: int) -> bool:
    """The same for one file. Return False if the disk has kept another time than `when`."""
    with suppress(OSError):
        found = (status := lstat(path)).st_mtime_ns
        if when == found or (0 < when - found < 2 * 10**9 and not found % 10**9):
            true_times.give(status, when, is_change=False)
            true_times.give(status, changed_ns, is_change=True)
            return True
    return False


def _part(span: range, later: int, count: int, *, may_grow: bool = False) -> int:
    """Return the time that leaves room for so many later ones, out of `count`. It never changes."""
    if later > (last := _divided.get(span, count) - 1):
        rest = range(span.start, _part(span, last, count) + 1)
        return _part(rest, later - last, count - last, may_grow=may_grow)
    count = last + 1
    is_roomy = count * _STEP_NS <= len(span) < _TICK_NS
    if last and (may_grow or not is_roomy):
        _divided[span] = count
    return span[-1] - (later * _STEP_NS if is_roomy else len(span) * later // count)


def set_times(path: str, times: dict[str, int]) -> None:
    for name, when in times.items():
        os.utime(path + name, ns=(when, when))
