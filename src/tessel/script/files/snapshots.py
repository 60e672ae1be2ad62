"""The script's own files as versions, sent again only when they change."""

import os
import time
from collections.abc import Callable, Container
from os import lstat
from stat import S_ISLNK

from tessel.script.files import hooks
from tessel.script.files.journal import put_back_if_abandoned
from tessel.script.files.stashes import is_placeholder, refuse_placeholder
from tessel.script.link import Link
from tessel.store.parts import checksum_all
from tessel.values import tree

_MAX_REMEMBERED = 65536
# A change within one tick of the file system's clock leaves a file's times as they were.
_FINE_TICK_NS, _COARSE_TICK_NS = 50 * 10**6, 2 * 10**9


class _Snapshot:
    __slots__ = ("checksum", "links", "signature", "version")

    def __init__(self, version: int, checksum: int) -> None:
        self.version, self.checksum = version, checksum
        self.signature: tree.Signature = []  #: Empty unless it can be trusted.
        self.links: tuple[str, ...] = ()  #: Where the links in it lead, if out of it.


def _outward_links(path: str, packed: tree.Packed) -> tuple[str, ...]:
    goals = (
        os.path.normpath(os.path.join(os.path.dirname(path + name), os.fsdecode(packed[position])))
        for position, (name, mode, _) in enumerate(packed.items)
        if S_ISLNK(mode)
    )
    return tuple(goal for goal in goals if not f"{goal}/".startswith(path + "/"))


class Snapshots:
    """The version that each path held when it was last read or published."""

    def __init__(self, link: Link, discard: Callable[[int], None]) -> None:
        self._link, self.discard = link, discard
        self.known: dict[str, _Snapshot] = {}
        #: Inodes of files that the script has mapped: writing to those need not change their times.
        self.mapped: set[int] = set()

    def unchanged_file(self, path: str) -> int | None:
        """Return the version of a lone file that is known not to have changed. One system call."""
        if (snapshot := self.known.get(path)) is None:
            return None
        try:
            s = lstat(path)
        except OSError:
            return None
        now = [("", s.st_mode, s.st_size, s.st_mtime_ns, s.st_ctime_ns, s.st_ino)]
        return (
            snapshot.version if now == snapshot.signature and s.st_ino not in self.mapped else None
        )

    def take(self, path: str, skip: Container[str]) -> int | None:
        """Return the version of what is at `path`, less `skip`, or None if nothing is there."""
        is_volatile = hooks.before_snapshot(path)
        started = time.time_ns()
        signature = tree.signature(path, skip)
        links = (path + item[0] for item in signature if S_ISLNK(item[1]))
        if placeholders := list(filter(is_placeholder, links)):
            for placeholder in placeholders:
                put_back_if_abandoned(placeholder)
            signature = tree.signature(path, skip)
        if not signature:
            return None
        snapshot = self.known.get(path)
        mapped = bool(self.mapped) and not self.mapped.isdisjoint(item[5] for item in signature)
        if snapshot and snapshot.signature == signature and not mapped:
            return snapshot.version
        packed = tree.Packed(path, skip)
        refuse_placeholder(path, packed.items)
        checksum = checksum_all(packed)
        if not snapshot or snapshot.checksum != checksum:
            snapshot = self.remember(path, self._link.put(packed), checksum)
        snapshot.links = _outward_links(path, packed)
        changed = max(item[4] for item in signature)
        tick = _FINE_TICK_NS if changed % 10**9 else _COARSE_TICK_NS
        snapshot.signature = signature if changed + tick < started and not is_volatile else []
        return snapshot.version

    def remember(self, path: str, version: int, checksum: int) -> _Snapshot:
        """Own `version`, which is what is at `path` for as long as that has this checksum."""
        self.forget(path)
        if len(self.known) >= _MAX_REMEMBERED:
            for oldest in list(self.known)[: _MAX_REMEMBERED // 4]:
                self.forget(oldest)
        snapshot = self.known[path] = _Snapshot(version, checksum)
        return snapshot

    def forget(self, path: str) -> None:
        if snapshot := self.known.pop(path, None):
            self.discard(snapshot.version)
