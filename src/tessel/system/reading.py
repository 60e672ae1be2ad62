"""Reading a user's file, and leaving this process's locks on it as they are.

Closing any descriptor of a file drops them, SQLite's among them. So one stays open while they last.
"""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import stat  # By name: the script's process wraps `os.stat`.

#: Set in the script's process, once it has used `fcntl` or SQLite.
may_hold_locks = False
_LOCK = struct.Struct("hhqqi4x")
_kept: dict[int, os.stat_result] = {}  # By descriptor.


@contextmanager
def opened(path: str | os.PathLike[str], flags: int = 0) -> Iterator[int]:
    descriptor = _take_kept(path) if _kept else None
    if descriptor is None:
        descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        yield descriptor
    finally:
        _release(descriptor)


def close_unlocked() -> None:
    """Close what was kept for locks that have gone."""
    for descriptor in list(_kept):
        if _kept.pop(descriptor, None):
            _release(descriptor)


def is_locked(descriptor: int) -> bool:
    """Whether this process has a POSIX lock on the file."""
    with suppress(OSError):
        wanted = _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        found = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, wanted) if may_hold_locks else b""
        if found and _LOCK.unpack(found)[0] != fcntl.F_UNLCK:
            if _LOCK.unpack(found)[-1] == os.getpid():
                return True
            ours = str(os.getpid()), str(os.fstat(descriptor).st_ino)
            with open("/proc/locks") as locks:
                rows = (row for row in map(str.split, locks) if row[1] == "POSIX")
                return any((row[4], row[5].rpartition(":")[2]) == ours for row in rows)
    return False


def _take_kept(path: str | os.PathLike[str]) -> int | None:
    close_unlocked()
    status = stat(path)
    for descriptor, kept in _kept.copy().items():
        if os.path.samestat(status, kept) and _kept.pop(descriptor, None) is not None:
            os.lseek(descriptor, 0, os.SEEK_SET)
            return descriptor
    return None


def _release(descriptor: int) -> None:
    if may_hold_locks and is_locked(descriptor):
        _kept[descriptor] = os.fstat(descriptor)
    else:
        os.close(descriptor)
