"""A job's packs in two folders: one that lasts, and one on a local disk that goes with the node.

What a node makes, and what it fetches in order to read it, is *near*: on the local disk, and never
synced. What it keeps for another node goes to the lasting folder. A pack has one writer, so of any
two holders of an extent, one has a copy that outlives every machine. The master needn't know which.
"""

import contextlib
import os
import shutil
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import partial
from pathlib import Path

from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES
from tessel.store.bare import END_BYTES, read_end
from tessel.store.disk import Carried, Disk, Fill
from tessel.store.parts import checksum, checksum_all

#: Half of the local disk's room, or this much, is left to running tasks. More extents spill.
_MOST_KEPT_FREE = 64 * 2**30


class TieredDisk(Disk):
    def __init__(self, lasting: Path, local: Path) -> None:
        super().__init__(lasting)
        self._local, self._local_path = Disk(local), local
        self._near: defaultdict[int, set[Extent]] = defaultdict(set)  # By pack.
        self._own: set[int] = set()
        self._kept = self.packs()
        self._far = set(self._kept)  # Packs with lasting files: those, and any that have spilled.
        self._local_failed = False
        self._kept_free = min(shutil.disk_usage(local).free // 2, _MOST_KEPT_FREE)

    def own(self, pack: int) -> None:
        self._own.add(pack)

    def keep(self, pack: int) -> None:
        if pack not in self._own:
            self._kept.add(pack)
            self._far.add(pack)

    def lasts(self, extent: Extent) -> bool:
        return extent.pack not in self._kept or not self._is_near(extent)

    def forget(self, extent: Extent) -> None:
        if extent.pack in self._near:
            self._near[extent.pack].discard(extent)

    def locate(self, extent: Extent) -> tuple[str, int]:
        return self._local.locate(extent) if self._is_near(extent) else super().locate(extent)

    def write(self, extent: Extent, position: int, data: bytes) -> None:
        was_near = self._is_near(extent)
        if not position:
            self._choose(extent, extent.size)
        try:
            super().write(extent, position, data)
        except OSError as error:
            self._note(extent, error)
            self._put(extent, near=was_near)
            raise

    def write_behind(
        self, extent: Extent, growth: range, fill: Fill, done: Callable[[Carried], None]
    ) -> None:
        def wrote(outcome: Carried) -> None:
            self._note(extent, outcome if isinstance(outcome, OSError) else None)
            done(outcome)

        if not growth.start:
            self._choose(extent, extent.size)
        super().write_behind(extent, growth, fill, wrote)

    def adopt(self, extent: Extent, path: str) -> None:
        if extent.size < LARGE_BYTES or self._choose(extent, 0):
            super().adopt(extent, path)
            return
        with open(path, "rb") as file:  # This holds the node up, which slows what fills its disk.
            end = extent.size - END_BYTES
            for position in range(0, end, LARGE_BYTES):
                super().write(extent, position, file.read(min(LARGE_BYTES, end - position)))
            # A later turn of a tour may have laid it bare.
            super().write(extent, end, read_end(file.fileno(), extent.size))
        os.unlink(path)

    def sync(self, extents: Iterable[Extent], done: Callable[[], None]) -> None:
        extents = list(extents)
        sync_far = partial(super().sync, (e for e in extents if not self._is_near(e)), done)
        self._move_far([extent for extent in extents if not self.lasts(extent)], sync_far)

    def erase_large(self, extent: Extent) -> None:
        self.forget(extent)
        self._local.erase_large(extent)
        if extent.pack in self._far:
            super().erase_large(extent)

    def erase_small(self, extent: Extent) -> None:
        self._local.erase_small(extent)
        if extent.pack in self._far:
            super().erase_small(extent)

    def spare(self, extent: Extent) -> None:
        if self._is_near(extent):
            self._local.spare(extent)
        else:
            super().spare(extent)

    def reclaim(self) -> None:
        self._local.reclaim()
        super().reclaim()

    def trim(self, pack: int, keep: Collection[Extent]) -> None:
        super().trim(pack, [extent for extent in keep if not self._is_near(extent)])

    def drop(self, packs: Collection[int]) -> None:
        self._local.drop(packs)
        if far := self._far.intersection(packs):
            super().drop(far)
        for pack in packs:
            self._near.pop(pack, None)
            for group in self._own, self._kept, self._far:
                group.discard(pack)

    def destroy(self, done: Callable[[], None]) -> None:
        self._local.destroy(partial(super().destroy, done))

    def _is_near(self, extent: Extent) -> bool:
        return extent in self._near.get(extent.pack, ())

    def _choose(self, extent: Extent, size: int) -> bool:
        """Decide where an extent is about to be written, and return whether that is near."""
        near = extent.pack not in self._kept and self._has_room(size)
        self._put(extent, near=near)
        return near

    def _has_room(self, size: int) -> bool:
        free = 0 if self._local_failed else shutil.disk_usage(self._local_path).free
        return free - size > self._kept_free

    def _put(self, extent: Extent, *, near: bool) -> None:
        if near:
            self._near[extent.pack].add(extent)
        else:
            self.forget(extent)
            self._far.add(extent.pack)

    def _note(self, extent: Extent, error: OSError | None) -> None:
        """A local disk can refuse a write though it shows room, as under a quota."""
        self._local_failed |= error is not None and self._is_near(extent)

    def _move_far(self, extents: list[Extent], done: Callable[[], None]) -> None:
        """Copy out what was fetched to be read, and is now to be kept.

        Workers may be reading the local bytes, so those stay until the extent is erased.
        """
        if not extents:
            done()
            return
        extent = extents.pop()

        def copied(copy: bytes | str | None) -> None:
            with contextlib.suppress(OSError):  # It stays near, and so does not count as kept.
                if isinstance(copy, str):
                    self._install(extent, copy)
                elif copy is not None and not self.lasts(extent):
                    self.write(extent, 0, copy)
            self._move_far(extents, done)

        self.in_background(partial(self._copy, extent), copied)

    def _copy(self, extent: Extent) -> bytes | str | None:
        """Return a small extent's local bytes, or the path of a lasting draft of a large one."""
        if extent.size < LARGE_BYTES:
            data = self._local.read(extent, 0, extent.size)
            return data if checksum(data) == extent.checksum else None
        draft = self.draft(extent.pack)
        with contextlib.suppress(OSError), open(draft, "wb") as file:
            starts = range(0, extent.size, LARGE_BYTES)
            chunks = (self._local.read(extent, start, LARGE_BYTES) for start in starts)
            found = checksum_all(chunk for chunk in chunks if file.write(chunk))
            file.close()
            if found == extent.checksum:
                return draft
        Path(draft).unlink(missing_ok=True)
        return None

    def _install(self, extent: Extent, draft: str) -> None:
        if self.lasts(extent):  # It has been erased meanwhile, or moved by another.
            os.unlink(draft)
        else:
            os.rename(draft, super().locate(extent)[0])
            self.forget(extent)
