"""Every extent that the job has stored, by number, and who still needs it."""

from typing import ClassVar

from tessel.core.columns import Column, Table
from tessel.protocol.nodes import Extent
from tessel.protocol.work import Portions

FREED = -1
_ENTRY_OVERHEAD_BYTES = 120


class Extents(Table):
    pack: Column
    offset: Column
    size: Column
    checksum: Column
    #: Versions in it, and its unit until that commits. At 0 it is dead, but stays on the nodes
    #: until the ledger has recorded that; then it is FREED.
    references: Column

    LAYOUT: ClassVar = {"pack": "q", "offset": "q", "size": "q", "checksum": "Q", "references": "i"}

    def __init__(self, cache_bytes: int = 0) -> None:
        super().__init__()
        self.count = 1
        self._dead: list[int] = []
        #: For each live recipe (see `store.recipes`), the extents that it has a reference to.
        self.bases: dict[int, list[int]] = {}
        self.portions: dict[int, Portions] = {}  #: Of some of those.
        #: The bytes of recent extents of small versions, so that those travel inside messages.
        self.cache: dict[int, bytes] = {}
        self._cache_room = self._cache_bytes = cache_bytes

    def __getitem__(self, number: int) -> Extent:
        return Extent(
            self.pack[number], self.offset[number], self.size[number], self.checksum[number]
        )

    def add(self, extent: Extent, number: int = 0) -> int:
        """Enter an extent with one reference, under the next number unless one is given."""
        number = number or self.count
        self.count = max(self.count, number + 1)
        self.reserve(self.count)
        self.pack[number], self.offset[number] = extent.pack, extent.offset
        self.size[number], self.checksum[number] = extent.size, extent.checksum
        self.references[number] = 1
        return number

    def release(self, number: int) -> None:
        self.references[number] -= 1
        if not self.references[number]:
            self.bury(number)

    def bury(self, number: int) -> None:
        """It has lost its last reference."""
        self._uncache(number)
        self._dead.append(number)
        self.portions.pop(number, None)
        for base in self.bases.pop(number, ()):
            self.release(base)

    def tie(self, number: int, bases: list[int]) -> None:
        self.bases[number] = bases
        for base in bases:
            self.references[base] += 1

    def with_bases(self, number: int) -> list[int]:
        """Return all that it takes to read a version in this extent."""
        return [number, *self.bases.get(number, ())]

    def take_dead(self) -> list[int]:
        """Return those that have lost their last reference since the last call."""
        dead, self._dead = self._dead, []
        return dead

    def remember(self, number: int, data: bytes) -> None:
        if self._cache_room < 0:
            for old in list(self.cache):
                self._uncache(old)
                if self._cache_room >= self._cache_bytes // 4:
                    break
        self.cache[number] = data
        self._cache_room -= len(data) + _ENTRY_OVERHEAD_BYTES

    def _uncache(self, number: int) -> None:
        data = self.cache.pop(number, None)
        if data is not None:
            self._cache_room += len(data) + _ENTRY_OVERHEAD_BYTES
