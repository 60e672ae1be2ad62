"""Real files, of which only what was synced is sure to survive a power cut."""

import errno
import os
import shutil
from pathlib import Path

from tessel.store.disk import Disk
from tessel.store.parts import checksum
from tests.simulator.program import LARGE_BYTES


class Drive:
    """A machine's disk, which outlives its processes."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True)
        self.full = False
        self.capacity = None  # For large extents. The size of a sparse log is the file system's.
        self.limit = self.most = 0  # A store's size, and what it may hold, if it had more before.
        self.synced = {}

    def files(self):
        return sorted(path for path in self.folder.glob("*/*") if path.parent.name != "work")

    def demand_room(self, size):
        if self.full or (self.capacity is not None and self.used() + size > self.capacity):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def check_limit(self):
        assert not self.limit or self.used() <= self.most, "a store is over its limit"

    def used(self):
        return sum(path.stat().st_size for path in self.files() if path.suffix[1:].isdigit())

    def lose_power(self, random):
        for path in self.files():
            if random.random() < 0.8:
                self._put(path, self.synced.get(str(path)))
        self.restore(self.snapshot())

    def snapshot(self):
        return {str(path): path.read_bytes() for path in self.files()}

    def restore(self, snapshot):
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        for path, data in snapshot.items():
            self._put(Path(path), data)
        self.synced = dict(snapshot)

    def corrupt(self, random):
        """Flip bytes that have reached the medium. Those still in memory are not the disk's."""
        files = [path for path in self.files() if self.synced.get(str(path))]
        for path in random.sample(files, min(len(files), 3)):
            data = bytearray(self.synced[str(path)])
            with path.open("r+b") as file:
                for position in random.choices(range(len(data)), k=3):
                    if data[position]:
                        data[position] ^= 0x55
                        os.pwrite(file.fileno(), data[position : position + 1], position)
            self.synced[str(path)] = bytes(data)

    def flip_marks(self, random):
        for path in self.files():
            if path.name == "mark" and (data := bytearray(path.read_bytes())):
                digits = [at for at, byte in enumerate(data) if not chr(byte).isspace()]
                data[random.choice([digits[0], random.choice(digits)])] ^= 1 << random.randrange(8)
                path.write_bytes(data)
                self.synced[str(path)] = bytes(data)

    def has(self, job, extent, large):
        """Whether an intact copy is sure to survive a power cut."""
        name, offset = (extent.offset, 0) if large else ("log", extent.offset)
        data = self.synced.get(f"{self.folder}/{job}/{extent.pack}.{name}", b"")
        return checksum(data[offset : offset + extent.size]) == extent.checksum

    def _put(self, path, data):
        if data is None:
            path.unlink()
        else:
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(data)


class SimulatedDisk(Disk):
    def __init__(self, process, drive, job):
        super().__init__(drive.folder / job)
        self._process, self._drive = process, drive
        self._unsynced = {}  # Extents, by file.

    def write(self, extent, position, data):
        self._drive.demand_room(len(data) * (extent.size >= LARGE_BYTES))
        super().write(extent, position, data)
        self._drive.check_limit()
        self._unsynced.setdefault(self.locate(extent)[0], []).append(extent)

    def write_behind(self, extent, growth, fill, done):
        self._drive.demand_room(len(growth))
        super().write_behind(extent, growth, fill, done)
        self._drive.check_limit()
        self._unsynced.setdefault(self.locate(extent)[0], []).append(extent)

    def adopt(self, extent, path):
        if self._drive.capacity is not None:
            self._drive.demand_room(extent.size)
        super().adopt(extent, path)
        self._drive.check_limit()

    def sync(self, extents, done):
        extents = list(extents)
        paths = {self.locate(extent)[0] for extent in extents}

        def work():
            for path in paths:
                extents.extend(self._unsynced.pop(path, ()))
                if os.path.exists(path):
                    self._drive.synced[path] = Path(path).read_bytes()
            for checker in self._process.world.checkers:
                checker.synced(self._drive, extents)

        self._in_thread(None, work, lambda _: done())

    def sync_mark(self, done):
        def work():
            if os.path.exists(self._mark):
                self._drive.synced[self._mark] = Path(self._mark).read_bytes()

        self._in_thread(None, work, lambda _: done())

    def punch(self, pack, runs):
        runs = list(runs)
        super().punch(pack, runs)
        data = bytearray(self._drive.synced.get(self.log(pack), b""))
        for run in runs:
            hole = slice(run.start * 4096, run.stop * 4096)
            data[hole] = bytes(len(data[hole]))
        self._drive.synced[self.log(pack)] = bytes(data)
        self._erased(pack)

    def _erased(self, pack):
        for checker in self._process.world.checkers:
            checker.erased(pack)

    def _unlink(self, path):
        Path(path).unlink(missing_ok=True)
        if self._drive.synced.pop(path, None) is not None:
            self._erased(int(Path(path).name.partition(".")[0]))

    def _in_thread(self, pool, work, done):
        process = self._process

        def run():
            result = work()
            process.after(process.world.latency(process), lambda: done(result))

        process.after(3 * process.world.latency(process), run)
