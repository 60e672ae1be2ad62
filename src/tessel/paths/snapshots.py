"""The script's own files as versions, sent again only when they change.

The first few are copied to TMPDIR, so that nothing at all can change them under a task. Beyond
that, large files are lent: see `tessel.paths.loans`.
"""

import os
import time
from collections import OrderedDict
from collections.abc import Callable, Container
from os import lstat
from stat import S_ISDIR, S_ISLNK, S_ISREG

from tessel.client.link import Link
from tessel.paths import databases, hooks, true_times
from tessel.paths.disk import Disk
from tessel.paths.loans import may_lend
from tessel.paths.probes import exists, refuse_placeholder
from tessel.paths.table import Table
from tessel.paths.times import DiskTimes
from tessel.paths.updates import Base, digests_of
from tessel.protocol.work import LARGE_BYTES
from tessel.store.parts import checksum_all
from tessel.system.holes import Holes
from tessel.trees import tree
from tessel.trees.sights import status_of

_MAX_REMEMBERED = 65536
_COPIED_BEFORE_LENDING_BYTES, _MOST_COPIED_BYTES = 128 * 2**20, 256 * 2**20
# A change within one tick of the file system's clock leaves a file's times as they were. That clock
# may be another machine's. So times are trusted once they have been watched for a whole tick.
_FINE_TICK_NS, _COARSE_TICK_NS = 50 * 10**6, 2 * 10**9


class _Snapshot:
    __slots__ = (
        "checksum",
        "digests",
        "holes",
        "is_database",
        "links",
        "reused_at",
        "settles_at",
        "signature",
        "times",
        "untrusted",
        "version",
    )

    def __init__(self, version: int, checksum: int) -> None:
        self.version, self.checksum = version, checksum  #: A version of 0 has been given up.
        self.signature: tree.Signature = []  #: Empty unless it can be trusted.
        self.untrusted: tree.Signature = []  #: One that can be, if it is still the same
        self.settles_at = 0  #: at this time of `time.monotonic_ns`.
        self.reused_at = 0  #: The ticket of the last call to take it as `unchanged_file`.
        self.links: tuple[str, ...] = ()  #: Where the links in it lead, if out of it.
        self.digests: dict[str, int] = {}  #: Of its items, by name.
        self.holes: dict[str, Holes] | None = None  #: None until it has been read.
        self.is_database = False
        self.times = DiskTimes("", {}, (), {})

    def base(self) -> Base:
        return Base({item[0]: item for item in self.untrusted}, self.digests.copy())


def _outward_links(path: str, packed: tree.Packed) -> tuple[str, ...]:
    goals = (
        os.path.normpath(os.path.join(os.path.dirname(path + name), os.fsdecode(packed[position])))
        for position, (name, mode, _) in enumerate(packed.items)
        if S_ISLNK(mode)
    )
    return tuple(goal for goal in goals if not f"{goal}/".startswith(path + "/"))


def _times(path: str, signature: tree.Signature) -> DiskTimes:
    folders = {item[0]: status_of(path + item[0]) for item in signature if S_ISDIR(item[1])}
    device = top.st_dev if (top := status_of(path)) else 0
    files = [item for item in signature if item[0] not in folders]
    times = {item[0]: true_times.modified(device, item[5], item[3]) for item in files}
    times |= {name: true_times.of(s, is_change=False) for name, s in folders.items() if s}
    changed = {item[0]: true_times.changed(device, item[5], item[4]) for item in files}
    changed |= {name: true_times.of(s, is_change=True) for name, s in folders.items() if s}
    lags = {name: when - times[name] for name, when in changed.items() if when != times[name]}
    listed = (f"{folder}/{name}" for folder in folders for name in tree.names_in(path + folder))
    times = {name: times[name] for name in listed if name in times} | times
    return DiskTimes(path, times, set(folders), lags)


class Snapshots:
    """The version that each path held when it was last read or published."""

    def __init__(
        self, link: Link, table: Table, disk: Disk, discard: Callable[[int], None]
    ) -> None:
        self._link, self._table, self._disk, self.discard = link, table, disk, discard
        self.copied_bytes = self.hashed_bytes = 0  #: In all: to TMPDIR, and only to be lent.
        # The sizes of those that may be given up, oldest first.
        self._copies: OrderedDict[str, int] = OrderedDict()
        self._held_bytes = 0
        self.known: dict[str, _Snapshot] = {}
        #: Inodes of files that the script has mapped: writing to those need not change their times.
        self.mapped: set[int] = set()
        self.before_times: Callable[[], None] = lambda: None  #: Called before any are read.
        self.met_database = False  #: Set when one that has connections may have been opened.

    def unchanged_file(self, path: str) -> int | None:
        """Return the version of a lone file that is known not to have changed. One system call."""
        if (snapshot := self.known.get(path)) is None:
            return None
        if snapshot.is_database and exists(path + "-wal"):
            return None
        if snapshot.signature:
            snapshot.reused_at = self._link.next_ticket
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
        signature = tree.signature(path, skip)
        if not signature:
            return None
        if exists(path + "-shm") or any(item[0].endswith("-shm") for item in signature):
            self.met_database = True
        if S_ISREG(signature[0][1]) and databases.has_log(path) and databases.is_live(path):
            self.reclaim(path)
            databases.catch_up(path)
            signature, is_volatile = tree.signature(path, skip), True
        snapshot = self.known.get(path)
        mapped = bool(self.mapped) and not self.mapped.isdisjoint(item[5] for item in signature)
        if snapshot and snapshot.signature == signature and not mapped:
            return snapshot.version
        seen_at = time.monotonic_ns()
        packed = tree.Packed(path, skip)
        refuse_placeholder(path, packed.items)
        checksum = checksum_all(packed)
        if snapshot and snapshot.holes not in (None, packed.holes):
            snapshot = None
        if not snapshot or snapshot.checksum != checksum or not snapshot.version:
            is_hot = snapshot is not None and snapshot.checksum == checksum
            snapshot = self._supply(path, packed, checksum, not (mapped or is_volatile), is_hot)
        if not snapshot.digests:
            snapshot.digests = digests_of(packed, checksum)
        snapshot.is_database = next(iter(packed))[: len(databases.HEADER)] == databases.HEADER
        snapshot.links, snapshot.holes = _outward_links(path, packed), packed.holes
        if snapshot.untrusted != signature:
            is_fine = all(item[4] % 10**9 for item in signature if item[4])
            snapshot.untrusted, snapshot.times = signature, _times(path, signature)
            snapshot.settles_at = seen_at + (_FINE_TICK_NS if is_fine else _COARSE_TICK_NS)
        is_settled = seen_at > snapshot.settles_at and not is_volatile
        snapshot.signature = snapshot.untrusted if is_settled else []
        return snapshot.version

    def reclaim(self, path: str, *, but: int = 0) -> None:
        """What is at a path is about to change, unless it is the version `but`."""
        for each in self._disk.loans.reclaim(path, but=but):
            self._give_up(each)

    def distrust(self, path: str) -> None:
        """Have the next call that takes a path look at it afresh."""
        if snapshot := self.known.get(path):
            snapshot.signature = []

    def remember(self, path: str, version: int, checksum: int) -> _Snapshot:
        """Own `version`, which is what is at `path` for as long as that has this checksum."""
        self.forget(path)
        if self._disk.loans.is_crowded:
            named = {each.version for each in self._table.entries.copy().values()}
            self._disk.loans.prune(named.union(each.version for each in self.known.values()))
        if len(self.known) >= _MAX_REMEMBERED:
            for oldest in list(self.known)[: _MAX_REMEMBERED // 4]:
                self.forget(oldest)
        snapshot = self.known[path] = _Snapshot(version, checksum)
        return snapshot

    def forget(self, path: str) -> None:
        self._give_up(path)
        self.known.pop(path, None)

    def _supply(
        self, path: str, packed: tree.Packed, checksum: int, is_steady: bool, is_hot: bool
    ) -> _Snapshot:
        """A large copy that was given up and is wanted again `is_hot`, and stays this time."""
        self.forget(path)
        size = sum(size for _, _, size in packed.items)
        if packed.holes:
            packed.stamp_all(tree.Stamp(0))
        if (
            self._held_bytes + size > _COPIED_BEFORE_LENDING_BYTES
            and is_steady
            and may_lend(status := lstat(path))
            and status.st_size == size
            and not self._disk.opened.is_open_to_write(path)
        ):
            self.hashed_bytes += size
            whole = checksum_all(packed) if packed.holes else checksum
            blob = self._disk.loans.put(path, size, packed[-1], whole)
            return self.remember(path, blob, checksum)
        while self._copies and self._held_bytes + size > _MOST_COPIED_BYTES:
            self._give_up(next(iter(self._copies)))
        snapshot = self.remember(path, self._link.put(packed), checksum)
        self.copied_bytes += size
        if not (is_hot and size >= LARGE_BYTES):
            self._copies[path] = size
            self._held_bytes += size
        return snapshot

    def _give_up(self, path: str) -> None:
        self._held_bytes -= self._copies.pop(path, 0)
        if (snapshot := self.known.get(path)) and snapshot.version:
            self.discard(snapshot.version)
            snapshot.version, snapshot.signature = 0, []
