"""Large folders that one call after another reads, which are watched instead of walked each time.

A watch does not hear of writes from another machine, through a new hard link or through another
process's mapping. So the folder is still walked now and then, and a change that calls may have
missed is an error. Where other machines can write, only calls in quick succession go without a
walk. See `journal/watching-folders.md`.
"""

import os
import time
from collections.abc import Container
from os import lstat

from tessel.paths import hooks
from tessel.paths.snapshots import Snapshots
from tessel.paths.table import Table
from tessel.trees.census import Census
from tessel.trees.tree import Signature

_FROM_ITEMS, _MOST_FOLDERS = 256, 64
_TRUST_OVER_WALK = 20
_SUCCESSION_SECONDS = 0.05
_SKEW_NS = 2 * 10**9  # Allowed for the clock of a file server.


class _Vigil:
    def __init__(self, path: str, signature: Signature) -> None:
        self.signature, self.inodes = signature, {item[5] for item in signature}
        self._path, self._census = path, Census()
        self._census.items = {item[0]: item for item in signature}
        self._census.watch(path)
        device = lstat(path).st_dev
        self.is_local = os.path.exists(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
        self.is_due = True  #: For a walk.
        self._trusted_ns = 0  # When the last call went without one, if any has since the last.
        self._walk_at = self._called_at = 0.0

    @property
    def is_of_use(self) -> bool:
        return self._census.is_watched and not self._census.linked

    def is_unchanged(self) -> bool:
        """Answer for a call."""
        now = time.monotonic()
        has_paused = not self.is_local and now > self._called_at + _SUCCESSION_SECONDS
        if self.is_due or has_paused or now > self._walk_at:
            is_unchanged = self.walk()
        elif is_unchanged := self._census.is_quiet(self._path):
            self._trusted_ns = time.time_ns()
        else:
            is_unchanged = self.walk()
        self._called_at = time.monotonic()
        return is_unchanged

    def settle(self) -> bool:
        """Make sure of the calls so far. Return False if the folder has changed since."""
        return not self._trusted_ns or self.walk()

    def walk(self) -> bool:
        census, began = self._census, time.monotonic()
        changes = census.update(self._path, thoroughly=True)
        ended, trusted, self._trusted_ns = time.monotonic(), self._trusted_ns, 0
        self._walk_at, self.is_due = ended + _TRUST_OVER_WALK * (ended - began), False
        margin = 0 if self.is_local else _SKEW_NS
        for name in census.unheard if trusted else ():
            if self._changed_ns(name) > trusted + margin:
                continue
            raise RuntimeError(
                f"{self._path}{name} was changed from another machine, or through a link or a"
                f" mapping, while calls were taking {self._path} as a ReadDir, and some may have"
                " missed that. Run the same command to go on with the folder as it is now. To"
                " avoid this, call tessel.barrier() before such a change"
            )
        return not changes and self.is_of_use

    def _changed_ns(self, name: str) -> int:
        """For what has been removed, that is its folder's time."""
        path = self._path + name
        while not os.path.lexists(path):
            path = os.path.dirname(path)
        return lstat(path).st_ctime_ns


class Vigils:
    def __init__(self, table: Table, snapshots: Snapshots) -> None:
        self._table, self._snapshots = table, snapshots
        self._vigils: dict[str, _Vigil] = {}
        self._useless: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._vigils)

    def take(self, path: str, skip: Container[str]) -> int | None:
        """Do as `Snapshots.take` does."""
        snapshots, before = self._snapshots, self._snapshots.known.get(path)
        signature = before.signature if before else []
        is_plain = path not in self._table.below
        if vigil := self._vigils.pop(path, None):
            is_current = is_plain and signature is vigil.signature
            is_mapped = not snapshots.mapped.isdisjoint(vigil.inodes)
            if not is_current or is_mapped or hooks.before_snapshot(path):
                vigil.settle()
            elif before and vigil.is_unchanged():
                self._vigils[path] = vigil
                return before.version
            elif not vigil.is_of_use:
                self._useless.add(path)
        version = snapshots.take(path, skip)
        is_same = before is snapshots.known.get(path) and before and before.signature is signature
        if is_same and is_plain and len(signature) >= _FROM_ITEMS and path not in self._useless:
            if len(self._vigils) >= _MOST_FOLDERS:
                self._vigils.pop(next(iter(self._vigils))).settle()
            if not vigil and version:
                self._vigils[path] = _Vigil(path, signature)
        return version

    def settle(self) -> None:
        """Raise if a call has missed a change."""
        for path, vigil in list(self._vigils.items()):
            if not vigil.settle():
                del self._vigils[path]

    def doubt(self) -> None:
        """Call before a new link, or a program, which may make one or work on another machine."""
        self.settle()
        for vigil in self._vigils.values():
            vigil.is_due = True
