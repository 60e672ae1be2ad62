"""The calls and inputs behind a file.

A call reads only from earlier ones, so one pass over a run's calls, from the last, finds them all.
"""

import os
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter, neg
from os.path import lexists

from tessel.logbook import storage
from tessel.logbook.arguments import declared_paths
from tessel.logbook.entries import Call, Calls, Run
from tessel.protocol.deeds import Deed, Did
from tessel.protocol.work import HELPER_PREFIX, SCRATCH_MARK
from tessel.store.parts import checksum_all
from tessel.trees import tree

_MOST_HASHED_BYTES = 2**30
_SKEW_SECONDS = 5.0  # Of a file server's clock.
_BY_SCRIPT = Did.CHANGE, Did.LEAVE


@dataclass
class Origin:
    run: Run
    deeds: list[Deed]  #: Those that left what is at the path.
    is_changed: bool  #: Since then.
    is_touched: bool = False  #: It may have been: an inode has changed, and no checksum tells.

    @property
    def by_script(self) -> Deed | None:
        found = (deed for deed in self.deeds if deed.did in _BY_SCRIPT)
        return max(found, key=attrgetter("ticket"), default=None)


@dataclass
class Group:
    """One line's calls."""

    count: int = 0
    calls: list[Call] = field(default_factory=list)  #: Some of them, the latest first.


def origin_of(path: bytes) -> Origin | None:
    """Find the latest run that wrote a real path."""
    runs = (run for latest in storage.latest_runs() for run in storage.runs_of(latest.job))
    times = [(status.st_mtime, status.st_ctime) for _, status in tree.walk(os.fsdecode(path))]
    written, touched = map(max, zip(*times, strict=True))
    is_hashed = os.path.isfile(path) and os.path.getsize(path) <= _MOST_HASHED_BYTES
    checksum = checksum_all(tree.Packed(os.fsdecode(path))) if is_hashed else 0
    for run in sorted(runs, key=attrgetter("updated"), reverse=True):
        deeds = list(_related(run, path))
        ended = run.updated + (0 if run.ending else _SKEW_SECONDS)
        is_later, is_touched = written > ended, touched > ended
        last = next((deed for deed in deeds if deed.did not in _BY_SCRIPT), None)
        is_told = bool(last and last.path == path and last.checksum and checksum)
        if last and is_told and last.checksum == checksum:
            return Origin(run, [last], is_changed=False)
        own = _lasting([deed for deed in deeds if deed.did is not Did.LEAVE], path)
        unowned = [deed for deed in deeds if deed.did is Did.LEAVE][:1]
        if is_told and own == [last]:  # One of the script's programs may have changed it.
            is_ours = bool(unowned) and not is_later
            return Origin(run, unowned if is_ours else own, not is_ours, is_touched)
        if own or (unowned and written > run.began - _SKEW_SECONDS):
            return Origin(run, own or unowned, is_later, is_touched)
    return None


def _related(run: Run, path: bytes) -> Iterator[Deed]:
    """Yield the writes at, in or around a path, the latest first."""
    around, inside = set(_upwards(path)), path + b"/"
    for deed in _deeds(run, storage.WRITES):
        is_near = deed.path in around or (deed.path.startswith(inside) and lexists(deed.path))
        # To make a folder is not to make what it holds.
        if is_near and not (deed.did is Did.CHANGE and os.path.isdir(deed.path)):
            yield deed


def _lasting(deeds: list[Deed], path: bytes) -> list[Deed]:
    lasting, replaced = [], set[bytes]()
    for deed in deeds:
        if replaced.isdisjoint(_upwards(place := max(deed.path, path, key=len))):
            lasting.append(deed)
            replaced.update([] if deed.did is Did.APPEND else [place])
    return lasting


def _deeds(run: Run, section: str) -> Iterator[Deed]:
    return chain.from_iterable(map(reversed, storage.read(run, section, list[Deed])))


def _upwards(path: bytes) -> Iterator[bytes]:
    while path:
        yield path
        path = path.rpartition(b"/")[0]


def _turn(deed: Deed) -> int:
    """Return the ticket of the first call that can see it."""
    return deed.ticket + (deed.did is not Did.CHANGE)


class Ancestry:
    def __init__(self, origin: Origin, most_calls: int) -> None:
        """Keep `most_calls` of each line. What the script wrote may rest on any earlier call."""
        self.groups: defaultdict[int, Group] = defaultdict(Group)  #: By site.
        self.inputs: dict[bytes, str] = {}  #: Each with the script's line, if that wrote it.
        self.other_inputs: set[bytes] = set()  #: That the script read, or other calls.
        self._most_calls, self._folder = most_calls, origin.run.folder
        self._tickets, self._sites = array("i"), array("i")  # Of the calls so far.
        self._reads: defaultdict[int, list[bytes]] = defaultdict(list)  # Undeclared, by ticket.
        self._writes: defaultdict[bytes, list[Deed]] = defaultdict(list)  # Or the script's.
        self._published: set[bytes] = set()
        #: Those of them that calls have read undeclared, each with its `_last_write`.
        self._awaited: dict[bytes, Deed | None] = {}
        self._load(origin.run)
        self._needed = bytearray(max(deed.ticket for deed in origin.deeds) + 1)  # By version.
        if script := origin.by_script:
            self._needed[1 : script.ticket] = b"\1" * (script.ticket - 1)
        for deed in origin.deeds:
            self._needed[deed.ticket] |= deed.did not in _BY_SCRIPT
        for block in storage.read(origin.run, storage.CALLS, Calls):
            self._pass_over(block)
        self.is_whole = not (origin.run.is_cut or 1 in self._needed)
        self._finish()

    def _load(self, run: Run) -> None:
        paths: dict[bytes, bytes] = {}  # Most recur.
        for deed in chain(_deeds(run, storage.READS), _deeds(run, storage.WRITES)):
            if deed.did is Did.READ:
                self._reads[deed.ticket].append(paths.setdefault(deed.path, deed.path))
            elif deed.did is Did.USE:
                self.other_inputs.add(deed.path)
            elif deed.did is Did.PUBLISH:
                self._published.add(deed.path)
            elif deed.did is not Did.LEAVE:
                self._writes[deed.path].append(deed)
        for deeds in self._writes.values():
            deeds.reverse()
            deeds.sort(key=lambda deed: (_turn(deed), deed.did is Did.CHANGE))

    def _pass_over(self, block: Calls) -> None:
        tickets, needed = memoryview(block.tickets).cast("i"), self._needed
        row = len(tickets) - 1
        while row > 0:
            if self._awaited:
                row -= 1
            elif (version := needed.rfind(1, tickets[0], tickets[row])) > 0:
                row = bisect_right(tickets, version) - 1
            else:
                return
            call, versions = block.call(row), slice(tickets[row], tickets[row + 1])
            if (self._awaited and self._supplies(call)) or any(needed[versions]):
                needed[versions] = bytes(len(needed[versions]))
                self._add(call)

    def _supplies(self, call: Call) -> bool:
        """Whether it declares a write of a path that a later call read without declaring it."""
        paths, is_read = declared_paths(call, self._folder), False
        written = {path for path, _, is_written in paths if is_written}
        for path in list(self._awaited) if written else ():
            if not written.isdisjoint(_upwards(path)):
                base = self._awaited.pop(path)
                if base and base.ticket > call.ticket:
                    self._rest_on(path, base)
                else:
                    is_read = True
        return is_read

    def _add(self, call: Call) -> None:
        self._tickets.append(call.ticket)
        self._sites.append(call.site)
        if not call.task.startswith(HELPER_PREFIX):
            group = self.groups[call.site]
            group.count += 1
            group.calls += [call] * (group.count <= self._most_calls)
        for version in call.inputs:
            if version > 0:
                self._needed[version] = 1
        for path in self._reads.pop(call.ticket, ()):
            base = self._last_write(path, call.ticket)
            if SCRATCH_MARK in path or not self._published.isdisjoint(_upwards(path)):
                self._awaited[path] = base
            else:
                self._rest_on(path, base)
        if min(call.inputs, default=0) < 0:
            for path, inputs, _ in declared_paths(call, self._folder):
                if min(inputs, default=0) < 0:
                    self._rest_on(path, self._last_write(path, call.ticket))

    def _last_write(self, path: bytes, reader: int) -> Deed | None:
        """Return the last before a call that is undeclared or the script's, and is no append.

        Its call is needed, and those of the appends since. Earlier readers come later.
        """
        deeds = self._writes.get(path, [])
        del deeds[bisect_right(deeds, reader, key=_turn) :]
        while deeds and deeds[-1].did is Did.APPEND:
            self._needed[deeds.pop().ticket] = 1
        if deeds and deeds[-1].did is Did.WRITE:
            self._needed[deeds[-1].ticket] = 1
        return deeds[-1] if deeds else None

    def _rest_on(self, path: bytes, base: Deed | None) -> None:
        if base is None or base.did is Did.CHANGE:
            self.inputs.setdefault(path, base.line if base else "")

    def _finish(self) -> None:
        for path, base in self._awaited.items():
            self._rest_on(path, base)
        made = self._published.union(self._writes, self.inputs)
        self.other_inputs = {path for path in self.other_inputs if made.isdisjoint(_upwards(path))}
        self._sites.append(-1)
        for call in chain.from_iterable(group.calls for group in self.groups.values()):
            rows = (bisect_left(self._tickets, -version, key=neg) for version in call.inputs)
            call.makers = [self._sites[row] for row in rows] if self.is_whole else []
