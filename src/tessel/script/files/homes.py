"""A job's *home*: the folder for its runs' journals, and the lock by which they take turns."""

import ctypes
import fcntl
import json
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from os import lstat  # By name, because the one in `os` gets wrapped.
from pathlib import Path

import xxhash

from tessel.launch import embedded
from tessel.script.files import waking
from tessel.wire.durable import write_durably
from tessel.wire.locks import lock_if_supported, no_locks
from tessel.wire.renames import identity_of

_OPENING_LINES = 3  # Of a journal.
_holders: set[tuple[str, int, int]] = set()  # Of locks: the home, the process and the thread.


def home_of(name: str, cluster: str) -> str:
    """Return the folder for a job's journals."""
    key = xxhash.xxh3_64_hexdigest(os.fsencode(f"{name} {cluster}"))
    home = os.environ.get("TESSEL_HOME") or os.path.expanduser("~/.cache/tessel")
    return os.path.realpath(f"{home}/originals/{key}")


def place_of(title: str, directory: str, cluster: str) -> str:
    """Return what the jobs of one command, folder and cluster share, whatever their names."""
    is_embedded = Path(cluster).parent == embedded.home() / "jobs"
    parts = title, directory, identity_of(directory), "" if is_embedded else cluster
    return xxhash.xxh3_64_hexdigest(ascii(parts).encode())


def strays(home: str, place: str) -> list[str]:
    """Return the journals of a place that lie in other homes.

    A job that has moved keeps its name, and so its home. If it is lost, the next gets another.
    """
    found, line = [], json.dumps(["place", place]).encode() + b"\n"
    for file in Path(home).parent.glob("*/*.log"):
        with suppress(OSError), file.open("rb") as log:
            if str(file.parent) != home and line in islice(log, _OPENING_LINES):
                found.append(str(file))
    return found


class EndMark:
    """Says that a job which has overwritten its inputs was about to finish.

    It lasts from before the heads finish the job until the last moment of the process. A run that
    finds it, and is another job, knows that the last one finished and could not say so.
    """

    def __init__(self, home: str) -> None:
        self._file = Path(f"{home}.ending")

    def job(self) -> str:
        with suppress(FileNotFoundError):
            return self._file.read_text()
        return ""

    def set(self, job: str) -> None:
        write_durably(self._file, job.encode())

    def clear(self) -> None:
        self._file.unlink(missing_ok=True)

    def clear_at_exit(self) -> None:
        at_last("unlink", bytes(self._file))


class _StreamFunctions(ctypes.Structure):
    _fields_ = [(name, ctypes.c_void_p) for name in ("read", "write", "seek", "close")]


def at_last(function: str, path: bytes, name: bytes = b"") -> None:
    """Have the C library call `function(path, name)` as the last thing that this process does.

    Finalizers, exit handlers and destructors can take any time, and a kill among them must find the
    step not taken. Only the flushing of streams comes after those, so this is a stream's `write`.
    """
    library = ctypes.CDLL(None)
    library.strdup.restype = library.fopencookie.restype = ctypes.c_void_p
    functions = _StreamFunctions(write=ctypes.cast(library[function], ctypes.c_void_p))
    stream = library.fopencookie(ctypes.c_void_p(library.strdup(path)), b"w", functions)
    size = ctypes.c_size_t(len(name) + 1)
    library.fwrite(name, ctypes.c_size_t(1), size, ctypes.c_void_p(stream))


@contextmanager
def locked(home: str) -> Iterator[None]:
    """Exclude the job's other runs, and this one's other threads."""
    if (holder := (home, os.getpid(), threading.get_ident())) in _holders:
        yield
        return
    while True:
        descriptor = open_in_home(f"{home}/lock", os.O_RDWR)
        try:
            if not waking.lock(descriptor):
                raise no_locks(home, "TESSEL_HOME")
            if _is_still_named(descriptor, f"{home}/lock"):
                _holders.add(holder)
                yield
                return
        finally:
            _holders.discard(holder)
            lock_if_supported(descriptor, fcntl.LOCK_UN)  # A forked child may share it.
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
