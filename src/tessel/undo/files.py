"""Small facts about paths, and small durable changes of them."""

import ctypes
import errno
import hashlib
import json
import os
import shutil
import stat
from collections.abc import Collection, Container, Iterable, Iterator
from contextlib import suppress
from os import lstat, stat_result  # By name: the script's process wraps `os.lstat`.
from pathlib import Path
from typing import Any

from tessel.system import reading
from tessel.system.durable import sync_path, write_durably

_CHUNK_BYTES = 1 << 20
_MOST_SEPARATE_SYNCS = 200


def status_of(path: str) -> stat_result | None:
    try:
        return lstat(path)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
            raise
        return None


def exists(path: str) -> bool:
    return os.access(path, os.F_OK, follow_symlinks=False)


def is_folder(path: str) -> bool:
    return stat.S_ISDIR(_mode_of(path))


def is_file(path: str) -> bool:
    return stat.S_ISREG(_mode_of(path))


def _mode_of(path: str) -> int:
    try:
        return lstat(path).st_mode
    except OSError:
        return 0


def upwards(path: str) -> Iterator[str]:
    """Yield a path and the folders above it, nearest first, without the root."""
    while path not in ("", "/"):
        yield path
        path = path.rpartition("/")[0]


def is_within(path: str, tops: Container[str]) -> bool:
    while path not in tops:
        path = path.rpartition("/")[0]
        if not path:
            return False
    return path not in ("", "/")


def walk(path: str) -> Iterator[tuple[str, stat_result]]:
    """Yield what is at a path and all below it, each folder before what it holds."""
    if status := status_of(path):
        yield path, status
        if stat.S_ISDIR(status.st_mode):
            for name in names_in(path):
                yield from walk(f"{path}/{name}")


def names_in(folder: str) -> list[str]:
    try:
        return sorted(os.listdir(folder))
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return []


def outputs() -> list[str]:
    """Return where this process's standard output and error go."""
    return [os.path.realpath(f"/proc/self/fd/{descriptor}") for descriptor in (1, 2)]


def read(path: str, start: int, stop: int) -> Iterator[bytes]:
    with reading.opened(path) as file:
        while start < stop and (chunk := os.pread(file, min(stop - start, _CHUNK_BYTES), start)):
            yield chunk
            start += len(chunk)


def digest(path: str, start: int, stop: int) -> str:
    total = hashlib.sha1(usedforsecurity=False)
    for chunk in read(path, start, stop):
        total.update(chunk)
    return total.hexdigest()


def share_bytes(one: str, other: str, start: int, stop: int) -> bool:
    """Whether two files agree in a range."""
    with reading.opened(other) as file:
        for chunk in read(one, start, stop):
            if os.pread(file, len(chunk), start) != chunk:
                return False
            start += len(chunk)
    return start >= stop


def starts_with(path: str, beginning: str) -> bool:
    """Whether a file or link holds all that another does."""
    whole, part = status_of(path), lstat(beginning)
    if not whole or stat.S_IFMT(whole.st_mode) != stat.S_IFMT(part.st_mode):
        return False
    if stat.S_ISLNK(part.st_mode):
        return os.readlink(path) == os.readlink(beginning)
    if not stat.S_ISREG(part.st_mode) or os.path.samestat(whole, part):
        return True
    with suppress(PermissionError):
        return whole.st_size >= part.st_size and share_bytes(beginning, path, 0, part.st_size)
    return False


def are_equal(one: str, other: str) -> bool:
    status = status_of(one)
    return bool(status and status.st_size == lstat(other).st_size and starts_with(one, other))


def copy_range(source: str, target: int, start: int, stop: int, to: int) -> None:
    for chunk in read(source, start, stop):
        while chunk:
            done = os.pwrite(target, chunk, to)
            chunk, to = chunk[done:], to + done


def move(source: str, target: str) -> None:
    """Give a file a free path, whole or not at all, on any file system."""
    os.makedirs(os.path.dirname(target), exist_ok=True)
    if is_same_mount(os.path.dirname(source), os.path.dirname(target)):
        os.rename(source, target)
        return
    draft = f"{os.path.dirname(target)}/.tessel-undo-draft"
    Path(draft).unlink(missing_ok=True)
    shutil.copy2(source, draft, follow_symlinks=False)
    sync([draft])
    os.rename(draft, target)
    sync([os.path.dirname(target)])
    os.unlink(source)


def is_same_mount(one: str, other: str) -> bool:
    """Whether a rename could join two folders. Two mounts of one device do not allow it."""
    try:
        os.rename(f"{one}/.", f"{other}/.")  # The system compares mounts before it refuses this.
    except OSError as error:
        return error.errno != errno.EXDEV and lstat(one).st_dev == lstat(other).st_dev
    return True


def sync(paths: Iterable[str]) -> None:
    """Make files, and folders' lists of names, durable."""
    found = {path: status for path in set(paths) if (status := status_of(path))}
    plain = [p for p, s in found.items() if stat.S_ISREG(s.st_mode) or stat.S_ISDIR(s.st_mode)]
    readable = [path for path in plain if os.access(path, os.R_OK)]
    if len(readable) <= _MOST_SEPARATE_SYNCS:
        for path in readable:
            sync_path(path)
        return
    for path in {found[path].st_dev: path for path in readable}.values():
        with reading.opened(path) as file:
            if ctypes.CDLL(None, use_errno=True).syncfs(file):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)


def sync_names(paths: Collection[str]) -> None:
    sync(map(os.path.dirname, paths))


def load(path: str) -> Any:
    """Return what `store` put there, or None."""
    with suppress(FileNotFoundError, NotADirectoryError), open(path, "rb") as file:
        return json.load(file)
    return None


def store(path: str, value: object) -> None:
    write_durably(Path(path), json.dumps(value).encode())
