"""The stored form of a log of updates that has large operands.

They lie beside its steps as aligned blocks, and are read only when they are used. Each stretch of a
block has a checksum of its own, so a replay that needs a part of a block reads no more than that.
"""

import marshal
import struct
from array import array
from collections.abc import Callable

from xxhash import xxh3_64_intdigest as checksum

FORM = b"\x05"
HEAD_BYTES = 512  #: Enough for any array's dtype and shape.
_PREFIX = struct.Struct("<cQQ")  # The form, and the size and checksum of the index.
_STRETCH_BYTES, _ALIGNMENT = 32 * 1024, 64

Block = bytes | memoryview
Source = Callable[[int, int], Block]  #: Given a start and a size.


class Sheaf:
    """A log that has just been made."""

    def __init__(self, steps: bytes, blocks: list[bytes]) -> None:
        self.steps, self._blocks = steps, blocks
        self.heads = [block[:HEAD_BYTES] for block in blocks]
        self.sizes = list(map(len, blocks))

    def read(self, number: int, start: int = 0, stop: int | None = None) -> memoryview:
        return memoryview(self._blocks[number])[start:stop]

    def pieces(self) -> list[bytes | bytearray | memoryview]:
        sums = [_sums(memoryview(block)) for block in self._blocks]
        # Later versions of marshal's format depend on reference counts.
        index = marshal.dumps((self.steps, self.heads, self.sizes, sums), 2)
        pieces: list[bytes | bytearray | memoryview]
        pieces = [_PREFIX.pack(FORM, len(index), checksum(index)) + index]
        for block in self._blocks:
            pieces += bytes(-len(pieces[-1]) % _ALIGNMENT), block
        return pieces


class StoredSheaf(Sheaf):
    """One that is read from `source`, which checks nothing. `damage` is raised on meeting any."""

    def __init__(self, first: Block, source: Source, damage: BaseException) -> None:
        """`first` is its start, which may well hold all of its index."""
        self._source, self._damage = source, damage
        _, size, expected = _PREFIX.unpack_from(first)
        index = first[_PREFIX.size : _PREFIX.size + size]
        index = index if len(index) == size else source(_PREFIX.size, size)
        if checksum(index) != expected:
            raise damage
        self.steps, self.heads, self.sizes, self._sums = marshal.loads(index)
        self._starts, end = [], _PREFIX.size + size
        for size in self.sizes:
            self._starts.append(end + -end % _ALIGNMENT)
            end = self._starts[-1] + size

    def read(self, number: int, start: int = 0, stop: int | None = None) -> memoryview:
        stop = self.sizes[number] if stop is None else stop
        low = start - start % _STRETCH_BYTES
        size = min(stop + -stop % _STRETCH_BYTES, self.sizes[number]) - low
        data = memoryview(self._source(self._starts[number] + low, size))
        is_sound = self._sums[number].startswith(_sums(data), 8 * (low // _STRETCH_BYTES))
        if len(data) != size or not is_sound:
            raise self._damage
        return data[start - low : stop - low]


def _sums(data: memoryview) -> bytes:
    starts = range(0, len(data), _STRETCH_BYTES)
    return array("Q", [checksum(data[at : at + _STRETCH_BYTES]) for at in starts]).tobytes()
