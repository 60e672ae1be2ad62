"""One job's own folder of packs: writing, syncing, checking and erasing."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import xxhash

from tessel.net.connection import pulse
from tessel.protocol.nodes import Extent
from tessel.protocol.work import LARGE_BYTES
from tessel.store.files import OUT_OF_DESCRIPTORS, PackFiles
from tessel.store.holes import Holes
from tessel.store.layout import PAGE_BYTES, pages
from tessel.store.mark import Mark, decode_mark
from tessel.store.parts import checksum_all
from tessel.store.stalls import Stalls
from tessel.system.durable import sync_path

T = TypeVar("T")
#: The checksum of what was written; or None if the source failed; or why it could not be written.
Carried = int | OSError | None
#: Is lent a file's descriptor, has a carrier write to it, and calls back when that has ended.
Fill = Callable[[int, Callable[[Carried], None]], None]

_PUNCH_HOLE_KEEP_SIZE = 3
_ZEROS = bytes(16 * PAGE_BYTES)
_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]
# Apart, so that checking a restarted node's whole disk never holds up a commit.
_syncers, _readers, _cleaner = ThreadPoolExecutor(8), ThreadPoolExecutor(2), ThreadPoolExecutor(1)
_hashers = ThreadPoolExecutor(4)
_late_closes = threading.Semaphore(32)  # Each holds a descriptor, and a dead file's blocks.
_stalls = Stalls()
_RETRY_SECONDS = 0.05
_ASIDE = ".unread"
_HASHED_BYTES = 2**20


def _grow_for_tiny(descriptor: int, offset: int, size: int) -> None:
    """Grow a log ahead of need: a sync that changes neither its size nor its blocks is quicker."""
    end = os.fstat(descriptor).st_size
    if 0 < end == offset:
        with contextlib.suppress(OSError):  # There may still be room for the extent itself.
            os.pwrite(descriptor, _ZEROS, end)
    elif end < offset + size:
        os.ftruncate(descriptor, (offset // PAGE_BYTES + 1) * PAGE_BYTES)


def _close_late(descriptor: int) -> None:
    os.close(descriptor)
    _late_closes.release()


def _uncache(path: str) -> None:
    """After a failed write, Linux keeps the pages as if they were on the disk."""
    try:
        with open(path, "rb", buffering=0) as file:
            with contextlib.suppress(OSError):  # What it fails to write will then read wrongly.
                os.fdatasync(file.fileno())  # Pages that wait to be written are not dropped.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    except OSError as error:  # Nor can it be read.
        if error.errno in OUT_OF_DESCRIPTORS:
            raise


def _patiently(work: Callable[[], T]) -> T:
    while True:
        try:
            return work()
        except OSError as error:
            if error.errno not in OUT_OF_DESCRIPTORS:
                raise
        time.sleep(_RETRY_SECONDS)


class Disk(PackFiles):
    """Slow work runs on threads, and calls back on the event loop."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        folder.mkdir(mode=0o700, exist_ok=True)
        #: Hears of each extent's bytes before they are written, and may raise OSError.
        self.admit: Callable[[Extent, int], None] = lambda extent, size: None
        self._named: set[str] = set()  # Logs whose names are known to be durable.
        self._holes = Holes(self.punch)
        self.unpunched: Counter[int] = Counter()  #: By pack: dead bytes where no hole could be.
        self._mark = f"{folder}/mark"
        #: The disk gave an error when these were last checked. That may pass, so they are kept.
        self.unreadable: set[Extent] = set()
        self._aside: dict[Extent, str] = {}  # Those that are being fetched again, with their paths.

    @property
    def unreclaimed_bytes(self) -> int:
        return self._holes.count() * PAGE_BYTES

    def own(self, pack: int) -> None:
        """This node writes the pack. That and the next three matter only to a `TieredDisk`."""

    def keep(self, pack: int) -> None:
        """This node is to count as a holder of the pack."""

    def lasts(self, extent: Extent) -> bool:
        """Whether a synced extent is where its holder must have it."""
        return True

    def forget(self, extent: Extent) -> None:
        """The extent is about to be erased."""

    def packs(self) -> set[int]:
        stems = (name.partition(".")[0] for name in os.listdir(self._folder))
        return {int(stem) for stem in stems if stem.isdigit()}

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._folder).free

    def usage(self, packs: Collection[int]) -> dict[int, int]:
        """Return the bytes that each of the packs takes."""
        used = dict.fromkeys(packs, 0)
        for pack, path in self._files(packs):
            used[pack] += os.stat(path).st_blocks * 512
        return used

    def write(self, extent: Extent, position: int, data: bytes) -> None:
        pulse()
        self.admit(extent, len(data))
        self.spare(extent)
        path, offset = self.locate(extent)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            if extent.size < PAGE_BYTES:
                _grow_for_tiny(descriptor, offset, extent.size)
            written = os.pwrite(descriptor, data, offset + position)
            while written < len(data):  # The next write says why this one fell short.
                written += os.pwrite(descriptor, data[written:], offset + position + written)
        finally:
            os.close(descriptor)

    def write_behind(
        self, extent: Extent, growth: range, fill: Fill, done: Callable[[Carried], None]
    ) -> None:
        """Have part of a large extent written, which adds `growth` to its file.

        The file is opened now, so erasing it later is final.
        """
        if growth:
            self.admit(extent, len(growth))
        path = self.locate(extent)[0]
        if not os.access(path, os.W_OK):  # A damaged one may have a user's permissions; see `bare`.
            with contextlib.suppress(FileNotFoundError):
                os.chmod(path, 0o600)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            fill(descriptor, done)
        finally:
            os.close(descriptor)

    def hash_on(
        self,
        extent: Extent,
        span: range,
        digest: xxhash.xxh3_64,
        done: Callable[[xxhash.xxh3_64], None],
    ) -> None:
        """Call `done` with the digest as it is after a span of a large extent."""
        path = self.locate(extent)[0]

        def work() -> xxhash.xxh3_64:
            longer, piece = digest.copy(), memoryview(bytearray(_HASHED_BYTES))
            try:
                with open(path, "rb", buffering=0) as file:
                    position = file.seek(span.start)
                    while count := file.readinto(piece[: span.stop - position]):
                        longer.update(piece[:count])
                        position += count
            except OSError as error:  # The digest will show it.
                if error.errno in OUT_OF_DESCRIPTORS:
                    raise
            return longer

        self._in_thread(_hashers, work, done)

    def adopt(self, extent: Extent, path: str) -> None:
        """Take over a file as an extent."""
        if extent.size >= LARGE_BYTES:
            self.admit(extent, 0)  # It takes its room already.
            os.rename(path, self.locate(extent)[0])
        else:
            self.write(extent, 0, Path(path).read_bytes())
            os.unlink(path)

    def verify(self, extents: list[Extent], done: Callable[[list[Extent]], None]) -> None:
        """Find which of the extents are intact on the disk itself."""

        def work() -> list[Extent]:
            for path in {self.locate(extent)[0] for extent in extents}:
                _uncache(path)
            return list(filter(self._is_intact, extents))

        for extent in extents:
            self.spare(extent)
        self._in_thread(_readers, work, done)

    def scrub(self, extents: list[Extent], done: Callable[[list[Extent]], None]) -> None:
        """Find which of the extents are damaged, and leave the rest of their files in the cache."""

        def is_damaged(extent: Extent) -> bool:
            path, offset = self.locate(extent)
            start, size = offset - offset % PAGE_BYTES, len(pages(extent)) * PAGE_BYTES
            with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), start, size, os.POSIX_FADV_DONTNEED)
            return not self._is_intact(extent)

        self._in_thread(_readers, lambda: list(filter(is_damaged, extents)), done)

    def sync(self, extents: Iterable[Extent], done: Callable[[], None]) -> None:
        paths = {self.locate(extent)[0] for extent in extents}
        new = paths - self._named
        first = bool(new) and not self._named

        def work() -> None:
            for path in paths:
                sync_path(path, data_only=True)
            if new:
                sync_path(self._folder, data_only=True)
            if first:
                sync_path(os.path.dirname(self._folder), data_only=True)

        def finish(_: None) -> None:
            self._named.update(path for path in new if path.endswith(".log"))
            done()

        _stalls.watch(self._in_thread(_syncers, work, finish))

    def erase_large(self, extent: Extent) -> None:
        self._unlink(self.locate(extent)[0])

    def begin_fetch(self, extent: Extent) -> None:
        """Clear a large extent's name, since a damaged copy may be mapped."""
        if extent in self.unreadable:
            with contextlib.suppress(OSError):
                os.rename(path := self.locate(extent)[0], path + _ASIDE)
                self._aside[extent] = path
        self.erase_large(extent)

    def end_fetch(self, extent: Extent, *, found: bool) -> None:
        if not found:
            self.erase_large(extent)
        if (path := self._aside.pop(extent, None)) and found:
            self._unlink(path + _ASIDE)
        elif path:
            with contextlib.suppress(FileNotFoundError):
                os.rename(path + _ASIDE, path)

    def erase_small(self, extent: Extent) -> None:
        """Have `reclaim` give back the extent's pages, which nothing else uses."""
        self._holes.add(extent.pack, pages(extent))

    def spare(self, extent: Extent) -> None:
        """Keep the extent's pages from `reclaim`."""
        if extent.size < LARGE_BYTES:
            self._holes.spare(extent.pack, pages(extent))

    def reclaim(self) -> None:
        if self._holes.start_batch():
            self._in_thread(_cleaner, self._holes.punch_batch, lambda _: None)

    def punch(self, pack: int, runs: Iterable[range]) -> None:
        """Give back runs of a log's pages. Without holes, that is left to `Rewrites`."""
        with contextlib.suppress(FileNotFoundError), open(self.log(pack), "r+b", 0) as log:
            for run in runs:
                start, size = run.start * PAGE_BYTES, len(run) * PAGE_BYTES
                if _fallocate(log.fileno(), _PUNCH_HOLE_KEEP_SIZE, start, size):
                    self.unpunched[pack] += size

    def trim(self, pack: int, keep: Collection[Extent]) -> None:
        """Erase whatever the pack's files hold besides `keep`."""
        kept = {self.locate(extent)[0] for extent in keep}
        kept.update(path + _ASIDE for path in self._aside.values())
        for _, path in self._files([pack]):
            if path not in kept:
                self._unlink(path)
        gaps, end = [], 0
        for run in sorted((pages(e) for e in keep if e.size < LARGE_BYTES), key=lambda r: r.start):
            gaps.append(range(end, run.start))
            end = max(end, run.stop)
        self.punch(pack, filter(None, [*gaps, range(end, 2**28)]))

    def drop(self, packs: Collection[int]) -> None:
        for _, path in self._files(packs):
            self._unlink(path)

    def load_mark(self) -> Mark:
        try:
            return decode_mark(Path(self._mark).read_bytes())
        except OSError:
            return Mark()

    def save_mark(self, mark: Mark) -> None:
        with contextlib.suppress(OSError):  # A full disk must still be able to free.
            descriptor = os.open(self._mark, os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb", buffering=0) as file:
                file.write(mark.encode())

    def sync_mark(self, done: Callable[[], None]) -> None:
        def work() -> None:
            with contextlib.suppress(OSError):
                sync_path(self._mark, data_only=True)

        self._in_thread(_syncers, work, lambda _: done())

    def destroy(self, done: Callable[[], None]) -> None:
        self._in_thread(
            _cleaner, lambda: shutil.rmtree(self._folder, ignore_errors=True), lambda _: done()
        )

    def in_background(self, work: Callable[[], T], done: Callable[[T], None]) -> None:
        self._in_thread(_readers, work, done)

    def draft(self, pack: int) -> str:
        """Return a new path. A file that is left there goes when the pack is trimmed or dropped."""
        return f"{self._folder}/{pack}.draft-{os.urandom(8).hex()}"

    def _is_intact(self, extent: Extent) -> bool:
        starts, found = range(0, extent.size, LARGE_BYTES), None
        try:
            found = checksum_all(self.read_or_raise(extent, at, LARGE_BYTES) for at in starts)
        except FileNotFoundError:
            pass
        except OSError as error:
            if error.errno in OUT_OF_DESCRIPTORS:
                raise
            self.unreadable.add(extent)
            return False
        self.unreadable.discard(extent)
        return found == extent.checksum

    def _files(self, packs: Collection[int]) -> list[tuple[int, str]]:
        stems = {str(pack): pack for pack in packs}
        return [
            (stems[stem], f"{self._folder}/{name}")
            for name in os.listdir(self._folder)
            if (stem := name.partition(".")[0]) in stems
        ]

    def _unlink(self, path: str) -> None:
        """Remove the name now. Freeing the blocks is slow, and waits for the last close.

        That is left to a thread, unless it is far behind. Then the caller does it, and is slowed.
        """
        pulse()
        self._named.discard(path)
        descriptor = None
        if _late_closes.acquire(blocking=False):
            try:
                descriptor = os.open(path, os.O_RDONLY)
            except OSError:
                _late_closes.release()
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
        if descriptor is not None:
            _cleaner.submit(_close_late, descriptor)

    def _in_thread(
        self, pool: ThreadPoolExecutor, work: Callable[[], T], done: Callable[[T], None]
    ) -> Future[T]:
        # An error, such as a failed fsync, reaches the loop's handler and ends the process.
        call = asyncio.get_running_loop().call_soon_threadsafe
        future = pool.submit(_patiently, work)
        future.add_done_callback(lambda ended: call(lambda: done(ended.result())))
        return future
