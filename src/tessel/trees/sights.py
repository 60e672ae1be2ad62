"""What is at a path, in a form that a worker and the script can compare."""

import os
import time
from collections.abc import Iterable
from enum import IntEnum
from os import lstat, stat_result  # By name: the script's process wraps `os.lstat`.
from stat import S_ISDIR, S_ISLNK, S_ISREG

import msgspec
import xxhash

from tessel.system import reading
from tessel.trees.tree import Tree

#: A file up to this size is always known by its content.
SMALL_FILE_BYTES = 2**20
_MAX_CACHED = 16384
_COARSEST_TICK_SECONDS = 2.0
_OWN_NAMES = (".tessel-", ".nfs")


class Shape(IntEnum):
    MISSING = 0
    FOLDER = 1
    FILE = 2
    LINK = 3
    OTHER = 4
    ANYTHING = 5  #: The task asked only whether it is there.
    UNSTEADY = 6  #: It changed while the task ran, so there is no telling what the task found.


class Sight(msgspec.Struct, array_like=True, frozen=True, gc=False):
    shape: Shape
    size: int = 0
    digest: int = 0  #: Of a file's content, a link's target or a folder's names. 0 if not taken.
    mtime_ns: int = 0  #: Only of a large file on disk.


MISSING, FOLDER, UNSTEADY = Sight(Shape.MISSING), Sight(Shape.FOLDER), Sight(Shape.UNSTEADY)
Identity = tuple[int, int, int, int, int]


def status_of(path: str) -> stat_result | None:
    try:
        return lstat(path or "/")
    except OSError:
        return None


def identity(status: stat_result) -> Identity:
    return status.st_mode, status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


def identity_of(path: str) -> Identity | None:
    status = status_of(path)
    return status and identity(status)


def users_names(names: Iterable[str]) -> set[str]:
    return {name for name in names if not name.startswith(_OWN_NAMES)}


def names_in(folder: str) -> set[str]:
    try:
        return users_names(os.listdir(folder or "/"))
    except OSError:
        return set()


def listing(names: Iterable[str]) -> Sight:
    return Sight(Shape.FOLDER, 0, xxhash.xxh3_64_intdigest(os.fsencode("/".join(sorted(names)))))


def in_tree(content: Tree, part: str = "") -> Sight:
    """Return what a tree has at `part`."""
    if (item := content.item(part)) is None:
        return MISSING
    mode, data = item
    if S_ISDIR(mode):
        return FOLDER
    shape = Shape.LINK if S_ISLNK(mode) else Shape.FILE
    return Sight(shape, len(data), xxhash.xxh3_64_intdigest(data))


class Viewer:
    """Takes sights of the disk, and reads a file again only if it may have changed.

    A change within one tick of the file system's clock leaves a file's times as they were. So a
    digest is trusted only if it was taken well after those times were first seen.
    """

    def __init__(self) -> None:
        self._seen: dict[str, tuple[Identity, float, int]] = {}  # Since when; a trusted digest.

    def sight(self, path: str, status: stat_result | None, *, whole: bool = False) -> Sight:
        """`whole` asks for a large file's digest too."""
        if status is None:
            return MISSING
        if S_ISDIR(status.st_mode):
            return FOLDER
        is_large = status.st_size > SMALL_FILE_BYTES
        try:
            if S_ISLNK(status.st_mode):
                target = os.readlink(os.fsencode(path))
                return Sight(Shape.LINK, len(target), xxhash.xxh3_64_intdigest(target))
            if not S_ISREG(status.st_mode):
                return Sight(Shape.OTHER)
            digest = self._digest(path, status) if whole or not is_large else 0
        except PermissionError:
            return Sight(Shape.FILE, status.st_size, 0, status.st_mtime_ns)
        except OSError:
            return UNSTEADY
        return Sight(Shape.FILE, status.st_size, digest, status.st_mtime_ns * is_large)

    def _digest(self, path: str, status: stat_result) -> int:
        now, current = time.monotonic(), identity(status)
        known, since, digest = self._seen.get(path) or (None, now, 0)
        if known != current:
            since, digest = now, 0
        if digest:
            return digest
        with reading.opened(path) as descriptor:
            hasher = xxhash.xxh3_64()
            while chunk := os.read(descriptor, min(status.st_size + 1, SMALL_FILE_BYTES)):
                hasher.update(chunk)
        digest = hasher.intdigest()
        if len(self._seen) >= _MAX_CACHED:
            self._seen.clear()
        # A large file goes by its size and time in any case.
        is_trusted = now - since > _COARSEST_TICK_SECONDS or status.st_size > SMALL_FILE_BYTES
        self._seen[path] = current, since, digest * is_trusted
        return digest
