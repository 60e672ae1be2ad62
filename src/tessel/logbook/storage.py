"""Logbooks on disk: `logbooks-1/JOB/RUN.SECTION`.

A section is a row of frames, each a length and then one compressed entry. `run` has one, and is
replaced whole. The others only grow, up to a limit. Nothing is synced, so a torn frame ends its
section.
"""

import os
import shutil
import struct
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from tessel.launch.embedded import home
from tessel.logbook.entries import Run

RUN, FAILED, CALLS, READS, WRITES = "run", "failed", "calls", "reads", "writes"
CODE, PACKAGES = "code", "packages"
#: The most bytes of each section that grows.
LIMITS = dict.fromkeys((FAILED, READS, WRITES, CODE, PACKAGES), 32 * 10**6) | {CALLS: 256 * 10**6}
MOST_JOBS, MOST_BYTES = 1000, 10**9  #: For all of an account's logbooks.
_SPARE_JOBS = 50  # So that few runs have to look at them all,
_SMALL_BYTES = 10**5  # and none that adds less than this.
_LIVE_SECONDS = 60.0
_LENGTH = struct.Struct("<I")
T = TypeVar("T")


def folder() -> Path:
    return home() / "logbooks-1"


class Writer:
    """Adds one run to its job's logbook. Every method may block, or raise OSError."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._sizes = dict.fromkeys(LIMITS, 0)

    def is_full(self, section: str) -> bool:
        return self._sizes[section] >= LIMITS[section]

    @property
    def is_cut(self) -> bool:
        return any(map(self.is_full, LIMITS.keys() - {FAILED}))

    def begin(self) -> None:
        folder().mkdir(mode=0o700, parents=True, exist_ok=True)
        (folder() / self._run.job).mkdir(mode=0o700, exist_ok=True)
        for section in LIMITS:  # Heads that were restored from a backup give a number again.
            _file(self._run, section).unlink(missing_ok=True)

    def write(self, section: str, entry: bytes) -> None:
        data, file = zlib.compress(entry, 1), _file(self._run, section)
        frame = _LENGTH.pack(len(data)) + data
        if section == RUN:
            (draft := file.with_suffix(".draft")).write_bytes(frame)
            draft.replace(file)
        elif not self.is_full(section):
            self._sizes[section] += len(frame)
            with file.open("ab") as opened:
                opened.write(frame)

    def end(self) -> None:
        is_large = sum(self._sizes.values()) > _SMALL_BYTES
        if is_large or len(os.listdir(folder())) > MOST_JOBS + _SPARE_JOBS:
            drop_oldest()


def drop_oldest(most_jobs: int = MOST_JOBS, most_bytes: int = MOST_BYTES) -> None:
    """Whole logbooks go for their number. For room, only the sections that grow do."""
    with suppress(FileNotFoundError):  # Another run is at it.
        jobs = sorted(folder().iterdir(), key=os.path.getmtime, reverse=True)
        idle = {job for job in jobs if job.stat().st_mtime < time.time() - _LIVE_SECONDS}
        for job in idle.intersection(jobs[most_jobs:]):
            shutil.rmtree(job)
        for run in sorted(folder().glob(f"*/*.{RUN}"), key=os.path.getmtime, reverse=True):
            files = list(filter(Path.exists, (run.with_suffix(f".{each}") for each in LIMITS)))
            most_bytes -= sum(map(os.path.getsize, files))
            if most_bytes < 0 and not any(each.state == "running" for each in _entries(run, Run)):
                for file in files:
                    file.unlink()


def discard(job: str) -> None:
    shutil.rmtree(folder() / job, ignore_errors=True)


def latest_run(job: str) -> Run | None:
    return next(_runs_in(folder() / job), None)


def latest_runs() -> list[Run]:
    """Return that of each job, newest first."""
    found = (latest_run(job.name) for job in folder().glob("*"))
    return sorted(filter(None, found), key=lambda run: run.began, reverse=True)


def runs_of(job: str) -> list[Run]:
    """Oldest first."""
    return [*_runs_in(folder() / job)][::-1]


def read(run: Run, section: str, kind: type[T]) -> Iterator[T]:
    """Yield a section's entries, newest first."""
    return _entries(_file(run, section), kind)


def _file(run: Run, section: str) -> Path:
    return folder() / run.job / f"{run.number:06}.{section}"


def _runs_in(job: Path) -> Iterator[Run]:
    for file in sorted(job.glob(f"*.{RUN}"), reverse=True):
        yield from _entries(file, Run)


def _entries(path: Path, kind: type[T]) -> Iterator[T]:
    with suppress(FileNotFoundError), path.open("rb") as file:
        for start, size in reversed([*_frames(file)]):
            with suppress(zlib.error, msgspec.DecodeError):
                data = zlib.decompress(os.pread(file.fileno(), size, start))
                yield msgspec.msgpack.decode(data, type=kind)


def _frames(file: BinaryIO) -> Iterator[tuple[int, int]]:
    end = os.fstat(file.fileno()).st_size
    while len(head := file.read(_LENGTH.size)) == _LENGTH.size:
        if not 0 < (size := _LENGTH.unpack(head)[0]) <= end - file.tell():
            return
        yield file.tell(), size
        file.seek(size, os.SEEK_CUR)
