"""Files that the script has removed or overwritten while a lifted operation could still fail.

Line by line, the script would not have got that far. So in place of a wait, the file gets a second
name in a stash, and comes back if the run stops before that point.
"""

import itertools
import os
import shutil
from collections import Counter, deque
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISLNK, S_ISREG
from typing import NamedTuple

from tessel.script.files.disk import Disk
from tessel.script.files.history import History
from tessel.script.files.names import parents
from tessel.script.files.stashes import exists
from tessel.script.files.table import Table
from tessel.script.link import Link
from tessel.values import tree

_MAX_COPIED_BYTES = 2**22
_MAX_SPARES = _MAX_BORN = 100_000


class _Spare(NamedTuple):
    owed: int  #: The ticket of the last lifted operation before it went.
    born: int  #: The next ticket when the script made it, or 0.
    path: str
    item: str


class Spares:
    """Its users are unwatched."""

    def __init__(self, link: Link, table: Table, disk: Disk, history: History) -> None:
        self._link, self._table, self._disk, self._history = link, table, disk, history
        self._spares: deque[_Spare] = deque()
        self._places: Counter[str] = Counter()  # Their paths, and the folders above them.
        self._born: dict[str, int] = {}
        self._numbers = itertools.count()

    def saw_creation(self, path: str) -> None:
        if len(self._born) >= _MAX_BORN:
            self._born.clear()
        self._born[path] = self._link.next_ticket

    def are_at(self, path: str) -> bool:
        """Whether one may come back at or under a path."""
        return path in self._places

    def keep(self, path: str, owed: int, *, leaving: bool) -> bool:
        """The script is about to remove or empty a file. Return False if it must wait instead."""
        safe = self._history.safe_until()
        if safe > owed or not exists(path):
            return True
        status, disk = lstat(path), self._disk
        is_small = status.st_size <= _MAX_COPIED_BYTES and status.st_nlink == 1
        if not (S_ISLNK(status.st_mode) or (S_ISREG(status.st_mode) and (leaving or is_small))):
            return False
        with disk.moving_aside():
            self._free(safe)
            if len(self._spares) >= _MAX_SPARES:
                return False
            born = self._born.pop(path, 0)
            item = disk.journal.expect_spare(path, next(self._numbers), is_litter=bool(born))
            try:
                (os.link if leaving else shutil.copy2)(path, item, follow_symlinks=False)
            except OSError:
                tree.remove(item)
                return False
            self._spares.append(_Spare(owed, born, path, item))
            self._places.update((path, *parents(path)))
        return True

    def close(self, failure: int) -> None:
        """Leave the files as they were at the failure, or else at the first unfinished task."""
        if not self._spares:
            return
        end, done = failure or self._history.safe_until(), set[str]()
        with self._disk.lock:
            self._free(end)
            for _, born, path, item in self._spares:
                if born <= end and path not in done:
                    for pending in self._table.above(path)[-1:]:
                        self._disk.unguard(pending)
                    done.add(path)
                    if not self._put_back(item, path):
                        continue  # Sealing the journal saves it.
                tree.remove(item)

    def _put_back(self, item: str, path: str) -> bool:
        try:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.replace(item, path)
        except OSError:
            return False
        return True

    def _free(self, safe: int) -> None:
        while self._spares and self._spares[0].owed < safe:
            spare = self._spares.popleft()
            tree.remove(spare.item)
            self._disk.journal.record("unspared", spare.item)
            for place in spare.path, *parents(spare.path):
                self._places[place] -= 1
                if not self._places[place]:
                    del self._places[place]
