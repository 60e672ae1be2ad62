"""Large files on the user's disk that stand for blobs and versions; see `tessel.master.loans`.

The master must hear before such a file moves, and agree before it changes.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISREG
from threading import Lock

from tessel.client.link import Link
from tessel.paths.probes import exists
from tessel.paths.table import PathTable
from tessel.protocol.files import Lend, Loan
from tessel.protocol.work import LARGE_BYTES, Part
from tessel.trees import tree

_FIRST_PRUNING = 2**17  # Loans.


def may_lend(status: os.stat_result) -> bool:
    """A file with other names could change under any of them."""
    return S_ISREG(status.st_mode) and status.st_size >= LARGE_BYTES and status.st_nlink == 1


@dataclass(slots=True)
class _Lent:
    version: int
    tail: bytes
    is_guess: bool = False
    unnamed_at: int = 0  #: The next ticket, when it was found that no later call could read it.


class Loans:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._table = PathTable[_Lent]()  # By where each file is now.
        self._changing = Lock()
        self._prune_at = _FIRST_PRUNING

    @property
    def is_crowded(self) -> bool:
        return len(self._table.entries) > self._prune_at

    def put(self, path: str, size: int, tail: bytes, checksum: int) -> int:
        """Return a new blob that is the file at `path`."""
        loan = Loan(os.fsencode(path), tail)
        blob = self._link.put_lent(Part(size + len(loan.tail), checksum), loan)
        with self._changing:
            self._table.add(path, _Lent(blob, loan.tail))
        return blob

    def offer(self, path: str, version: int, *, is_guess: bool = False) -> None:
        """The durable file at `path` is this version."""
        if exists(path) and may_lend(status := lstat(path)):
            self._enter(
                path, _Lent(version, tree.tail_of(status.st_mode, status.st_size), is_guess)
            )

    def has(self, path: str) -> bool:
        """Whether one is at or under a path."""
        return path in self._table.entries or path in self._table.below

    @contextmanager
    def moving(self, path: str, where: Callable[[], str]) -> Iterator[None]:
        """What is at `path` is about to move. Afterwards, `where` says where to."""
        taken = self._take(path)
        for lent in taken.values():
            self._tell("", lent)
        try:
            yield
        finally:
            for old, lent in taken.items():
                self._enter(where() + old[len(path) :], lent)

    def reclaim(self, path: str, *, but: int = 0) -> list[str]:
        """What is at `path` is about to change. Return the files that were blobs."""
        if (lent := self._table.entries.get(path)) and lent.version == but:
            return []
        taken = self._take(path)
        for lent in taken.values():
            self._link.reclaim(lent.version)
        return [each for each, lent in taken.items() if lent.version < 0]

    def forget(self, path: str) -> None:
        """What was at `path` has gone, and all the tasks that read it are done."""
        for lent in self._take(path).values():
            self._link.tell_in_turn(Lend(lent.version, None))

    def prune(self, named: set[int]) -> None:
        """Forget those that no call could name last time either, once those calls have settled."""
        for path, lent in self._table.entries.copy().items():
            if lent.version not in named:
                if 0 < lent.unnamed_at <= self._link.settled:
                    self.forget(path)
                lent.unnamed_at = lent.unnamed_at or self._link.next_ticket
        self._prune_at = len(self._table.entries) + _FIRST_PRUNING

    def _enter(self, path: str, lent: _Lent) -> None:
        with self._changing:
            self._table.add(path, lent)
        self._tell(path, lent)

    def _take(self, path: str) -> dict[str, _Lent]:
        table = self._table
        if not self.has(path):
            return {}
        with self._changing:
            paths = [each for each in (path, *table.inside(path)) if each in table.entries]
            return {each: table.remove(each) for each in paths}

    def _tell(self, path: str, lent: _Lent) -> None:
        loan = Loan(os.fsencode(path), lent.tail)
        self._link.tell_in_turn(Lend(lent.version, loan, lent.is_guess))
