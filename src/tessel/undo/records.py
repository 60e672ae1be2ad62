"""Reading a run's log, which the observer writes. `intercept/observer.h` defines its format.

A log is a head of 64-bit numbers, which all processes of a run share, and then records. Each has
its size at both ends, so one that a loss of power tore is known, and ends the log.
"""

import mmap
import os
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from enum import IntEnum, StrEnum
from typing import NamedTuple

from tessel.intercept.layout import HEAD_BYTES, RECORD, RECORD_END, UNKEPT_AT, new_head
from tessel.intercept.layout import Head as Head

#: In the head: the script has changed files while earlier tasks' files were not on disk.
IS_AHEAD = 32
_NUMBER = struct.Struct("=q")


class Kind(StrEnum):
    NEW = "n"  #: The name was free.
    INSIDE = "i"  #: The first new name in an old folder follows.
    OLD = "o"  #: An old file lost the name. It is now `other`.
    FOLDER = "d"  #: An old folder was removed.
    MOVED = "m"  #: It was renamed to `other`. `a` says that it is new.
    SIZE = "s"  #: An old file had `a` bytes and the time `b`. Its blocks are in `other`.
    BLOCK = "b"  #: `b` bytes at `a` are in `other`, at the same place.
    META = "p"  #: It had the mode `a`, the time `b`, the owner `c` and the attributes `other`.
    ROWS = "r"  #: The run appends to it. Its last row ends at `a`, or -1 if that is not known.
    THEIRS = "t"  #: A stranger appended the bytes from `a` to `b`.
    FOREIGN = "f"  #: A stranger changed it, or removed it if `c`. `a` says that it is new.
    GONE = "g"  #: A new file lost the name.
    LOOK = "l"  #: It was seen in the way `a`, with the size `b` and the time `c`.
    PRESENT = "e"  #: It is old, and was only asked about. It had the time `c`, if not 0.
    OWN_LISTING = "D"  #: It is a new folder, and was listed.
    NOT_UNDONE = "U"  #: It is untracked, and may have been changed.
    DECLARED = "P"  #: A call declared it at the time `b`. `a` says that the call updates it.
    CONNECT = "c"  #: The program `other` connected to this address. `a`: it is not the script.
    PROGRAM = "x"  #: This program was started.
    LIBRARY = "L"  #: This library was loaded.
    UNSEEN = "u"  #: This program ran unobserved.
    LINK = "h"  #: A hard link was made, to `other`.
    STORE = "S"  #: This folder holds before-images, on another file system.


class Look(IntEnum):
    MISSED = ord("a")
    READ = ord("r")
    LISTED = ord("l")
    UPDATED = ord("w")  #: Opened to add to, or to change.


BEGUN, DONE, FAILED = "?", "+", "-"  # What is known of the call that a record is about.
#: Changes of what was there when the run began, and then all changes.
DESTRUCTIVE = frozenset((Kind.OLD, Kind.FOLDER, Kind.MOVED, Kind.SIZE))
CHANGES = DESTRUCTIVE | {Kind.NEW, Kind.META}


class Record(NamedTuple):
    kind: str
    path: str
    inode: int = 0
    a: int = 0
    b: int = 0
    c: int = 0
    other: str = ""
    state: str = DONE
    mark: int = 0


def changed_paths(records: Iterable[Record]) -> set[str]:
    """Return them. A file that is written through a new link changes under its old name too."""
    paths, sources = set(), dict[str, str]()
    for each in records:
        if each.kind == Kind.LINK and each.other:
            sources[each.path] = sources.get(each.other, each.other)
        elif each.kind in CHANGES:
            paths.add(each.path)
        if each.kind == Kind.MOVED:
            paths.add(each.other)
        elif each.kind in (Kind.SIZE, Kind.META) and each.path in sources:
            paths.add(sources[each.path])
    return paths


class Log:
    def __init__(self, file: str) -> None:
        self.file = file

    def __getitem__(self, field: int) -> int:
        return int.from_bytes(self._read(field * _NUMBER.size, _NUMBER.size), "little", signed=True)

    def __setitem__(self, field: int, value: int) -> None:
        self._write(field * _NUMBER.size, _NUMBER.pack(value))

    def culprit(self) -> str:
        return os.fsdecode(self._read(UNKEPT_AT, HEAD_BYTES - UNKEPT_AT).partition(b"\0")[0])

    def scan(self, start: int = 0) -> Iterator[tuple[Record, int]]:
        """Yield each whole record, and where it ends."""
        data, at = self._read(HEAD_BYTES + start, max(self[Head.LENGTH] - start, 0)), 0
        while at + RECORD.size < len(data):
            size, kind, state, path_bytes, mark, inode, a, b, c = RECORD.unpack_from(data, at)
            texts, end = at + RECORD.size, at + size
            if not texts < end <= len(data) or RECORD_END.unpack_from(data, end - 4)[0] != size:
                return
            path = os.fsdecode(data[texts : texts + path_bytes])
            other = os.fsdecode(data[texts + path_bytes : end - 4].partition(b"\0")[0])
            at = end
            yield Record(chr(*kind), path, inode, a, b, c, other, chr(*state), mark), start + at

    def records(self) -> list[Record]:
        """Return them, without those whose calls failed."""
        return [record for record, _ in self.scan() if record.state != FAILED]

    def whole_bytes(self) -> int:
        return max((end for _, end in self.scan()), default=0)

    def append(self, records: Iterable[Record]) -> None:
        """Add to a log that no process is writing, durably."""
        start, data = self.whole_bytes(), b"".join(map(_encode, records))
        self._write(HEAD_BYTES + start, data)
        self[Head.LENGTH] = start + len(data)
        self.sync()

    def drop(self, end: int) -> None:
        """Free the room of the records before `end`, where the file system can."""
        start = max(HEAD_BYTES, mmap.PAGESIZE)
        with (
            suppress(OSError),
            open(self.file, "r+b") as file,
            mmap.mmap(file.fileno(), HEAD_BYTES + end) as pages,
        ):
            pages.madvise(mmap.MADV_REMOVE, start, len(pages) // start * start - start)

    def create(self) -> None:
        with open(self.file, "xb") as file:
            file.write(new_head())

    def sync(self) -> None:
        with open(self.file, "rb") as file:
            os.fdatasync(file)

    def _read(self, at: int, size: int) -> bytes:
        if size:
            with suppress(FileNotFoundError), open(self.file, "rb") as file:
                file.seek(at)
                return file.read(size)
        return b""

    def _write(self, at: int, data: bytes) -> None:
        with open(self.file, "r+b") as file:
            file.seek(at)
            file.write(data)


def _encode(record: Record) -> bytes:
    path, other = os.fsencode(record.path), os.fsencode(record.other)
    size = (RECORD.size + len(path) + len(other) + 1 + RECORD_END.size + 7) // 8 * 8
    numbers = record.mark, record.inode, record.a, record.b, record.c
    fixed = RECORD.pack(size, record.kind.encode(), record.state.encode(), len(path), *numbers)
    return (fixed + path + other).ljust(size - RECORD_END.size, b"\0") + RECORD_END.pack(size)
