"""The open files that a scout goes on with.

It starts with /dev/null in each descriptor's place. Files and folders are then opened again in its
own view, at the same offsets. Pipes, sockets and terminals are not.
"""

import fcntl
import os
from collections.abc import Container
from contextlib import suppress
from posix import open as open_path  # The ones in `os` are watched.
from posix import readlink
from stat import S_ISCHR, S_ISDIR, S_ISREG
from typing import NamedTuple

from tessel.system.memory_files import memory_file

#: Each scout would have to copy a larger one, if it has no name or is only written, like a log.
_MOST_COPIED_BYTES = 2**20
_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_PATH
_MEMORY_DEVICES = 1  # The major number of /dev/urandom and its like.


class Open(NamedTuple):
    number: int
    path: str
    flags: int
    offset: int
    content: bytes | None  #: If it has no name.

    @property
    def is_written(self) -> bool:
        return bool(self.flags & os.O_ACCMODE) and self.content is None


def survey(kept: Container[int]) -> list[Open]:
    """Call this before the fork. A child shares its parent's offsets, which then move on."""
    found = []
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if number not in kept and number not in (1, 2) and (each := _describe(number)):
                found.append(each)
    return found


def _describe(number: int) -> Open | None:
    status = os.fstat(number)
    is_device = S_ISCHR(status.st_mode) and os.major(status.st_rdev) == _MEMORY_DEVICES
    if not (S_ISREG(status.st_mode) or S_ISDIR(status.st_mode) or is_device):
        return None
    path, flags = readlink(f"/proc/self/fd/{number}"), fcntl.fcntl(number, fcntl.F_GETFL)
    if not S_ISREG(status.st_mode) or flags & os.O_PATH:
        return None if path == os.devnull else Open(number, path, flags & os.O_PATH, 0, None)
    offset, is_small = os.lseek(number, 0, os.SEEK_CUR), status.st_size <= _MOST_COPIED_BYTES
    if not status.st_nlink:
        content = os.pread(number, status.st_size, 0) if is_small else None
        return None if content is None else Open(number, "", flags, offset, content)
    is_log = flags & os.O_ACCMODE == os.O_WRONLY or flags & os.O_APPEND
    return Open(number, path, flags, offset, None) if is_small or not is_log else None


def reopen(files: list[Open]) -> None:
    for each in files:
        with suppress(OSError):
            if each.content is None:
                source = open_path(each.path, each.flags & _KEPT_FLAGS)
            else:
                os.write(source := memory_file(b"copy"), each.content)
                fcntl.fcntl(source, fcntl.F_SETFL, each.flags & os.O_APPEND)
            os.dup2(source, each.number, os.get_inheritable(each.number))
            os.close(source)
            os.lseek(each.number, each.offset, os.SEEK_SET)
