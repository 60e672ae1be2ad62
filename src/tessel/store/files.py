"""A folder of packs as anyone may read it: `PACK.log`, and `PACK.OFFSET` for each large extent.

Files describe nothing themselves. Whoever asks for an extent knows its place, size and checksum.
"""

import errno
import os
from contextlib import suppress
from pathlib import Path

from tessel.protocol.carrying import Stretch
from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES
from tessel.store.bare import BARE_FROM_BYTES, END_BYTES, read_end

#: These errors say nothing about a file, and pass once others are closed.
OUT_OF_DESCRIPTORS = errno.EMFILE, errno.ENFILE


class PackFiles:
    """Changes nothing, so the folder may be another process's, and may go at any time."""

    def __init__(self, folder: Path) -> None:
        self._folder = str(folder)

    def locate(self, extent: Extent) -> tuple[str, int]:
        """Return the extent's file and its offset in it."""
        if extent.size >= LARGE_BYTES:
            return f"{self._folder}/{extent.pack}.{extent.offset}", 0
        return self.log(extent.pack), extent.offset

    def read(self, extent: Extent, position: int, size: int) -> bytes:
        """Return up to `size` bytes of the extent, or fewer if its file is missing or damaged."""
        try:
            return self.read_or_raise(extent, position, size)
        except OSError as error:
            if error.errno in OUT_OF_DESCRIPTORS:
                raise
            return b""

    def read_or_raise(self, extent: Extent, position: int, size: int) -> bytes:
        path, offset = self.locate(extent)
        with open(path, "rb", buffering=0) as file:
            size, end = min(size, extent.size - position), extent.size - END_BYTES
            data = os.pread(file.fileno(), size, offset + position)
            if extent.size < BARE_FROM_BYTES or position + size <= end:
                return data
            last = read_end(file.fileno(), extent.size)[: position + size - end]
            return data[: max(0, end - position)] + last[max(0, position - end) :]

    def stretch(self, extent: Extent, position: int, size: int) -> Stretch:
        """Say what to send of a large extent. Its file may lose its last bytes at any time."""
        end, tail = max(position, extent.size - END_BYTES), b""
        if extent.size >= BARE_FROM_BYTES and position + size > end:
            with suppress(OSError):
                tail = self.read(extent, end, position + size - end)
        return Stretch(os.fsencode(self.locate(extent)[0]), position, size - len(tail), tail)

    def log(self, pack: int) -> str:
        return f"{self._folder}/{pack}.log"
