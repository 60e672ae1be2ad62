"""The versions that a cell's written objects have gone through, and going back among them."""

from collections.abc import Callable
from typing import NamedTuple

from tessel.client.future import Future, pending_version, set_version
from tessel.client.link import Link, Value
from tessel.objects.containers import Search
from tessel.objects.renaming.cell import Cell
from tessel.objects.renaming.objects import Objects
from tessel.objects.renaming.remains import with_old_items
from tessel.objects.slabs import Queue
from tessel.protocol.script import Report
from tessel.script.start.hosted import ipython

_OVERLAP = "they write objects that overlap, as an array and a view of it do"
_STANDS = "some objects keep what later calls have written"


class _Replay(NamedTuple):
    logs: Queue
    submit: Callable[[int, Queue], int]  #: Takes a version and logs, and gives the next version.


class Writes:
    def __init__(self, link: Link, objects: Objects) -> None:
        self._link, self._objects = link, objects
        #: By version: the one before it. That is negative if the call has not read it.
        self.earlier: dict[int, int] = {}
        self.obstacle = ""
        # The versions that follow on the script's memory, with the futures that this held.
        self._firsts: dict[int, list[tuple[Future, int]]] = {}
        self._replays: dict[int, _Replay] = {}
        self._is_inexact = False

    def add(self, cell: Cell, members: list[object]) -> None:
        """Do as `Objects.add`."""
        futures = [(each, pending_version(each)) for each in members if type(each) is Future]
        self._objects.add(cell, members)
        if cell.first_version:
            self._firsts[cell.version] = futures
        else:
            self.obstacle = _OVERLAP

    def note_replay(
        self, old: int, new: int, logs: Queue, submit: Callable[[int, Queue], int]
    ) -> None:
        self.earlier[new], self._replays[new] = old, _Replay(logs, submit)

    def clear(self) -> None:
        for table in self.earlier, self._firsts, self._replays:
            table.clear()
        self.obstacle = ""

    def go_back(self, cut: int, end: int) -> list[str]:
        """Leave alone the versions from `end` on, and any that an interrupt has left running."""
        link, objects, self._is_inexact = self._link, self._objects, False
        end = min(end, link.settled)
        for cell in objects.all_cells() if self.earlier or self._firsts else ():
            if cell.covered or cell.logs or not cut < cell.version < end:
                continue
            if (data := self._choose(cell.version, cut, cell)) is not None:
                objects.update([(cell, data)])
        search = Search(paths=False)
        search.add(list(ipython().user_ns.values()) if self.earlier else ())
        for future in search.futures:
            version = pending_version(future)
            if cut < version < end and (data := self._choose(version, cut, None)) is not None:
                set_version(future, link.put([data]))
                link.drop(version)
        return [_STANDS] * self._is_inexact

    def _choose(self, newest: int, cut: int, cell: Cell | None) -> bytes | None:
        """Return what is to take a version's place. None if nothing is, or if the cell has gone."""
        chain = [newest]
        while chain[-1] > cut and chain[-1] in self.earlier:
            chain.append(abs(self.earlier[chain[-1]]))
        states = self._look(chain)
        later = [at for at, version in enumerate(chain) if version > cut] if cut else [0]
        if isinstance(states[later[-1]], Report) and (left := self._left(chain[later[-1]], cell)):
            return left
        if cut and chain[-1] < cut and chain[-2] not in self._replays and _is_stored(states[-1]):
            return self._fetch(chain[-1])
        if cut and cell and chain[-1] > cut and self._revert(cell, chain[-1]):
            return None
        at = next((at for at, each in enumerate(states) if not isinstance(each, Report)), None)
        for version in () if cut else chain[:at]:
            if left := self._left(version, cell):
                return left
        if at is None:
            if cell:
                self._revert(cell, chain[-1])
            return None
        if at and chain[at - 1] in self._replays:
            while at > 1 and chain[at - 2] in self._replays:
                at -= 1
            return self._replay_again(chain[at - 1])
        self._is_inexact |= bool(cut) and chain[at] > cut and not self._ends_before(chain[at], cut)
        if at and self.earlier[chain[at - 1]] > 0:  # The failed call has kept it.
            return self._fetch(chain[at])
        stored = (v for v, state in zip(chain, states, strict=True) if _is_stored(state))
        return self._fetch(version) if at and (version := next(stored, 0)) else None

    def _ends_before(self, version: int, cut: int) -> bool:
        replay = self._replays.get(version)
        return bool(replay and all(log < cut for log, _ in replay.logs))

    def _left(self, version: int, cell: Cell | None) -> bytes | None:
        """Return what a task that raised has left in its own version."""
        (whole,) = self._look([version])
        (left,) = self._link.fetch([version], partial=True, passing=True)
        if cell and not isinstance(left, Report):
            newest, cell.version = cell.version, version
            left, cell.version = with_old_items(cell, whole, left), newest
        return None if isinstance(left, Report) else bytes(left)

    def _revert(self, cell: Cell, first: int) -> bool:
        """Give an object what the script's memory still has, if that is all of it."""
        futures = self._firsts.get(first) if cell.first_version == first else None
        versions = [version for _, version in futures or () if version]
        if futures is None or b"" in self._look([each for each in versions if each > 0]):
            return False
        if min(versions, default=1) < 0:  # Its blob has gone.
            return False
        self._objects.revert(cell)
        self._link.fetch(versions, most=0)  # That keeps them, in place of the futures' own hold.
        for future, version in futures:
            set_version(future, version)
        return True

    def _replay_again(self, version: int) -> bytes | None:
        """A replay fails as a whole, but the updates before the first missing one are made."""
        new: list[int] = []

        def mended(version: int) -> int:
            """Return 0 if there can be none."""
            failed = []
            while isinstance(self._look([version])[0], Report):
                if version not in self._replays:
                    return 0
                failed.append(version)
                version = self.earlier[version]
            if failed:
                replay, logs = self._replays[failed[-1]], []
                for log, site in replay.logs:  # Those of a join are the accumulator's parts.
                    if not (log := mended(log)):
                        break
                    logs.append((log, site))
                new.extend([version := replay.submit(version, logs)] if logs else ())
            return version

        data = self._fetch(last) if (last := mended(version)) else None
        for each in new:
            self._link.drop(each)
        return data

    def _look(self, versions: list[int]) -> list[Value]:
        """Give a report, or else no bytes only for one that is no longer stored."""
        return self._link.fetch(versions, most=0, passing=True) if versions else []

    def _fetch(self, version: int) -> bytes | None:
        (value,) = self._link.fetch([version])
        return None if isinstance(value, Report) else bytes(value)


def _is_stored(state: Value) -> bool:
    return not isinstance(state, Report) and len(state) > 0
