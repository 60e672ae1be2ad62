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


class _Spares:
    """Blobs that are no longer in use, oldest first."""

    def __init__(self, limit: int) -> None:
        self._limit, self._bytes = limit, 0
        self._sizes: dict[int, int] = {}

    def add(self, blob: int, size: int) -> list[int]:
        """Return the blobs that have to go."""
        self._sizes[blob] = max(size, _MIN_CHARGE_BYTES)
        self._bytes += self._sizes[blob]
        leaving: list[int] = []
        if self._bytes > self._limit:
            for old in list(self._sizes):
                if self._bytes > self._limit // 2:
                    self.discard(old)
                    leaving.append(old)
        return leaving

    def discard(self, blob: int) -> None:
        self._bytes -= self._sizes.pop(blob, 0)


class Blobs(Table):
    """Row `n` is the blob that the script calls `-n`."""

    extent: Column
    references: Column

    LAYOUT: ClassVar = {"extent": "i", "references": "i"}

    def __init__(self, pack: int, extents: Extents, shelf: Shelf) -> None:
        super().__init__()
        self.on_unused: Callable[[int], None] = lambda extent: None
        self.resuming = False
        self.backlog_bytes = 0  #: Of blobs that only unfinished tasks still need.
        self._extents, self._shelf = extents, shelf
        self._allocator = Allocator(pack)
        self._count = 1
        self._backlog: set[int] = set()
        self._spares = _Spares(_SPARE_BYTES)
        # An edit further on in a resumed script may need any blob of the skipped tasks.
        self._skipped = _Spares(shelf.disk.free_bytes() // 2)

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
        self._spares.discard(blob)
        self._skipped.discard(blob)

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
        for old in (self._skipped if self.resuming else self._spares).add(blob, self._size(blob)):
            self._shelf.erase(self._extents[self.extent[-old]])
            self._extents.references[self.extent[-old]] = FREED

    def _size(self, blob: int) -> int:
        return self._extents.size[self.extent[-blob]]
