"""One job's packs as files: `PACK.log`, and `PACK.OFFSET` for each large extent.

Files describe nothing themselves. Whoever asks for an extent knows its place, size and checksum.
"""

import asyncio
import contextlib
import ctypes
import os
import shutil
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from tessel.store.holes import Holes
from tessel.store.layout import PAGE_BYTES, pages
from tessel.store.parts import checksum_all
from tessel.wire.connection import pulse
from tessel.wire.durable import sync_path
from tessel.wire.nodes import Extent
from tessel.wire.work import LARGE_BYTES

T = TypeVar("T")

_PUNCH_HOLE_KEEP_SIZE = 3
_ZEROS = bytes(16 * PAGE_BYTES)
_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]
# Apart, so that checking a restarted node's whole disk never holds up a commit.
_syncers, _readers, _cleaner = ThreadPoolExecutor(8), ThreadPoolExecutor(2), ThreadPoolExecutor(1)
_writers = ThreadPoolExecutor(4)


def _grow_for_tiny(descriptor: int, offset: int, size: int) -> None:
    """Grow a log ahead of need: a sync that changes neither its size nor its blocks is quicker."""
    end = os.fstat(descriptor).st_size
    if 0 < end == offset:
        with contextlib.suppress(OSError):  # There may still be room for the extent itself.
            os.pwrite(descriptor, _ZEROS, end)
    elif end < offset + size:
        os.ftruncate(descriptor, (offset // PAGE_BYTES + 1) * PAGE_BYTES)


class Disk:
    """Slow work runs on threads, and calls back on the event loop."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, exist_ok=True)
        self._folder = str(folder)
        #: Hears of each extent's bytes before they are written, and may raise OSError.
        self.admit: Callable[[Extent, int], None] = lambda extent, size: None
        self._named: set[str] = set()  # Logs whose names are known to be durable.
        self._holes = Holes(self.punch)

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

    def locate(self, extent: Extent) -> tuple[str, int]:
        """Return the extent's file and its offset in it."""
        if extent.size >= LARGE_BYTES:
            return f"{self._folder}/{extent.pack}.{extent.offset}", 0
        return self._log(extent.pack), extent.offset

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
        self,
        extent: Extent,
        position: int,
        chunks: list[bytes],
        done: Callable[[OSError | None], None],
    ) -> None:
        """Write part of a large extent. The file is opened now, so erasing it later is final."""
        self.admit(extent, sum(map(len, chunks)))
        descriptor = os.open(self.locate(extent)[0], os.O_WRONLY | os.O_CREAT, 0o600)

        def work() -> OSError | None:
            try:
                with open(descriptor, "wb") as file:
                    file.seek(position)
                    file.writelines(chunks)
            except OSError as error:
                return error
            return None

        self._in_thread(_writers, work, done)

    def adopt(self, extent: Extent, path: str) -> None:
        """Take over a file as an extent."""
        if extent.size >= LARGE_BYTES:
            self.admit(extent, 0)  # It takes its room already.
            os.rename(path, self.locate(extent)[0])
        else:
            self.write(extent, 0, Path(path).read_bytes())
            os.unlink(path)

    def read(self, extent: Extent, position: int, size: int) -> bytes:
        """Return up to `size` bytes of the extent, or fewer if the file is damaged."""
        path, offset = self.locate(extent)
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(descriptor, min(size, extent.size - position), offset + position)
        finally:
            os.close(descriptor)

    def verify(self, extents: list[Extent], done: Callable[[list[Extent]], None]) -> None:
        """Find which of the extents are here and intact."""

        def intact(extent: Extent) -> bool:
            chunks = (
                self.read(extent, at, LARGE_BYTES) for at in range(0, extent.size, LARGE_BYTES)
            )
            return checksum_all(chunks) == extent.checksum

        for extent in extents:
            self.spare(extent)
        self._in_thread(_readers, lambda: list(filter(intact, extents)), done)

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

        self._in_thread(_syncers, work, finish)

    def erase_large(self, extent: Extent) -> None:
        self._unlink(self.locate(extent)[0])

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
        """Give back runs of a log's pages. Without holes, they go when the pack does."""
        with contextlib.suppress(FileNotFoundError), open(self._log(pack), "r+b", 0) as log:
            for run in runs:
                start, size = run.start * PAGE_BYTES, len(run) * PAGE_BYTES
                _fallocate(log.fileno(), _PUNCH_HOLE_KEEP_SIZE, start, size)

    def trim(self, pack: int, keep: Collection[Extent]) -> None:
        """Erase whatever the pack's files hold besides `keep`."""
        kept = {self.locate(extent)[0] for extent in keep}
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

    def load_mark(self) -> tuple[int, int]:
        """Return the highest epoch and ledger length that this disk has obeyed."""
        try:
            epoch, position = Path(self._folder, "mark").read_text().split()
            return int(epoch), int(position)
        except (FileNotFoundError, ValueError):  # The mark is a second line of defence only.
            return 0, 0

    def save_mark(self, epoch: int, position: int) -> None:
        with contextlib.suppress(OSError):  # A full disk must still be able to free.
            descriptor = os.open(f"{self._folder}/mark", os.O_WRONLY | os.O_CREAT, 0o600)
            with open(descriptor, "wb") as file:
                file.write(b"%20d %20d\n" % (epoch, position))

    def destroy(self, done: Callable[[], None]) -> None:
        self._in_thread(
            _cleaner, lambda: shutil.rmtree(self._folder, ignore_errors=True), lambda _: done()
        )

    def _log(self, pack: int) -> str:
        return f"{self._folder}/{pack}.log"

    def _files(self, packs: Collection[int]) -> list[tuple[int, str]]:
        stems = {str(pack): pack for pack in packs}
        return [
            (stems[stem], f"{self._folder}/{name}")
            for name in os.listdir(self._folder)
            if (stem := name.partition(".")[0]) in stems
        ]

    def _unlink(self, path: str) -> None:
        """Remove the name now. Freeing the blocks is slow, and waits for the last close."""
        pulse()
        self._named.discard(path)
        with contextlib.suppress(FileNotFoundError):
            descriptor = os.open(path, os.O_RDONLY)
            os.unlink(path)
            _cleaner.submit(os.close, descriptor)

    def _in_thread(
        self, pool: ThreadPoolExecutor, work: Callable[[], T], done: Callable[[T], None]
    ) -> None:
        # An error, such as a failed fsync, reaches the loop's handler and ends the process.
        call = asyncio.get_running_loop().call_soon_threadsafe
        pool.submit(work).add_done_callback(lambda ended: call(lambda: done(ended.result())))
