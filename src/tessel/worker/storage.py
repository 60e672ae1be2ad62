"""A unit's view of the node's store: where its inputs are, and where its outputs go."""

from collections.abc import Sequence

from tessel.store.parts import Buffer, checksum, make_part, read_private
from tessel.wire.work import LARGE_BYTES, SMALL_BYTES, Body, Part, Stored

_MAX_REMEMBERED = 4096


class CorruptInput(BaseException):
    """A stored copy is damaged. This is the node's fault, never the task's."""

    def __init__(self, extent: int) -> None:
        self.extent = extent


class Inputs:
    """The stored versions that a unit reads."""

    def __init__(self, body: Body, extents: list[tuple[str, int]], verified: set[str]) -> None:
        self._inline, self._places, self._extents = body.inline, body.places, extents
        self._verified = verified  # Large files that this process has checked already.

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
            view = read_private(path, offset + start, size)
        except (FileNotFoundError, ValueError) as error:  # ValueError: the file is empty.
            raise CorruptInput(extent) from error
        if len(view) != size or (path not in self._verified and checksum(view) != expected):
            raise CorruptInput(extent)
        if size >= LARGE_BYTES:
            if len(self._verified) > _MAX_REMEMBERED:
                self._verified.clear()
            self._verified.add(path)
        return view if size > SMALL_BYTES else bytes(view)


class Outputs:
    """The versions that a unit stores."""

    def __init__(self, folder: str) -> None:
        self.stored: list[Stored] = []
        self._folder = folder
        self._small = bytearray()
        self._parts: list[Part] = []

    def add(self, version: int, buffers: Sequence[Buffer]) -> None:
        """Store the joined buffers as `version`. They may be changed once this returns."""
        if sum(map(len, buffers)) <= SMALL_BYTES:
            data = b"".join(buffers)
            self.stored.append((version, 0, len(self._small), len(data), checksum(data)))
            self._small += data
        else:
            part = make_part(buffers, self._folder)
            self._parts.append(part)
            self.stored.append((version, len(self._parts), 0, part.size, part.checksum))

    def parts(self) -> list[Part]:
        return [make_part([self._small], self._folder), *self._parts]
