"""Files that the script appends to: where the job found their ends, and what lies beyond."""

import fcntl
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from os import lstat  # By name, because the one in `os` gets wrapped.
from pathlib import Path
from stat import S_ISREG
from typing import NamedTuple

import xxhash

from tessel.script.files.stashes import exists, sync_tree

ABSENT = -1
_CHECKED_BYTES, _BLOCK_BYTES = 64 * 1024, 2**20


def size_of(path: str) -> int | None:
    """Return None for anything that is not a plain file, or that cannot be read."""
    if not exists(path):
        return ABSENT
    status = lstat(path)
    return status.st_size if S_ISREG(status.st_mode) and os.access(path, os.R_OK) else None


class End(NamedTuple):
    """Where a file ended before the job first appended to it."""

    size: int
    checksum: int  #: Of the bytes just before that.

    @classmethod
    def of(cls, path: str, size: int) -> "End":
        if size <= 0:
            return cls(size, 0)
        with open(path, "rb") as file:
            start = file.seek(max(0, size - _CHECKED_BYTES))
            return cls(size, xxhash.xxh3_64_intdigest(file.read(size - start)))

    def is_passed(self, path: str) -> bool:
        """Whether the path holds what it did, and more."""
        return size_of(path) != self.size and self.is_start_of(path)

    def is_start_of(self, path: str) -> bool:
        """Whether the path holds what it did, and perhaps more."""
        size = size_of(path)
        return size is not None and size >= self.size and End.of(path, self.size) == self

    def has_additions(self, path: str) -> bool:
        return size_of(path) not in (ABSENT, 0, self.size)


class Tail(NamedTuple):
    """What earlier runs appended to a file, which this run has cut off."""

    item: str  #: A copy of the whole file.
    is_repeated: bool  #: This run has made one of their appends again.

    def give_back(self, path: str, end: End, save: Callable[[str, str], None], last: bool) -> None:
        """If the run has appended all it will (`last`), its additions replace the earlier ones."""
        item = self.item
        if not exists(item):
            return
        if not _starts_with(path, item):
            is_replaced = last and self.is_repeated and end.has_additions(path)
            is_replaced |= self.is_repeated and not exists(path)  # The run has moved or removed it.
            if _starts_with(item, path) and not is_replaced:
                _insert(item, path, max(0, size_of(path) or 0))
            elif not self.is_repeated and end.is_passed(path):
                _insert(item, path, max(0, end.size))
            else:
                save(item, path)
                return
        os.unlink(item)


class Span(NamedTuple):
    """A part of a file that only this job has added."""

    start: int
    end: End

    def is_in(self, path: str) -> bool:
        return (size_of(path) or 0) >= self.end.size and End.of(path, self.end.size) == self.end


def drop_repeat(
    path: str, end: End, found: int, spans: list[Span], marked: int, *, is_cut_short: bool = False
) -> bool:
    """A run found this many bytes in a file. Drop its additions, as far as they repeat the last's.

    Those are the `spans`, if others have added to it too. The first line of a new file may be a
    header, which only one of the runs wrote. A script that skips finished work repeats only what
    came after its last marker, when the file had `marked` bytes.
    """
    if not end.is_passed(path) or (size_of(path) or 0) <= found:
        return False
    with open(path, "rb+") as file:
        parts = [(span.start, span.end.size) for span in spans] or [(max(0, end.size), found)]
        earlier = b"".join(file.read(stop - file.seek(start)) for start, stop in parts)
        file.seek(found)
        later = file.read()
        unmarked = earlier[marked - found :] if 0 < marked < found and not spans else b""
        unmarked *= earlier.count(unmarked) == 1  # If rows are all alike, the next may be new.
        headless = earlier.partition(b"\n")[2] * (end.size <= 0)
        for rows in filter(None, (earlier, headless, unmarked)):
            if later.startswith(rows) or (is_cut_short and rows.startswith(later)):
                file.seek(found)
                file.write(later[len(rows) :])
                file.truncate()
                return True
    return False


def move_past_rerun(path: str, spans: list[Span], found: int) -> None:
    """If another run of the script has added all its rows after a stopped job's, put them first.

    So that run's rows are not in the middle of the job's. A header stays at the top.
    """
    if not spans or not (first := spans[0]).is_in(path):
        return
    end = spans[1].start if spans[1:] else found
    with open(path, "rb+") as file:
        own = file.read(first.end.size - file.seek(first.start))
        others = file.read(max(0, end - first.end.size))
        for rows in filter(None, (own, own.partition(b"\n")[2] * (first.start == 0))):
            if others.startswith(rows):
                file.seek(first.end.size)
                file.write(others[len(rows) :] + rows)
                return


class Appenders:
    """The unfinished jobs in one TESSEL_HOME that append to or update a path. Each has an entry."""

    def __init__(self, path: str, journal: str) -> None:
        home, name = Path(journal).parent, xxhash.xxh3_64_hexdigest(os.fsencode(path))
        self._own, self._journal = home.parent / f"{name}.appenders" / home.name, journal

    def join(self) -> None:
        """Note, for each job concerned, that its additions may be mixed with another's."""
        own = self._own
        with suppress(FileNotFoundError):  # Another job has just removed the folder, or its entry.
            own.parent.mkdir(exist_ok=True)
            own.write_bytes(os.fsencode(self._journal))
            if any(_is_running(other.read_bytes()) for other in self.tell_others()):
                own.with_suffix(".mixed").touch()

    def tell_others(self) -> set[Path]:
        """This job changes the path. Return the other jobs' entries."""
        with suppress(FileNotFoundError):
            others = {each for each in self._own.parent.iterdir() if not each.suffix} - {self._own}
            for other in others:
                other.with_suffix(".mixed").touch()
            return others
        return set()

    def are_mixed(self) -> bool:
        return self._own.with_suffix(".mixed").exists()

    def leave(self) -> None:
        for entry in self._own, self._own.with_suffix(".mixed"):
            entry.unlink(missing_ok=True)
        with suppress(OSError):
            self._own.parent.rmdir()


def _is_running(journal: bytes) -> bool:
    with suppress(FileNotFoundError), open(journal, "rb+") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def _starts_with(path: str, start: str) -> bool:
    sizes = size_of(path), size_of(start)
    if sizes[0] is None or sizes[1] is None or sizes[0] < sizes[1]:
        return False
    if sizes[1] == ABSENT:
        return True
    with open(path, "rb") as whole, open(start, "rb") as part:
        blocks = iter(lambda: part.read(_BLOCK_BYTES), b"")
        return all(whole.read(len(block)) == block for block in blocks)


def _insert(item: str, path: str, at: int) -> None:
    """Put what `item` has from `at` on into the file, before what that has there."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(item, "rb") as earlier, open(path, "ab+") as file:
        earlier.seek(file.seek(at))
        later = file.read()
        file.truncate(at)
        shutil.copyfileobj(earlier, file)
        file.write(later)
    if not later:
        shutil.copystat(item, path)
    sync_tree(path)
