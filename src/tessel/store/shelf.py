"""Which of a job's extents this member has, and the space that they take.

An extent is on the shelf once its bytes are known to match its checksum. After a restart the shelf
is empty, whatever the files hold: those packs are *inherited*, and their extents come back one by
one as somebody who knows their checksums asks for them.
"""

from collections import Counter, defaultdict

from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES, Part
from tessel.store.disk import Disk
from tessel.store.layout import PAGE_BYTES, pages
from tessel.store.rewrites import Rewrites


class Shelf:
    def __init__(self, disk: Disk) -> None:
        self.disk = disk
        #: Packs with files that nobody has accounted for, and the size of those.
        self.inherited = disk.usage(disk.packs())
        self._bytes = self._pages = 0
        self._extents: defaultdict[int, set[Extent]] = defaultdict(set)
        self._sharers: defaultdict[int, Counter[int]] = defaultdict(Counter)  # By pack and page.
        self._rewrites = Rewrites(disk, self._contents)

    def __contains__(self, extent: Extent) -> bool:
        return extent in self._extents.get(extent.pack, ())

    @property
    def stored_bytes(self) -> int:
        return self._bytes + sum(self.inherited.values())

    @property
    def disk_bytes(self) -> int:
        """What the files take: whole pages, and dead ones until they have been given back."""
        unused = sum(self.inherited.values()) + self.disk.unreclaimed_bytes
        return self._pages * PAGE_BYTES + unused

    def packs(self) -> set[int]:
        return {*self._extents, *self.inherited}

    def extents(self, pack: int) -> set[Extent]:
        return self._extents.get(pack, set())

    def add(self, extent: Extent, part: Part) -> None:
        """Store a part that was made on this machine. Raises OSError if the disk is full."""
        if part.path:
            self.disk.adopt(extent, part.path)
        else:
            self.disk.write(extent, 0, part.data)
        self.enter(extent)

    def enter(self, extent: Extent) -> None:
        """Record that the extent's bytes are on the disk."""
        if extent in self:
            return
        self.disk.unreadable.discard(extent)
        self._extents[extent.pack].add(extent)
        self._bytes += extent.size
        if extent.size < PAGE_BYTES:
            sharers, page = self._sharers[extent.pack], extent.offset // PAGE_BYTES
            self._pages += page not in sharers
            sharers[page] += 1
        else:
            self._pages += len(pages(extent))
        self.disk.spare(extent)

    def enter_inherited(self, extent: Extent) -> None:
        """The same, for one that was found in its pack's files, so its pages were counted."""
        before = self._pages
        self.enter(extent)
        if unaccounted := self.inherited.get(extent.pack):
            self.inherited[extent.pack] = max(0, unaccounted - (self._pages - before) * PAGE_BYTES)

    def doubt(self, extent: Extent) -> None:
        """Take an extent off the shelf, but leave its bytes to be checked again."""
        if self._forget(extent):
            self.inherited.setdefault(extent.pack, 0)
            self._rewrites.abandon(extent.pack)

    def erase(self, extent: Extent) -> None:
        self._forget(extent)
        self.disk.forget(extent)
        self.disk.unreadable.discard(extent)
        if extent.size >= LARGE_BYTES:
            self.disk.erase_large(extent)
        elif extent.size >= PAGE_BYTES or not (
            # An inherited page may be shared with extents that we have not heard of.
            extent.pack in self.inherited
            or extent.offset // PAGE_BYTES in self._sharers.get(extent.pack, ())
        ):
            self.disk.erase_small(extent)

    def account_for(self, pack: int, keep: set[Extent]) -> None:
        """Erase what an inherited pack holds besides `keep` and what is on the shelf."""
        if self.inherited.pop(pack, None) is not None:
            unread = {extent for extent in self.disk.unreadable.copy() if extent.pack == pack}
            self.disk.trim(pack, keep | unread | self.extents(pack))
            if unread:
                self.inherited[pack] = 0  # So they are checked again when they are next wanted.

    def drop(self, packs: list[int]) -> None:
        for pack in packs:
            for extent in list(self.extents(pack)):
                self._forget(extent)
            for table in self._extents, self.inherited, self._sharers, self.disk.unpunched:
                table.pop(pack, None)
            self._rewrites.abandon(pack)
        self.disk.drop(packs)

    def reclaim(self) -> None:
        """Give dead pages back to the file system. Batched, since neighbours tend to die too."""
        self.disk.reclaim()
        self._rewrites.review()

    def _contents(self, pack: int) -> set[Extent] | None:
        return None if pack in self.inherited else self.extents(pack)

    def _forget(self, extent: Extent) -> bool:
        if extent not in self:
            return False
        self._extents[extent.pack].remove(extent)
        self._bytes -= extent.size
        if extent.size < PAGE_BYTES:
            sharers, page = self._sharers[extent.pack], extent.offset // PAGE_BYTES
            sharers[page] -= 1
            if not sharers[page]:
                del sharers[page]
                self._pages -= 1
        else:
            self._pages -= len(pages(extent))
        return True
