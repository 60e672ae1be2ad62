"""Small questions about paths, and the placeholders that stand for files which are set aside."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import access, lstat  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_ISDIR, S_ISLNK, S_IWUSR

from tessel.undo import is_placeholder

MAX_SEPARATE_SYNCS = 200  #: For more files than this, `sync_file_system` is quicker.


def exists(path: str) -> bool:
    return access(path, os.F_OK, follow_symlinks=False)


def refuse_placeholder(path: str, index: list[tuple[str, int, int]]) -> None:
    """Raise if a tree that is about to be used holds another job's placeholder."""
    for name, mode, _ in index:
        if S_ISLNK(mode) and is_placeholder(path + name):
            raise RuntimeError(
                f"another Tessel job is writing {path}{name}, or was cut off while it did; wait "
                "for that job, or run it again"
            )


@contextmanager
def opened(*folders: str) -> Iterator[None]:
    """Make those of this account's folders that are read-only writable for a while."""
    modes = {}
    for folder in folders:
        with suppress(OSError):
            if S_ISDIR(mode := lstat(folder).st_mode) and not access(folder, os.W_OK):
                os.chmod(folder, S_IMODE(mode) | S_IWUSR)
                modes[folder] = S_IMODE(mode)
    try:
        yield
    finally:
        for folder in filter(exists, modes):
            os.chmod(folder, modes[folder])


def sync_file_system(folder: str) -> None:
    while not exists(folder):
        folder = os.path.dirname(folder)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), folder)
    finally:
        os.close(descriptor)
