"""The locks that a process holds on a file, in a form in which another can take them."""

import fcntl
import os
import struct
from typing import NamedTuple

_RANGE = struct.Struct("hhqqi0q")  # C's `struct flock`.


class Lock(NamedTuple):
    kind: str  #: FLOCK, POSIX or OFDLCK.
    is_shared: bool
    start: int
    size: int  #: 0 for all that follows.


def held_by(descriptor: int) -> list[Lock]:
    with open(f"/proc/self/fdinfo/{descriptor}") as facts:
        rows = [line.split() for line in facts if line.startswith("lock:")]
    return [
        Lock(kind, use == "READ", int(first), 0 if last == "EOF" else int(last) + 1 - int(first))
        for _, _, kind, _, use, *_, first, last in rows
        if kind in ("FLOCK", "POSIX", "OFDLCK")
    ]


def take(descriptor: int, lock: Lock) -> None:
    """Raise BlockingIOError or PermissionError if another holds it."""
    if lock.kind == "FLOCK":
        fcntl.flock(
            descriptor, fcntl.LOCK_NB | (fcntl.LOCK_SH if lock.is_shared else fcntl.LOCK_EX)
        )
    else:
        how = fcntl.F_RDLCK if lock.is_shared else fcntl.F_WRLCK
        command = fcntl.F_SETLK if lock.kind == "POSIX" else fcntl.F_OFD_SETLK
        fcntl.fcntl(descriptor, command, _RANGE.pack(how, os.SEEK_SET, lock.start, lock.size, 0))
