"""The gateway of etcd 3.4.16 sends no reply over 4 MiB."""

import asyncio

import msgspec
import pytest

from tessel.records.etcd import EtcdStore
from tessel.records.store import StoreUnavailable, under

RECORDS = {f"ledger/{number:02}": bytes([number]) * 10**6 for number in range(23)}


class SmallGateway:
    async def call(self, _method, request, reply):
        pairs = [{"key": f"tessel/id/{key}".encode(), "value": RECORDS[key]} for key in RECORDS]
        pairs = [one for one in pairs if request["key"] <= one["key"] < request["range_end"]]
        page = pairs[: request["limit"] or None]
        if sum(len(one["value"]) for one in page) > 2**22:
            raise StoreUnavailable("grpc: received message larger than max")
        return msgspec.convert({"kvs": page, "more": len(page) < len(pairs)}, reply)


@pytest.mark.parametrize("limit", [0, 1, 11, 64])
def test_a_scan_of_any_size_is_whole(limit):
    found = asyncio.run(EtcdStore(SmallGateway(), "id").scan(under("ledger"), limit))
    assert list(found.items()) == list(RECORDS.items())[: limit or None]
