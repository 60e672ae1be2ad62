"""Where extents go in a pack.

A pack is a sparse log, and one more file for each large extent. A log's space is given back page
by page, so an extent either has whole pages to itself or lies within one page that it shares.
"""

from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES, Part

PAGE_BYTES = 4096
ALIGNMENT = 64
#: Versions up to this size may share an extent of at most that; see `node.sharing`.
SHARED_BYTES, SHARED_EXTENT_BYTES = 16 * 1024, 128 * 1024


def _round_up(size: int, step: int) -> int:
    return -(-size // step) * step


def pages(extent: Extent) -> range:
    """Return the pages of the log that a small extent touches."""
    return range(extent.offset // PAGE_BYTES, -(-(extent.offset + extent.size) // PAGE_BYTES))


class Allocator:
    """Names the extents of one pack."""

    def __init__(self, pack: int) -> None:
        self.pack = pack
        self._end = 0

    def place(self, part: Part) -> Extent:
        offset = self._end
        # A large extent takes a few bytes of the log too: its offset is its name.
        length = ALIGNMENT if part.size >= LARGE_BYTES else _round_up(part.size or 1, ALIGNMENT)
        if length >= PAGE_BYTES:
            length = _round_up(length, PAGE_BYTES)
        if offset % PAGE_BYTES + length > PAGE_BYTES:
            offset = _round_up(offset, PAGE_BYTES)
        self._end = offset + length
        return Extent(self.pack, offset, part.size, part.checksum)
