"""The store of a cluster with several heads. Its keys share a prefix, so etcd can be shared."""

import operator
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from tessel.records.gateway import AT_QUOTA, Gateway
from tessel.records.store import Span, StoreUnavailable

_TOO_LARGE, _FIRST_PAGE_KEYS = "message larger than max", 8192


class _Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""


class _Range(msgspec.Struct):
    kvs: list[_Pair] = []
    more: bool = False


class _Response(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _Transaction(msgspec.Struct):
    succeeded: bool = False
    responses: list[_Response] = []


class EtcdStore:
    def __init__(self, gateway: Gateway, cluster_id: str) -> None:
        #: While this is set, only commits that delete are let through. At its quota, etcd would
        #: refuse those too, and no job could be finished or discarded to make room.
        self.nearly_full = ""
        self.alarm = ""  #: The error, once etcd has refused a commit for its quota.
        self._gateway = gateway
        self._prefix = f"tessel/{cluster_id}/".encode()

    async def get(self, *keys: str) -> list[bytes | None]:
        reads = [{"request_range": {"key": self._key(key)}} for key in keys]
        reply: _Transaction = await self._gateway.call("kv/txn", {"success": reads}, _Transaction)
        found = [response.response_range.kvs for response in reply.responses]
        return [pairs[0].value if pairs else None for pairs in found]

    async def scan(self, span: Span, limit: int = 0) -> dict[str, bytes]:
        """Some gateways send 4 MiB at most, so it may take several reads."""
        found: dict[str, bytes] = {}
        keys, page, start = self._range(span), limit, len(self._prefix)
        while True:
            page = min(page, limit - len(found)) if limit else page
            try:
                reply: _Range = await self._gateway.call(
                    "kv/range", {**keys, "limit": page}, _Range
                )
            except StoreUnavailable as error:
                if _TOO_LARGE not in str(error) or page == 1:
                    raise
                page = page // 2 or _FIRST_PAGE_KEYS
                continue
            found |= {pair.key[start:].decode(errors="replace"): pair.value for pair in reply.kvs}
            if not (reply.more and reply.kvs) or 0 < limit <= len(found):
                return found
            keys["key"] = reply.kvs[-1].key + b"\0"

    async def commit(
        self,
        expect: Mapping[str, bytes | None],
        put: Mapping[str, bytes],
        delete: Sequence[Span] = (),
    ) -> bool:
        refusal = "" if delete else self.nearly_full
        writes: list[Any] = [{"request_delete_range": self._range(span)} for span in delete]
        writes += [{"request_put": {"key": self._key(key), "value": put[key]}} for key in put]
        # Even a refused commit is compared, since it may repeat one whose answer was lost.
        compare = [self._compare(*pair) for pair in expect.items()]
        request = {"compare": compare, "success": [] if refusal else writes}
        try:
            reply: _Transaction = await self._gateway.call("kv/txn", request, _Transaction)
        except StoreUnavailable as error:
            self.alarm = str(error) if AT_QUOTA in str(error) else self.alarm
            raise
        if refusal and reply.succeeded:
            raise StoreUnavailable(refusal)
        return reply.succeeded

    async def has_damaged_keys(self) -> bool:
        """Look outside our prefix, in an etcd of our own. A key that a person put there is none."""
        before, after = (b"\0", self._prefix), (self._key("\x7f"), b"\0")
        for key, end in before, after:
            request = {"key": key, "range_end": end, "keys_only": True}
            reply: _Range = await self._gateway.call("kv/range", request, _Range)
            if any(self._seems_ours(pair.key) for pair in reply.kvs):
                return True
        return False

    async def close(self) -> None:
        await self._gateway.close()

    def _seems_ours(self, key: bytes) -> bool:
        """Damage leaves part of the prefix, or else bytes that are no text."""
        alike = sum(map(operator.eq, key, self._prefix))
        text = key.decode(errors="surrogateescape")
        return alike > len(self._prefix) // 2 or not text.isprintable()

    def _compare(self, key: str, value: bytes | None) -> dict[str, Any]:
        if value is None:
            return {"key": self._key(key), "target": "VERSION", "version": 0}
        return {"key": self._key(key), "target": "VALUE", "value": value}

    def _range(self, span: Span) -> dict[str, bytes]:
        return {"key": self._key(span[0]), "range_end": self._key(span[1])}

    def _key(self, key: str) -> bytes:
        return self._prefix + key.encode()
