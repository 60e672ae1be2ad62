"""Which of the script's objects and earlier versions a version's objects may have been."""

from collections.abc import Iterable, Sequence
from typing import Any

from tessel.values.residue import INPUT_STEP

#: First versions, each times `INPUT_STEP`, and serials of the script's objects.
Line = tuple[int, ...]


class Lineage:
    def __init__(self) -> None:
        self._lines: dict[int, Line] = {}  # By version, of written ones.

    def of(self, version: int) -> Line:
        return self._lines.get(version) or (version * INPUT_STEP,)

    def note_call(self, first: int, writes: Sequence[Any], objects: Iterable[Line]) -> None:
        """`objects` are those of the script's that it writes, and that calls have had before."""
        ancestors = tuple(dict.fromkeys(root for line in objects for root in line))
        for version, write in enumerate(writes, first):
            self._lines[version] = self.of(write) if type(write) is int else ancestors

    def forget(self, versions: Iterable[int]) -> None:
        for version in versions if self._lines else ():
            self._lines.pop(version, None)
