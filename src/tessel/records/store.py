"""What the records need of a store: linearizable reads, and conditional, durable writes."""

from collections.abc import Mapping, Sequence
from typing import Protocol

Span = tuple[str, str]  #: The keys from the first up to, but not including, the second.


class StoreUnavailable(Exception):
    """The store gave no answer. A write that ends this way may have landed, or may yet."""


class Store(Protocol):
    async def get(self, *keys: str) -> list[bytes | None]:
        """Return the values that the keys all had at one instant."""

    async def scan(self, span: Span, limit: int = 0) -> dict[str, bytes]:
        """Return the keys in a span, or the first `limit` of them, in order, with their values."""

    async def commit(
        self,
        expect: Mapping[str, bytes | None],
        put: Mapping[str, bytes],
        delete: Sequence[Span] = (),
    ) -> bool:
        """Write all of it if each key in `expect` has that value (None: no value), else nothing."""

    async def close(self) -> None: ...


def only(key: str) -> Span:
    return key, key + "\x01"


def under(folder: str) -> Span:
    """Return the span of the keys that start with `folder` and a slash."""
    return folder + "/", folder + "0"
