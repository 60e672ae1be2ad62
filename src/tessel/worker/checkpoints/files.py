"""What a running call has done to its private tree, and doing the same to another attempt's.

Small files share one extent. Each large one has its own, which later checkpoints use too for as
long as the file stays the same. The view must be paused for all of this.
"""

import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain
from os import stat_result
from stat import S_IMODE, S_IRWXU, S_ISDIR, S_ISLNK, S_ISREG
from typing import Any, NamedTuple

from tessel.protocol.work import LARGE_BYTES, Part
from tessel.store.parts import checksum_all, remove_files, spool_part
from tessel.system.holes import Holes, data_spans, holes_of
from tessel.trees import tree
from tessel.trees.tree import Buffer, Item, item_of
from tessel.worker.files.dating import STEP_NS
from tessel.worker.files.exempt import with_parents
from tessel.worker.files.sandbox import Sandbox
from tessel.worker.files.stamps import given_owner, is_own_time
from tessel.worker.files.table import (
    COPIED,
    DATED,
    HAS_OWNERS,
    HAS_UNTRACED,
    OPENED,
    REMOVED,
    TAKEN_AWAY,
    UNLINKED,
    WRITTEN,
)

_TRIES = 3
_TICK_SECONDS = 0.01  # Of the files' clock. A write in the same tick may leave a file's times.
#: Smaller files are copied first, and may change while the others are: a program's log, say.
_QUICK_BYTES = 16 * 2**20
_CHUNK_BYTES = 2**20

#: Paths to remove, `File`s to put, and the folders that those need. `marshal` can take it.
Changes = tuple[list[str], list[tuple[Any, ...]], list[str]]


class Refusal(Exception):
    """No checkpoint can be taken now. Any text tells the user why, and what to do."""


class _Moved(Exception):
    """A file has changed while it was being stored."""


class File(NamedTuple):
    """Or a folder, or a link."""

    path: str
    mode: int
    size: int
    times: tuple[int, int]  #: Of access and of modification.
    is_dated: bool  #: Whether the second is more than the time of its writing,
    dated_as: str  #: and the input that it is from, which another attempt may be given at another.
    same_as: str  #: An earlier name of it here.
    was: str  #: Its name at the start, if it is an input that has been changed or renamed.
    owner: tree.Owner | None
    holes: Holes
    target: str  #: Of a link.
    extent: int = 0  #: The checksum of the one with its content,
    offset: int = 0  #: and where that starts.


@dataclass
class Stock:
    """The extents of a checkpoint that is stored."""

    extents: set[int] = field(default_factory=set)  #: By checksum.
    items: set[Item] = field(default_factory=set)  #: Those of its large files.


class Start:
    """What the running call's tree held when it began. `skipped` names are as if not there."""

    def __init__(self, sandbox: Sandbox, skipped: Iterable[str] = ()) -> None:
        self.view, self._skipped = sandbox.view, set(skipped)
        self.declared = sandbox.layout.declared if sandbox.layout else set()
        self.items = {path: items[0] for path, items in self.view.given.items()}
        self.shared: set[str] = set()  #: The store's own files, whose change times say nothing.
        self.outputs: set[str] = set()  #: The files that may be changed in place.
        uses = sandbox.layout.uses if sandbox.layout else []
        for use in sorted(uses, key=lambda use: use.mode & tree.WRITE):
            items = {use.real + name: item for name, item in use.catalog.census.items.items()}
            self.items |= items
            self.shared.update(items if use.is_linked else ())
            self.outputs.update(items if use.mode & tree.WRITE else ())

    def skips(self, path: str) -> bool:
        return bool(self._skipped) and not self._skipped.isdisjoint(path.split("/"))

    def time_of(self, path: str) -> int:
        """Return the modification time that the call was shown for an input."""
        *_, when, _, inode = self.items[path]
        return self.view.statuses.finer.get(inode, when)

    def has(self, path: str, status: stat_result) -> bool:
        old, new = self.items.get(path), item_of("", status)
        if old and path in self.shared:
            return (old[1:4], old[5]) == (new[1:4], new[5])
        return old is not None and old[1:] == new[1:]


def survey(start: Start) -> set[Item]:
    """Return something that changes when the task changes a file."""
    found = _walk(start).items()
    own = ((path, status) for path, status in found if path not in start.shared)
    return {item_of(path, status) for path, status in own if not S_ISDIR(status.st_mode)}


def take(
    start: Start, began_ns: int, stock: Stock, folder: str, parts: list[Part]
) -> tuple[Changes, Stock]:
    """Return the changes as they were at one moment. Their new extents are added to `parts`."""
    for _ in range(_TRIES):
        try:
            return _Snapshot(start, began_ns).store(stock, folder, parts)
        except (_Moved, FileNotFoundError) as error:
            remove_files(parts)
            parts.clear()
            path = str(error.filename if isinstance(error, OSError) else error)
    name = os.path.basename(path)
    raise Refusal(f"{name} was being written meanwhile; call it while the task's programs wait")


class _Snapshot:
    def __init__(self, start: Start, began_ns: int) -> None:
        self._start, self._began_ns, table = start, began_ns, start.view.table
        self._root, self._found = start.view.root, _walk(start)
        self._flags = {path: entry.flags for path, entry in table.entries()}
        self._opened = set(table.paths_with(OPENED))  # A write to a mapping may leave no sign.
        removed = {path for path, flags in self._flags.items() if flags & REMOVED}
        removed.update(table.paths_with(UNLINKED), table.paths_with(TAKEN_AWAY))
        gone = start.items.keys() - self._found.keys()
        is_explained = all(not removed.isdisjoint(with_parents(path)) for path in gone)
        if not (is_explained or table.state[0] & HAS_UNTRACED):
            raise Refusal  # A cleaner has been here; see `Canary`.
        self._removed = {path for path in removed | gone if not start.skips(path)}
        self._usual = self._found[""] if table.state[0] & HAS_OWNERS else None
        inputs = [path for path, item in start.items.items() if S_ISREG(item[1])]
        self._by_time = {start.time_of(path): path for path in inputs}
        self._by_inode = {start.items[path][5]: path for path in inputs if path in start.outputs}
        self._firsts: dict[int, str] = {}  # Names, by inode.

    def store(self, stock: Stock, folder: str, parts: list[Part]) -> tuple[Changes, Stock]:
        files = {path: self._describe(path) for path in filter(self._is_changed, self._found)}
        contents = [f for f in files.values() if S_ISREG(f.mode) and f.size and not f.same_as]
        new = [f for f in contents if self._item(f.path) not in stock.items]
        if 2 * sum(file.size for file in new) > shutil.disk_usage(folder).free:
            raise Refusal("the node's disk has no room for a copy of its files; give it more")
        if max(each.st_ctime for each in self._found.values()) > time.time() - _TICK_SECONDS:
            time.sleep(_TICK_SECONDS)
        kept, offset = Stock(), 0
        if small := [file for file in contents if file.size < LARGE_BYTES]:
            parts.append(spool_part(chain.from_iterable(map(self._read, small)), folder))
            kept.extents.add(parts[-1].checksum)
        for file in small:
            files[file.path] = file._replace(extent=parts[-1].checksum, offset=offset)
            offset += file.size
        large = [file for file in contents if file.size >= LARGE_BYTES]
        for file in (file for file in large if file.size < _QUICK_BYTES):
            files[file.path] = self._store_large(file, stock, kept, folder, parts)
        now = _walk(self._start)
        self._require_same(now.keys() | self._found.keys(), now.get)
        for file in (file for file in large if file.size >= _QUICK_BYTES):
            files[file.path] = self._store_large(file, stock, kept, folder, parts)
            self._require_same([file.path], lambda path: os.lstat(self._root + path))
        folders = {os.path.dirname(path).rstrip("/") for path in files} - files.keys()
        return (sorted(self._removed), list(map(tuple, files.values())), sorted(folders)), kept

    def _item(self, path: str) -> Item:
        return item_of(path, self._found[path])

    def _require_same(
        self, paths: Iterable[str], look: Callable[[str], stat_result | None]
    ) -> None:
        for path in paths:
            old, new = self._found.get(path), look(path)
            if not (old and new) or (item_of("", old) != item_of("", new) and self._is_own(path)):
                raise _Moved(path)

    def _is_own(self, path: str) -> bool:
        return path not in self._start.shared

    def _is_changed(self, path: str) -> bool:
        start, status = self._start, self._found[path]
        if not self._removed.isdisjoint(with_parents(path)):
            return True
        if not S_ISDIR(status.st_mode):
            return not start.has(path, status) or (path in self._opened and self._is_own(path))
        if self._flags.get(path, 0) & (WRITTEN | COPIED | DATED):
            return True
        if not start.declared.isdisjoint(with_parents(path)):
            return not start.has(path, status)
        # The view makes one for each of the disk's that holds a changed file.
        return not (path in start.view.mirror.folders or os.path.isdir(path))

    def _describe(self, path: str) -> File:
        status, private = self._found[path], self._root + path
        mode, when, is_file = status.st_mode, status.st_mtime_ns, S_ISREG(status.st_mode)
        first = self._firsts.setdefault(status.st_ino, path) if is_file else path
        was = self._by_inode.get(status.st_ino, "") if is_file else ""
        is_in_place = was == path and path not in self._removed
        if was and not is_in_place and self._start.items[was][3] != when:
            was = ""  # A new file may get a removed one's inode, but not its time.
        dated_as = self._by_time.get(when, "") if is_file else ""
        return File(
            path,
            mode,
            status.st_size,
            (status.st_atime_ns, when),
            bool(dated_as) or is_own_time(when, status.st_ctime_ns, self._began_ns),
            dated_as,
            first if first != path else "",
            was,
            self._usual and given_owner(private, status, self._usual),
            holes_of(private, status),
            os.readlink(private) if S_ISLNK(mode) else "",
        )

    def _store_large(
        self, file: File, stock: Stock, kept: Stock, folder: str, parts: list[Part]
    ) -> File:
        """Its status is only a hint that it is stored already."""
        item = self._item(file.path)
        known = checksum_all(self._read(file)) if item in stock.items else None
        if known is None or known not in stock.extents:
            known = (part := spool_part(self._read(file), folder)).checksum
            if known in stock.extents or known in kept.extents:
                remove_files([part])
            else:
                parts.append(part)
        kept.extents.add(known)
        kept.items.add(item)
        return file._replace(extent=known)

    def _read(self, file: File) -> Iterator[bytes]:
        """A stand-in's time of access says whether the task has read it, so that must stay."""
        descriptor, left = os.open(self._root + file.path, os.O_RDONLY | os.O_NOATIME), file.size
        try:
            while left:
                if not (chunk := os.read(descriptor, min(left, _CHUNK_BYTES))):
                    raise _Moved(file.path)
                left -= len(chunk)
                yield chunk
        finally:
            os.close(descriptor)


def _walk(start: Start) -> dict[str, stat_result]:
    """Parents come first. Pipes and sockets belong to processes that no later attempt has."""
    return {
        path: status
        for path, status in tree.walk(start.view.root)
        if any(test(status.st_mode) for test in (S_ISREG, S_ISDIR, S_ISLNK))
        if not start.skips(path)
    }


def have_folders(changes: Changes, start: Start) -> bool:
    """Whether this attempt has the folders that the files were put in."""
    root = start.view.root
    return all(os.path.isdir(root + path) or os.path.isdir(path) for path in changes[2])


def put_back(changes: Changes, start: Start, read: Callable[[int], Buffer]) -> None:
    """`read` gives an extent by its checksum."""
    view, root, files = start.view, start.view.root, [File(*row) for row in changes[1]]
    modes = {}  # Of folders, which must let us in until the end.
    for path in sorted({*changes[2], *(os.path.dirname(each).rstrip("/") for each in changes[0])}):
        if path in changes[2]:
            os.makedirs(root + path, S_IRWXU, exist_ok=True)
        with suppress(FileNotFoundError, NotADirectoryError):
            if S_ISDIR(mode := os.lstat(root + path).st_mode) and mode & S_IRWXU != S_IRWXU:
                modes[path] = mode
                os.chmod(root + path, mode | S_IRWXU)
    # An input that the task has changed or renamed stays the same file, for its other names' sake.
    asides = {file.was: f"{root}-aside-{at}" for at, file in enumerate(files) if file.was}
    for path, aside in asides.items():
        tree.remove(aside)
        os.link(root + path, aside)
    for path in chain(changes[0], (file.path for file in files if not S_ISDIR(file.mode))):
        modes.pop(path, None)
        if os.path.realpath(folder := os.path.dirname(root + path)) == folder:
            tree.remove(root + path)
    extent: tuple[int, Buffer] = 0, b""
    for file in sorted(
        files, key=lambda file: (S_ISREG(file.mode), bool(file.same_as), file.extent)
    ):
        private = root + file.path
        if S_ISDIR(file.mode):
            if os.path.islink(private) or not os.path.isdir(private):
                tree.remove(private)
                os.mkdir(private)
            os.chmod(private, S_IRWXU)
            modes[file.path] = file.mode
        elif S_ISLNK(file.mode):
            os.symlink(file.target, private)
        elif file.same_as:
            os.link(root + file.same_as, private)
        else:
            if file.was:
                os.chmod(asides[file.was], 0o600)
                os.link(asides[file.was], private)
            if file.size and extent[0] != file.extent:
                extent = file.extent, read(file.extent)
            _write(private, file, memoryview(extent[1])[file.offset :])
    for aside in asides.values():
        os.unlink(aside)
    for file in (file for file in files if file.owner):
        tree.set_owner(root + file.path, file.owner or (-1, -1))
    _date([file for file in files if not (S_ISLNK(file.mode) or file.same_as)], start)
    for path in sorted(filter(lambda path: os.path.isdir(root + path), modes), reverse=True):
        os.chmod(root + path, S_IMODE(modes[path]))
    view.mirror.has_modes |= not view.mirror.folders.isdisjoint(modes)
    view.return_to_directory()


def _write(private: str, file: File, content: memoryview) -> None:
    with open(private, "wb") as stream:
        for begin, end in data_spans(file.holes, file.size):
            stream.seek(begin)
            stream.write(content[begin:end])
        stream.truncate(file.size)
    os.chmod(private, S_IMODE(file.mode))


def _date(files: list[File], start: Start) -> None:
    """Files are written in this attempt, in their old order, unless the task gave them a time."""
    root, written = start.view.root, [f for f in files if S_ISREG(f.mode) and not f.is_dated]
    now = max((os.lstat(root + file.path).st_mtime_ns for file in written), default=0)
    ranks = {when: rank for rank, when in enumerate(sorted({file.times[1] for file in written}))}
    for file in files:
        accessed, when = file.times
        if file.dated_as in start.items:
            when = start.time_of(file.dated_as)
        elif S_ISDIR(file.mode) and not file.is_dated:
            continue
        elif not file.is_dated:
            when = now + ranks[when] * STEP_NS
        os.utime(root + file.path, ns=(accessed, when))
        start.view.canary.saw(when, root + file.path)
    time.sleep(_TICK_SECONDS + len(ranks) * STEP_NS / 10**9)  # What comes next is to be later.
