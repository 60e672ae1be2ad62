"""Checksums on top of a store, since neither SQLite nor etcd notices a changed bit in a value."""

from collections.abc import Mapping, Sequence

import xxhash

from tessel.records.store import Span, Store, StoreUnavailable

_CHECKSUM_BYTES = 8


class CheckedStore:
    def __init__(self, store: Store) -> None:
        self.unchecked = store
        self.damage = ""  #: The latest found.

    async def get(self, *keys: str) -> list[bytes | None]:
        found = zip(keys, await self.unchecked.get(*keys), strict=True)
        return [None if sealed is None else self._open(key, sealed) for key, sealed in found]

    async def scan(self, span: Span, limit: int = 0) -> dict[str, bytes]:
        found = await self.unchecked.scan(span, limit)
        return {key: self._open(key, sealed) for key, sealed in found.items()}

    async def commit(
        self,
        expect: Mapping[str, bytes | None],
        put: Mapping[str, bytes],
        delete: Sequence[Span] = (),
    ) -> bool:
        return await self.unchecked.commit(
            {key: None if value is None else _seal(key, value) for key, value in expect.items()},
            {key: _seal(key, value) for key, value in put.items()},
            delete,
        )

    def damaged(self, what: str) -> StoreUnavailable:
        """Take note of damage, and return the error that sends the asker to another head."""
        self.damage = f"this head's copy of the records is corrupt: {what}"
        return StoreUnavailable(self.damage)

    def _open(self, key: str, sealed: bytes) -> bytes:
        value = sealed[:-_CHECKSUM_BYTES]
        if _seal(key, value) != sealed:
            raise self.damaged(f"{key!r} fails its checksum")
        return value


def _seal(key: str, value: bytes) -> bytes:
    return value + xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key.encode()))
