"""What a program finds on a standard input that it shares with the script."""

import os
import select
import stat
from typing import NamedTuple

from tessel.trees.census import Queue
from tessel.undo import files
from tessel.undo.programs.streams import is_null

EMPTY, TYPED, UNKNOWN = "empty", "typed", "unknown"
_ACCESS = 0x1
_MOST_BYTES = 2**28


class Taken(NamedTuple):
    """What a program read."""

    content: str  #: As `describe` has it. Empty if it read nothing.
    length: int = 0  #: How far it moved a file's offset.

    def is_in(self, descriptor: int) -> bool:
        """A batch job's programs have an empty input, and mostly want none from a keyboard."""
        now = self.content and describe(descriptor)
        return now == self.content or (self.content, now) == (EMPTY, TYPED)


def describe(descriptor: int) -> str:
    """Return a digest of what is left to read, or a word for it."""
    status = os.fstat(descriptor)
    if stat.S_ISREG(status.st_mode):
        at, end = os.lseek(descriptor, 0, os.SEEK_CUR), status.st_size
        if end - at > _MOST_BYTES:
            return UNKNOWN
        return files.digest(f"/proc/self/fd/{descriptor}", at, end) if at < end else EMPTY
    waits = select.poll()
    waits.register(descriptor, select.POLLIN)
    if is_null(status) or [events for _, events in waits.poll(0)] == [select.POLLHUP]:
        return EMPTY
    return TYPED if os.isatty(descriptor) else UNKNOWN


class Reads:
    """Counts the times that the script's standard input is found to have been read."""

    def __init__(self) -> None:
        self._queue, self._count = Queue(), 0

    def count(self) -> int:
        """It rises each time, if the input cannot be watched."""
        is_watched = self._queue.watch("/proc/self/fd/0", _ACCESS) >= 0
        self._count += len(list(self._queue.events())) + (not is_watched)
        return self._count


class Input:
    """One program's."""

    def __init__(self, descriptor: int, reads: Reads) -> None:
        self._content, self._is_inherited = describe(descriptor), descriptor == 0
        self._reads, self._count = reads, reads.count()
        self._file = None
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            self._file = open(os.dup(descriptor), "rb", buffering=0)  # noqa: SIM115
            self._at = self._file.tell()

    def finish(self) -> Taken | None:
        """The program has ended. Return None if what it has read is not known."""
        length = 0
        if self._file:
            with self._file:
                length = self._file.tell() - self._at
        is_unread = self._is_inherited and not length and self._reads.count() == self._count
        # To meet the end of an input is no read that can be seen.
        if is_unread and self._content != EMPTY and describe(0) != EMPTY:
            return Taken("")
        return None if self._content in (TYPED, UNKNOWN) else Taken(self._content, length)
