"""A file's mode, owner, time and attributes, which include its access lists."""

import os
import stat
from contextlib import suppress
from os import lstat
from typing import NamedTuple

from tessel.undo.records import Record

_FLAGS = "user.tessel-"  # They are not the script's, and go on changing.


class Metadata(NamedTuple):
    mode: int
    owner: int
    group: int
    attributes: dict[str, str]  #: Each value is in hexadecimal.
    time_ns: int | None = None

    @classmethod
    def of(cls, path: str) -> "Metadata":
        status, attributes = lstat(path), {}
        for name in _attributes_of(path):
            with suppress(OSError):
                attributes[name] = os.getxattr(path, name, follow_symlinks=False).hex()
        time_ns = None if stat.S_ISDIR(status.st_mode) else status.st_mtime_ns
        return cls(status.st_mode, status.st_uid, status.st_gid, attributes, time_ns)

    @classmethod
    def from_record(cls, record: Record, time_ns: int | None) -> "Metadata":
        pairs = (line.rpartition("=") for line in record.other.split("\n") if line)
        attributes = {name: value for name, _, value in pairs if not name.startswith(_FLAGS)}
        owner, group = divmod(record.c % 2**64, 2**32)
        return cls(record.a, owner, group, attributes, time_ns)

    def give_to(self, path: str) -> None:
        """Set all that differs, as far as this account may."""
        now = Metadata.of(path)
        if (now.owner, now.group) != (self.owner, self.group):
            with suppress(PermissionError):
                os.chown(path, self.owner, self.group, follow_symlinks=False)
        if now.attributes != self.attributes:
            open_up(path)
        for name in now.attributes.keys() - self.attributes.keys():
            with suppress(PermissionError):
                os.removexattr(path, name, follow_symlinks=False)
        for name, value in self.attributes.items() - now.attributes.items():
            with suppress(PermissionError):
                os.setxattr(path, name, bytes.fromhex(value), follow_symlinks=False)
        with suppress(PermissionError):
            if not stat.S_ISLNK(self.mode) and lstat(path).st_mode != self.mode:
                os.chmod(path, stat.S_IMODE(self.mode))
        if self.time_ns is not None:
            set_time(path, self.time_ns)


def set_time(path: str, time_ns: int) -> None:
    with suppress(PermissionError):  # Only its owner can.
        if (status := lstat(path)).st_mtime_ns != time_ns:
            os.utime(path, ns=(status.st_atime_ns, time_ns), follow_symlinks=False)


def is_closed(path: str) -> bool:
    """Whether this account would have to change a file's or folder's mode to change it."""
    mode = lstat(path).st_mode
    wanted = os.R_OK | os.W_OK | (os.X_OK if stat.S_ISDIR(mode) else 0)
    return not stat.S_ISLNK(mode) and not os.access(path, wanted)


def open_up(path: str) -> None:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        if is_closed(path):
            mode = lstat(path).st_mode
            os.chmod(path, stat.S_IMODE(mode) | (0o700 if stat.S_ISDIR(mode) else 0o600))


def _attributes_of(path: str) -> list[str]:
    try:
        names = os.listxattr(path, follow_symlinks=False)
    except OSError:
        return []
    return [name for name in names if not name.startswith(_FLAGS)]
