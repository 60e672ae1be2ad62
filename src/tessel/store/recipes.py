"""A version of a path as a list of blocks, most of which are in extents that were there before.

Such a version has an extent of its own for its `Recipe`. The extents with its blocks are its
*bases*: earlier versions that were stored whole, and the new blocks of versions like itself. A
recipe is never a base, so a version depends on no chain. See `journal/shared-blocks.md`.
"""

import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import cast

import msgspec

from tessel.protocol.framing import Record
from tessel.store.parts import read_private_from
from tessel.trees.tree import Buffer, Joined

BLOCK_BYTES = 256 * 1024  #: Each file is cut into blocks of this size, from its start.


class Block(Record):
    checksum: int
    size: int
    base: int  #: By position.
    offset: int


class Recipe(Record):
    """The version's bytes are its blocks, and then `end`."""

    bases: list[tuple[int, int]]  #: The checksum and the size of each.
    blocks: list[Block]
    end: bytes

    def join(self, bases: Sequence[Buffer | Joined | None]) -> Joined:
        """A base may be None, if none of its blocks will be read."""
        pieces = (piece for at, *span in self._runs() for piece in _pieces(bases[at], *span))
        return Joined([*pieces, self.end])

    def _runs(self) -> Iterator[tuple[int, int, int]]:
        base = start = stop = 0
        for block in self.blocks:
            if (block.base, block.offset) != (base, stop):
                yield base, start, stop
                base, start = block.base, block.offset
            stop = block.offset + block.size
        yield base, start, stop


encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Recipe).decode


@dataclass
class _Absent:
    """It takes up room among the pieces. To read it is an error."""

    size: int

    def __len__(self) -> int:
        return self.size


def _pieces(data: Buffer | Joined | None, start: int, stop: int) -> list[Buffer]:
    if data is None:
        return [cast(Buffer, _Absent(stop - start))]
    return data.between(start, stop) if isinstance(data, Joined) else [memoryview(data)[start:stop]]


def assemble(extents: Sequence[Buffer | Joined]) -> Buffer | Joined:
    """Return a version's bytes, given those of its own extent and then of its bases, if any."""
    own, *bases = extents
    return decode(own[:]).join(bases) if bases else own


def flatten(data: Buffer | Joined) -> Buffer:
    """Return the bytes in one piece, which may take room in TMPDIR."""
    if not isinstance(data, Joined):
        return data
    with tempfile.TemporaryFile() as file:
        file.writelines(data.pieces)
        file.flush()
        return read_private_from(file.fileno(), 0, len(data))
