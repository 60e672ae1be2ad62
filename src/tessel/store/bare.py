"""A large extent's file that has become the very file which it stands for.

A lone file's version is the file and a short tail, which follows from its size and permissions. So
a worker can give the store's file those permissions, cut off the tail, and link it into its tasks'
views. That can happen at any moment, so whoever reads such an extent gets its end from here.
"""

import fcntl
import os
import time

from tessel.store.parts import read_private_from
from tessel.trees import tree
from tessel.trees.tree import Buffer, Joined

BARE_FROM_BYTES = 8 * 2**20
END_BYTES = 64  #: More than any such tail.
_AGE_NS = 4 * 10**9  # So that any write changes its time, however coarse the clock.


def read_end(descriptor: int, size: int) -> bytes:
    """Return the last `END_BYTES` of an extent of `size`."""
    start = size - END_BYTES
    end = os.pread(descriptor, END_BYTES, start)
    status = os.fstat(descriptor)  # Afterwards, since cutting a file first changes its size.
    if not start <= status.st_size < size:
        return end
    return end[: status.st_size - start] + tree.tail_of(status.st_mode, status.st_size)


def read_path_version(descriptor: int, start: int, size: int) -> Buffer | Joined:
    """Return stored bytes that may be a lone file's."""
    if size < BARE_FROM_BYTES:
        return read_private_from(descriptor, start, size)
    return Joined([read_private_from(descriptor, 0, size - END_BYTES), read_end(descriptor, size)])


def read_path_file(path: str, start: int, size: int) -> Buffer | Joined:
    with open(path, "rb", buffering=0) as file:
        return read_path_version(file.fileno(), start, size)


def lay_bare(path: str, mode: int, size: int, lock: str, time_ns: int | None = None) -> None:
    """Turn an extent's file, whose checksum is right, into its lone file. May raise OSError."""
    with open(lock, "ab") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        if os.stat(path).st_size == size:
            return
        with open(path, "r+b", buffering=0) as file:
            os.fchmod(file.fileno(), mode)
            if os.fstat(file.fileno()).st_mode != mode:
                raise OSError(f"{path} cannot have other permissions")
            file.truncate(size)
            old = os.fstat(file.fileno()).st_ctime_ns - _AGE_NS
            os.utime(file.fileno(), ns=(time.time_ns(), time_ns or old))
