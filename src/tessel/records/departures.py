"""Which nodes have left lately, as the heads record it.

The count only rises. Beside it are the names behind its latest rises, so that an append can be let
through if it rests on none of those nodes. A rise whose names are not known may be anyone's.
"""

from collections.abc import Collection

import msgspec
from msgspec.msgpack import decode, encode

from tessel.protocol.heads import ANYONE

KEYS = COUNT_KEY, NAMES_KEY = "departures", "departed"
_MOST_NAMES = 2048


class DepartureLog(msgspec.Struct, array_like=True):
    count: int = 0
    rises: list[list[str]] = []  #: The latest ones, of which the last led to `count`.

    @classmethod
    def read(cls, count: bytes | None, names: bytes | None) -> "DepartureLog":
        """Take the values of `KEYS`. Releases up to 0.5.0 raised the count, and kept no names."""
        log = decode(names, type=cls) if names else cls()
        return log if log.count == int(count or 0) else cls(int(count or 0))

    def since(self, count: int) -> set[str]:
        """Return the nodes that have left since the count was that."""
        behind = max(0, self.count - count)
        if behind > len(self.rises):
            return {ANYONE}
        return set[str]().union(*self.rises[len(self.rises) - behind :])

    def raised(self, names: Collection[str]) -> dict[str, bytes]:
        """Return the values of `KEYS` after one more rise."""
        rises = [*self.rises, sorted(names)]
        surplus = sum(map(len, rises)) - _MOST_NAMES
        while surplus > 0:
            surplus -= len(rises.pop(0))
        log = DepartureLog(self.count + 1, rises)
        return {COUNT_KEY: stored_count(log.count) or b"", NAMES_KEY: encode(log)}


def stored_count(count: int) -> bytes | None:
    return b"%d" % count if count else None
