"""What is at a path (a file, a directory, a link or nothing) as deterministic bytes.

The bytes are the contents of every file and link, then an index of (relative path, mode, size) with
parents before children, then a footer. Times and owners are left out, so equal trees give equal
bytes on every machine. The index comes last so that a lone file's bytes start with the file itself.
A task's output may have `Stamps` before its index.
"""

import itertools
import marshal
import mmap
import os
import struct
from collections.abc import Callable, Container, Iterator, Sequence
from functools import cached_property
from os import lstat, stat_result  # By name: the script's process wraps `os.lstat`.
from stat import S_IMODE, S_ISDIR, S_ISLNK, S_ISREG
from typing import Any, NamedTuple

#: How a task uses a path. A mode is a sum of these.
READ, WRITE, DIRECTORY = 1, 2, 4
#: Added to a mode by the script: an earlier task wrote the path; the path's folder is missing.
REPLACES, NO_FOLDER = 8, 16
#: Added for a task that asks when its files were changed.
DATED = 64
#: Added for a write to a file that has other names, or to a folder that holds one.
LINKED = 128
#: Above this many bits, a mode has the permissions of the file that it overwrites, if unusual.
PERMISSIONS_SHIFT = 8
#: The type of a path argument.
STR, PATH, BYTES, PURE_PATH = range(4)

#: In a worker, its own folder, which the node removes however the worker ends.
worker_folder: str | None = None

_FORMAT = 1
_FOOTER = struct.Struct("<I?B")  # Length of the index, `appended`, format.
_MAP_FROM_BYTES = 2**20

Buffer = bytes | memoryview
#: For each item: relative path, mode, size, modification time, change time, inode.
Signature = list[tuple[str, int, int, int, int, int]]


class Stamp(NamedTuple):
    """What tasks have done to one file of a tree."""

    rank: int  #: In the order in which they wrote its files. 0 if it is the script's.
    time_ns: int | None = None  #: A modification time that one of them set.
    is_fresh: bool = True  #: Whether the last of them wrote it.
    is_replaced: bool = False  #: Whether that one put another file in its place, if `LINKED`.


FRESH = Stamp(1)
Stamps = dict[str, Stamp]  #: By name, for the files that are not just `FRESH`.


def walk(path: str, skip: Container[str] = ()) -> list[tuple[str, stat_result]]:
    """List what is at and under `path`, but for `skip`. Names are "" or start with a slash."""
    try:
        found = [("", lstat(path))]
    except (FileNotFoundError, NotADirectoryError):
        return []
    for name, status in found:  # The list grows as it is read.
        if S_ISDIR(status.st_mode):
            for child in sorted(os.listdir(path + name)):
                if (full := f"{path}{name}/{child}") not in skip:
                    found.append((f"{name}/{child}", lstat(full)))
    return found


def signature(path: str, skip: Container[str] = ()) -> Signature:
    """Return something that changes when the tree does, without reading any file."""
    return [
        (name, s.st_mode, 0, 0, 0, 0)
        if S_ISDIR(s.st_mode)
        else (name, s.st_mode, s.st_size, s.st_mtime_ns, s.st_ctime_ns, s.st_ino)
        for name, s in walk(path, skip)
    ]


def remove(path: str) -> None:
    """Remove whatever is at `path`, read-only folders included."""
    try:
        os.unlink(path)
    except (FileNotFoundError, NotADirectoryError):
        pass
    except IsADirectoryError:
        if not os.access(path, os.R_OK | os.W_OK | os.X_OK):
            os.chmod(path, 0o700)
        for child in os.listdir(path):
            remove(f"{path}/{child}")
        os.rmdir(path)


def move(source: str, target: str) -> None:
    """Rename, also a read-only folder, which the system will not give a new parent."""
    try:
        os.rename(source, target)
    except PermissionError:
        mode = lstat(source).st_mode
        if not S_ISDIR(mode):
            raise
        os.chmod(source, 0o700)
        try:
            os.rename(source, target)
            source = target
        finally:
            os.chmod(source, S_IMODE(mode))


class Packed(Sequence[Buffer]):
    """The bytes of what is at a path, in pieces: one for each of `items`, and the end.

    Large files are mapped when asked for, one at a time, because each mapping holds a descriptor.
    """

    def __init__(self, path: str, skip: Container[str] = (), *, appended: bool = False) -> None:
        self.stamps: Stamps = {}
        self.appended = appended  #: A task wrote this as if it were adding to an older file.
        self.items: list[tuple[str, int, int]] = []
        self._pieces: list[bytes | str] = []
        self._mapped = "", memoryview(b"")
        for name, status in walk(path, skip):
            piece = _content(path + name, status)
            size = status.st_size if isinstance(piece, str) else len(piece)
            self.items.append((name, status.st_mode, size))
            self._pieces.append(piece)
        index = marshal.dumps(self.items, 2)  # Later versions depend on reference counts.
        self._pieces.append(index + _FOOTER.pack(len(index), appended, _FORMAT))

    def stamp(self, stamps: Stamps) -> "Packed":
        if stamps:
            plain = {name: tuple(stamp) for name, stamp in stamps.items()}
            self.stamps, self._pieces[-1] = stamps, marshal.dumps(plain, 2) + self[-1]
        return self

    def complete_in_place(self) -> bool:
        """Turn a lone large file into its packed bytes, with no copy. Return whether it was one."""
        path, end = self._pieces[0], self._pieces[-1]
        if not isinstance(path, str) or isinstance(end, str) or lstat(path).st_nlink > 1:
            return False
        os.chmod(path, 0o600)
        with open(path, "ab") as file:
            file.write(end)
        return True

    def __len__(self) -> int:
        return len(self._pieces)

    def __iter__(self) -> Iterator[Buffer]:
        return map(self.__getitem__, range(len(self._pieces)))

    def __getitem__(self, position: Any) -> Any:
        piece = self._pieces[position]
        if not isinstance(piece, str):
            return piece
        if self._mapped[0] != piece:
            with open(piece, "rb", buffering=0) as file:
                size = self.items[position][2]
                mapping = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ)
            self._mapped = piece, memoryview(mapping)
        return self._mapped[1]


def _content(path: str, status: stat_result) -> bytes | str:
    """Return an item's bytes, or the path of a file that is better mapped."""
    if S_ISREG(status.st_mode):
        if status.st_size >= _MAP_FROM_BYTES:
            return path
        descriptor = os.open(path, os.O_RDONLY)
        try:
            data = os.read(descriptor, status.st_size + 1)
            while len(data) != status.st_size and (more := os.read(descriptor, _MAP_FROM_BYTES)):
                data += more
            return data
        finally:
            os.close(descriptor)
    if S_ISLNK(status.st_mode):
        return os.readlink(os.fsencode(path))
    if S_ISDIR(status.st_mode):
        return b""
    raise ValueError(f"{path} is a pipe, socket or device, which cannot travel to or from a task")


class _Index:
    """A tree's items. Many tasks may each want one file of it, and none should go through all."""

    def __init__(self, items: list[tuple[str, int, int]], encoded: bytes = b"") -> None:
        self.items, self.encoded = items, encoded

    @cached_property
    def starts(self) -> list[int]:
        return [0, *itertools.accumulate(size for _, _, size in self.items)]

    @cached_property
    def positions(self) -> dict[str, int]:
        return {name: position for position, (name, _, _) in enumerate(self.items)}

    @cached_property
    def _children(self) -> dict[str, list[int]]:
        children: dict[str, list[int]] = {}
        for position, (name, _, _) in enumerate(self.items):
            if name:
                children.setdefault(name.rpartition("/")[0], []).append(position)
        return children

    def within(self, part: str) -> Sequence[int]:
        """Return the positions of `part` and all under it, with parents before children."""
        if not part:
            return range(len(self.items))
        found = [self.positions[part]] if part in self.positions else []
        for position in found:  # The list grows as it is read.
            found += self._children.get(self.items[position][0], ())
        return found


class Tree:
    """Packed bytes, ready to be put at a path."""

    _latest = _Index([])  # Of a folder.

    def __init__(self, data: Buffer | Packed) -> None:
        self._data = data if isinstance(data, Packed) else memoryview(data)
        if isinstance(data, Packed):
            self._index, self.appended = _Index(data.items), data.appended
        else:
            length, self.appended, version = _FOOTER.unpack(data[-_FOOTER.size :])
            if version != _FORMAT:
                raise ValueError(f"a stored file has format {version}; this Tessel reads {_FORMAT}")
            encoded, index = bytes(data[-_FOOTER.size - length : -_FOOTER.size]), Tree._latest
            self._index = (
                index if encoded == index.encoded else _Index(marshal.loads(encoded), encoded)
            )
            if len(self._index.items) > 1:
                Tree._latest = self._index
        self.items = self._index.items

    @cached_property
    def stamps(self) -> Stamps:
        if isinstance(self._data, Packed):
            return self._data.stamps
        encoded = self._data[self._index.starts[-1] : self._index_start()]
        return (
            {name: Stamp(*row) for name, row in marshal.loads(encoded).items()} if encoded else {}
        )

    def unstamped(self) -> list[Buffer]:
        """Return the bytes that packing the extracted tree would give."""
        data: Any = self._data
        return [data[: self._index.starts[-1]], data[self._index_start() :]]

    def _index_start(self) -> int:
        return len(self._data) - _FOOTER.size - len(self._index.encoded)

    def extract(
        self,
        path: str,
        part: str = "",
        *,
        time_ns: int | None = None,
        relink: Callable[[str, str], str] | None = None,
    ) -> None:
        """Create the tree, or only its `part` (such as "/a/b"), at `path`, where nothing may be.

        Files get the modification time `time_ns`. `relink(link, target)` gives a link's target.
        """
        folders = []
        for position in self._index.within(part):
            name, mode, _ = self.items[position]
            place, content = path + name[len(part) :], self._content(position)
            if S_ISREG(mode):
                _write(place, content, S_IMODE(mode), time_ns)
            elif S_ISDIR(mode):
                os.mkdir(place, 0o700)
                folders.append((place, S_IMODE(mode)))
            else:
                target = os.fsdecode(bytes(content))
                os.symlink(relink(place, target) if relink else target, place)
        for place, mode in reversed(folders):
            os.chmod(place, mode)

    def hides_behind_link(self, part: str) -> bool:
        """Whether the way to `part` leads through a link."""
        while part:
            part = part.rpartition("/")[0]
            position = self._index.positions.get(part)
            if position is not None and S_ISLNK(self.items[position][1]):
                return True
        return False

    def _content(self, position: int) -> Buffer:
        if isinstance(self._data, Packed):
            return self._data[position]  # type: ignore[no-any-return]
        starts = self._index.starts
        return self._data[starts[position] : starts[position + 1]]


def _write(path: str, content: Buffer, permissions: int, time_ns: int | None) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        while content:
            content = memoryview(content)[os.write(descriptor, content) :]
        os.fchmod(descriptor, permissions)
        if time_ns is not None:
            os.utime(descriptor, ns=(time_ns, time_ns))
    finally:
        os.close(descriptor)
