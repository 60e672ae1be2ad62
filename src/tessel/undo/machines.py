"""Telling whether a folder, or the memory that cached it, is the same as before."""

import ctypes
import os
import socket
import struct
from contextlib import suppress
from os import lstat

_CURRENT_FOLDER, _NO_FOLLOW, _STATX_BYTES = -100, 0x100, 256
_BIRTH, _MOUNT, _UNIQUE_MOUNT = 0x800, 0x1000, 0x4000
_STATX = struct.Struct("=I76xqI52xQ")  # Which fields it has, the time of birth, and the mount.
_LIBRARY = ctypes.CDLL(None)


def birth_of(path: str) -> int:
    """Return 0 where the file system keeps no such time."""
    fields, seconds, nanoseconds, _ = _statx(path)
    return seconds * 10**9 + nanoseconds if fields & _BIRTH else 0


def identity_of(folder: str) -> list[int]:
    """Return what a rename keeps, and a copy does not."""
    return [lstat(folder).st_ino, birth_of(folder)]


def is_same(one: list[int], other: list[int]) -> bool:
    """Compare identities. One machine may see times of birth where another does not."""
    return one[0] == other[0] and (one[1] == other[1] or 0 in (one[1], other[1]))


def host() -> str:
    return socket.gethostname()


def boot() -> str:
    with suppress(OSError), open("/proc/sys/kernel/random/boot_id") as file:
        return file.read().strip()
    return host()


def cache_of(folder: str) -> str:
    """Return what stays the same for as long as unsynced writes to a folder are not lost."""
    return f"{boot()} {_statx(folder)[3]}"


def _statx(path: str) -> tuple[int, int, int, int]:
    found = ctypes.create_string_buffer(_STATX_BYTES)
    wanted = _BIRTH | _MOUNT | _UNIQUE_MOUNT
    _LIBRARY.statx(_CURRENT_FOLDER, os.fsencode(path), _NO_FOLLOW, wanted, found)
    return _STATX.unpack_from(found)
