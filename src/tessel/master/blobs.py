"""Values that the script supplied. They live on the master's disk, and nodes fetch them from there.

They need no second copy and no place in the ledger, because running the script again supplies them
again. Lineage may want one that is no longer in use, so the latest of those are kept too.
"""

from collections.abc import Callable, Iterable
from typing import ClassVar

from tessel.master.columns import Column, Table
from tessel.master.extents import FREED, Extents
from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf
from tessel.wire.work import Part

_SPARE_BYTES = 256 * 2**20
_MIN_CHARGE_BYTES = 4096


class Blobs(Table):
    """Row `n` is the blob that the script calls `-n`."""

    extent: Column
    references: Column

    LAYOUT: ClassVar = {"extent": "i", "references": "i"}

    def __init__(self, pack: int, extents: Extents, shelf: Shelf) -> None:
        super().__init__()
        self.on_unused: Callable[[int], None] = lambda extent: None
        self.keep_all = False  #: While resuming: an edit further on may need any of them.
        self.backlog_bytes = 0  #: Of blobs that only unfinished tasks still need.
        self._extents, self._shelf = extents, shelf
        self._allocator = Allocator(pack)
        self._count = 1
        self._backlog: set[int] = set()
        self._spare: dict[int, int] = {}  # Unused blobs and their sizes, oldest first.
        self._spare_bytes = 0

    def put(self, part: Part) -> None:
        extent = self._allocator.place(part)
        self._shelf.add(extent, part)
        self.reserve(self._count + 1)
        self.extent[self._count], self.references[self._count] = self._extents.add(extent), 1
        self._count += 1

    def name(self, inputs: Iterable[list[int]]) -> list[list[int | tuple[int]]]:
        """Return calls' inputs with each blob's checksum in place of its number."""
        checksum, extent = self._extents.checksum, self.extent
        return [[v if v > 0 else (checksum[extent[-v]],) for v in read] for read in inputs]

    def exists(self, blob: int) -> bool:
        return bool(self._extents.references[self.extent[-blob]] != FREED)

    def acquire(self, blob: int) -> None:
        self.references[-blob] += 1
        self._spare_bytes -= self._spare.pop(blob, 0)

    def drop(self, blob: int) -> None:
        """The script can no longer name the blob."""
        self._backlog.add(blob)
        self.backlog_bytes += self._size(blob)
        self.release(blob)

    def release(self, blob: int) -> None:
        self.references[-blob] -= 1
        if self.references[-blob]:
            return
        self.on_unused(self.extent[-blob])
        if blob in self._backlog:
            self._backlog.remove(blob)
            self.backlog_bytes -= self._size(blob)
        if not self.keep_all:
            self._spare[blob] = max(self._size(blob), _MIN_CHARGE_BYTES)
            self._spare_bytes += self._spare[blob]
            if self._spare_bytes > _SPARE_BYTES:
                self._erase_oldest()

    def _size(self, blob: int) -> int:
        return self._extents.size[self.extent[-blob]]

    def _erase_oldest(self) -> None:
        for blob in list(self._spare):
            self._spare_bytes -= self._spare.pop(blob)
            self._shelf.erase(self._extents[self.extent[-blob]])
            self._extents.references[self.extent[-blob]] = FREED
            if self._spare_bytes <= _SPARE_BYTES // 2:
                return
