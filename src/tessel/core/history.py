"""Noticing that the heads' records have gone back in time.

After each append, and before the script hears of it, the nodes that hold what it recorded are told
the ledger's position: its length, and a digest of all its entries. A node whose position is not one
of this ledger's has seen entries that the heads have lost. Lengths alone would not do, since a
ledger that was put back grows again, if only by the entries of runs that are then stopped.
"""

from array import array
from collections.abc import Iterable, Iterator

import xxhash

from tessel.protocol.nodes import Position


class History:
    def __init__(self) -> None:
        self._digests = array("Q", [0])  # By length.

    @classmethod
    def of(cls, entries: Iterable[bytes]) -> "History":
        history = cls()
        for entry in entries:
            history.add(entry)
        return history

    def __contains__(self, position: Position) -> bool:
        length, digests = position.length, self._digests
        return length < len(digests) and position.digest in (digests[length], 0)

    @property
    def position(self) -> Position:
        return Position(len(self._digests) - 1, self._digests[-1])

    def add(self, entry: bytes) -> None:
        self._digests.append(xxhash.xxh3_64_intdigest(entry, self._digests[-1]))

    def replay(self, entries: Iterable[bytes]) -> Iterator[bytes]:
        """Add the entries as they are passed on."""
        for entry in entries:
            self.add(entry)
            yield entry
