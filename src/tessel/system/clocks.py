"""A file system's own clock. On NFS it is the server's, and Lustre keeps only whole seconds."""

import os
import tempfile
import time
from contextlib import suppress
from typing import NamedTuple

_KERNEL_FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE
_TICK_NS = 10**7
_JUST_BEFORE_AN_EVEN_SECOND = 10**18 - 1


class Reading(NamedTuple):
    now_ns: int  #: The time that a file written now gets.
    resolution_ns: int  #: The least difference between two files' times that is kept.
    is_local: bool  #: It agreed with this machine's, to within a tick.


def local() -> Reading:
    """Read the clock by which this machine's kernel dates files."""
    return Reading(time.clock_gettime_ns(_KERNEL_FILE_CLOCK), 1, True)


def tick_seconds() -> float:
    return time.clock_getres(_KERNEL_FILE_CLOCK)


def read(folder: str) -> Reading:
    """Read the clock of a folder that can be written to, by making a file that has no name."""
    before = local().now_ns
    with tempfile.TemporaryFile(dir=folder, prefix=".tessel-", buffering=0) as file:
        now = os.fstat(file.fileno()).st_mtime_ns
        is_local = before <= now <= time.time_ns()
        os.utime(file.fileno(), ns=(0, _JUST_BEFORE_AN_EVEN_SECOND))
        kept = os.fstat(file.fileno()).st_mtime_ns
    return Reading(now, max(1, _JUST_BEFORE_AN_EVEN_SECOND + 1 - kept), is_local)


_leads: dict[int, int] = {}  # By device.


def lead(folder: str, other: str = "") -> int:
    """Return the most by which a folder's clock is ahead of another's, or of this machine's."""
    return _lead(folder, 1) - (_lead(other, -1) if other else 0)


def least_lead(folder: str) -> int:
    return _lead(folder, -1)


def _lead(folder: str, doubt: int) -> int:
    with suppress(OSError):
        if (key := doubt * (os.stat(folder).st_dev + 1)) not in _leads:
            before, reading, after = local().now_ns, read(folder), local().now_ns
            error = reading.resolution_ns + after - before + _TICK_NS
            is_ours = reading.resolution_ns == 1 and before <= reading.now_ns <= time.time_ns()
            _leads[key] = 0 if is_ours else reading.now_ns - after + doubt * error
        return _leads[key]
    return 0
