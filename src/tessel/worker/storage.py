"""A unit's view of the node's store: where its inputs are, and where its outputs go."""

import contextlib
import fcntl
import math
import os
import time
from collections.abc import Iterator, Sequence

from tessel.store.parts import (
    Buffer,
    checksum,
    make_part,
    move_to_part,
    read_private_from,
    remove_files,
)
from tessel.wire.work import SMALL_BYTES, Body, Part, Stored

_COSTLY_BYTES, _TRUST_SECONDS = 64 * 2**20, 5.0
_STAMP_SECONDS = 86_400  # Ahead of the clock.
_MAX_MESSAGE_BYTES = 128 * 2**20  # Past this, even modest outputs reach the node as files.


class CorruptInput(BaseException):
    """A stored copy is damaged. This is the node's fault, never the task's."""

    def __init__(self, extent: int) -> None:
        self.extent = extent


class Inputs:
    """The stored versions that a unit reads."""

    def __init__(self, body: Body, extents: list[tuple[str, int]]) -> None:
        self._inline, self._places, self._extents = body.inline, body.places, extents

    def identity(self, version: int) -> tuple[int, int]:
        """Return a key for caches. A version's number is not one: a lost attempt may differ."""
        if version in self._inline:
            return version, checksum(self._inline[version])
        return version, self._places[version][3]

    def read(self, version: int) -> bytes | memoryview:
        """Return a version's bytes. Above SMALL_BYTES they are aligned, private and writable."""
        if version in self._inline:
            return self._inline[version]
        extent, start, size, expected = self._places[version]
        path, offset = self._extents[extent]
        try:
            with open(path, "rb", buffering=0) as file:
                view = read_private_from(file.fileno(), offset + start, size)
                intact = len(view) == size and _has_checksum(view, expected, file.fileno())
        except (FileNotFoundError, ValueError) as error:  # ValueError: the file is empty.
            raise CorruptInput(extent) from error
        if not intact:
            raise CorruptInput(extent)
        return view if size > SMALL_BYTES else bytes(view)


def _has_checksum(view: memoryview, expected: int, file: int) -> bool:
    """A huge file is checked by one of the node's workers, for all that want it just then.

    That worker dates the file in the future, a stamp that any write to it removes.
    """
    if len(view) < _COSTLY_BYTES:
        return checksum(view) == expected
    with _locked(file):
        if 0 <= time.time() + _STAMP_SECONDS - os.fstat(file).st_mtime < _TRUST_SECONDS:
            return True
        if checksum(view) != expected:
            return False
        with contextlib.suppress(OSError):
            os.utime(file, (time.time(), time.time() + _STAMP_SECONDS))
        return True


@contextlib.contextmanager
def _locked(file: int) -> Iterator[None]:
    with contextlib.suppress(OSError):  # Where there are no locks, some checks are made twice.
        fcntl.flock(file, fcntl.LOCK_EX)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):  # Closing is not enough: a mapping shares the lock.
            fcntl.flock(file, fcntl.LOCK_UN)


class Outputs:
    """The versions that a unit stores."""

    def __init__(self, folder: str) -> None:
        self._folder = folder
        self._bytes = 0
        self._added: list[tuple[int, bytes | Part]] = []

    def add(self, version: int, buffers: Sequence[Buffer]) -> None:
        """Store the joined buffers as `version`. They may be changed once this returns."""
        if sum(map(len, buffers)) <= SMALL_BYTES:
            self._added.append((version, b"".join(buffers)))
        else:
            part = make_part(buffers, self._folder, to_file=self._bytes > _MAX_MESSAGE_BYTES)
            self._bytes += len(part.data)
            self._added.append((version, part))

    def add_file(self, version: int, path: str) -> None:
        """Store a file of at least LARGE_BYTES as `version`, by moving it. It must be closed."""
        self._added.append((version, move_to_part(path, self._folder)))

    def take(self, below: float = math.inf) -> tuple[list[Stored], list[Part]]:
        """Remove the versions numbered below `below`, and return them as the node takes them.

        Another thread may be adding later versions meanwhile.
        """
        added = self._added[:]
        stored: list[Stored] = []
        small, parts = bytearray(), []
        for version, content in dict(added).items():  # A report may have been amended.
            if version >= below:
                continue
            if isinstance(content, bytes):
                stored.append((version, 0, len(small), len(content), checksum(content)))
                small += content
            else:
                parts.append(content)
                stored.append((version, len(parts), 0, content.size, content.checksum))
        parts.insert(0, make_part([small], self._folder))
        self._added[: len(added)] = [entry for entry in added if entry[0] >= below]
        return stored, parts

    def abandon(self) -> None:
        remove_files(content for _, content in self._added if isinstance(content, Part))
