"""Folding runs of a ledger's entries into volumes.

A job of long tasks appends about one entry for each task, and in etcd a key costs more than such an
entry. So the appender compresses what it has written, and has the heads keep that in its place.
Readers unfold it, and get the very entries that were appended.
"""

import zlib
from collections.abc import Awaitable, Callable

from msgspec.msgpack import decode, encode

from tessel.protocol.heads import MAX_VOLUME_ENTRIES, Volume

VOLUME_BYTES = 256 * 1024  #: With the largest entry on top, it must fit etcd's limit of 1.5 MiB.


class Folder:
    """Gathers the entries of one run, as they become durable."""

    def __init__(self) -> None:
        self._entries: list[bytes] = []
        self._end = self._bytes = 0

    def add(self, index: int, entry: bytes) -> tuple[int, list[bytes]] | None:
        """Return the arguments of `fold`, if there is enough for a volume."""
        if index < self._end:  # It was appended twice.
            return None
        if index > self._end:
            self._entries, self._bytes = [], 0
        self._entries.append(entry)
        self._end, self._bytes = index + 1, self._bytes + len(entry)
        if self._bytes < VOLUME_BYTES and len(self._entries) < MAX_VOLUME_ENTRIES:
            return None
        entries, self._entries, self._bytes = self._entries, [], 0
        return self._end - len(entries), entries


def fold(first: int, entries: list[bytes]) -> Volume:
    return Volume(first, first + len(entries), zlib.compress(encode(entries), level=1))


def unfold(volume: Volume) -> list[bytes]:
    return decode(zlib.decompress(volume.data), type=list[bytes])


async def read_all(
    read_page: Callable[[int], Awaitable[tuple[list[bytes | Volume], int]]],
) -> list[bytes]:
    """Return a whole ledger. `read_page(first)` gives some of it, and its length."""
    entries: list[bytes] = []
    while True:
        items, length = await read_page(len(entries))
        for item in items:
            if isinstance(item, bytes):
                entries.append(item)
            else:
                entries[item.first :] = unfold(item)
        if len(entries) >= length:
            return entries
