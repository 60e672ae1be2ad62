"""A job's *home*: the folder for its runs' journals, and the lock by which they take turns."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from os import lstat  # By name, because the one in `os` gets wrapped.

import xxhash


def home_of(name: str) -> str:
    """Return the folder for the journals of the job `name`, which also names its cluster."""
    home = os.environ.get("TESSEL_HOME") or os.path.expanduser("~/.cache/tessel")
    return os.path.realpath(f"{home}/originals/{xxhash.xxh3_64_hexdigest(os.fsencode(name))}")


@contextmanager
def locked(home: str) -> Iterator[None]:
    """Exclude the job's other runs."""
    while True:
        descriptor = open_in_home(f"{home}/lock", os.O_RDWR)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            if _is_still_named(descriptor, f"{home}/lock"):
                yield
                return
        finally:
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # A forked child may share the descriptor.
            os.close(descriptor)


def remove_if_unused(home: str) -> None:
    """Call it last under `locked`. Another run may be starting, or awaiting the lock."""
    if os.listdir(home) == ["lock"]:
        os.unlink(f"{home}/lock")
        with suppress(OSError):
            os.rmdir(home)


def open_in_home(file: str, flags: int) -> int:
    """Open a file in a home, which a run that is ending may remove at any moment."""
    while True:
        try:
            return os.open(file, flags | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        except FileNotFoundError:
            with suppress(FileExistsError):
                os.makedirs(os.path.dirname(file), 0o700)


def _is_still_named(descriptor: int, path: str) -> bool:
    try:
        return os.path.samestat(os.fstat(descriptor), lstat(path))
    except OSError:
        return False
