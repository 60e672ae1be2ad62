"""A queue of tasks' output that is not yet due, of which only the two ends are in memory."""

import marshal
import os
import tempfile
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from typing import BinaryIO

from tessel.paths import hooks

Printed = tuple[int, int, bytes]  #: A task's ticket, its site and its output.

_PAGE_BYTES = 16 * 2**20
_ENTRY_BYTES = 160


class Overflow:
    """Behind a failure that the script has yet to meet, there is no end to what may wait."""

    def __init__(self) -> None:
        self._front: deque[Printed] = deque()  # Empty only if the whole queue is.
        self._pages: deque[tuple[int, int]] = deque()  # Where each starts in the file, and ends.
        self._back: list[Printed] = []
        self._back_bytes = 0
        self._file: BinaryIO | None = None

    def extend(self, entries: Iterable[Printed]) -> None:
        if not self._front:
            self._front += entries
            return
        for entry in entries:
            self._back.append(entry)
            self._back_bytes += len(entry[2]) + _ENTRY_BYTES
        if self._back_bytes >= _PAGE_BYTES:
            self._back_bytes = 0
            # With no room, or with an entry of 2 GiB, it stays in memory.
            with suppress(OSError, ValueError), hooks.unwatched:
                self._write_page()

    def first_ticket(self, most: int) -> int | None:
        """Return the first entry's ticket, unless that is over `most`."""
        return self._front[0][0] if self._front and self._front[0][0] <= most else None

    def pop(self) -> Printed:
        entry = self._front.popleft()
        if not self._front and self._pages:
            self._front += self._read_page()
        elif not self._front:
            self._front, self._back, self._back_bytes = deque(self._back), [], 0
        return entry

    def _write_page(self) -> None:
        self._file = self._file or tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        start, page = self._pages[-1][1] if self._pages else 0, marshal.dumps(self._back)
        if os.pwrite(self._file.fileno(), page, start) == len(page):
            self._pages.append((start, start + len(page)))
            self._back = []

    def _read_page(self) -> list[Printed]:
        assert self._file is not None
        start, end = self._pages.popleft()
        page: list[Printed] = marshal.loads(os.pread(self._file.fileno(), end - start, start))
        if not self._pages:
            self._file.close()
            self._file = None
        return page
