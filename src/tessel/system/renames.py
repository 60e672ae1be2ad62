"""Knowing a folder again after it has been renamed."""

import ctypes
import glob
import os
import struct
from collections.abc import Iterator
from pathlib import PurePath

_STATX_INODE_AND_BIRTH, _STATX_BYTES, _CURRENT_FOLDER = 0x900, 256, -100
_STATX = struct.Struct("=I28xQ40xqI")  # Which fields it has, the inode, and the time of birth.


def identity_of(folder: str) -> str:
    """An inode's number is used again, but not with the same time of birth. "" if it has none."""
    found = ctypes.create_string_buffer(_STATX_BYTES)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_CURRENT_FOLDER, os.fsencode(folder), 0, _STATX_INODE_AND_BIRTH, found)
    fields, inode, seconds, nanoseconds = _STATX.unpack_from(found)
    is_known = fields & _STATX_INODE_AND_BIRTH == _STATX_INODE_AND_BIRTH and seconds
    return f"{inode} {seconds}.{nanoseconds:09}" if is_known else ""


def new_places(path: str, folder: str) -> Iterator[str]:
    """Yield where a path may be, if a `folder` at or above it was renamed or put in a neighbour."""
    rest, folder_path = glob.escape(path[len(folder) :]), PurePath(folder)
    beside, name = glob.escape(str(folder_path.parent)), glob.escape(folder_path.name)
    for pattern in f"{beside}/*{rest}", f"{beside}/*/{name}{rest}":
        yield from glob.iglob(pattern, include_hidden=True)
