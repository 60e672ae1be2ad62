"""Keeps an etcd member within its quota. Tessel reads no history, so all of it can go."""

import logging
import random

import msgspec

from tessel.protocol.sizes import format_size
from tessel.records.etcd import EtcdStore
from tessel.records.gateway import Gateway

_FULL_SHARE = 0.75
_DEFRAGMENT_SECONDS = 300.0

log = logging.getLogger(__name__)


class _Header(msgspec.Struct):
    member_id: int
    revision: int = 0


class _Status(msgspec.Struct, rename="camel"):
    header: _Header
    leader: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []  # Includes the alarms.


class Upkeep:
    def __init__(self, gateway: Gateway, store: EtcdStore, quota: int) -> None:
        self._gateway, self._store, self._quota = gateway, store, quota
        self._compacted = 0

    async def run_once(self) -> None:
        """Raises StoreUnavailable."""
        status: _Status = await self._gateway.call("maintenance/status", {}, _Status)
        full = status.db_size_in_use > _FULL_SHARE * self._quota
        self._store.nearly_full = self._advice(status) if full else ""
        revision = status.header.revision
        if status.leader == status.header.member_id and revision > self._compacted:
            self._compacted = revision
            await self._gateway.call("kv/compaction", {"revision": revision})
        alarmed = any("NOSPACE" in error for error in status.errors)
        unused = status.db_size - status.db_size_in_use
        # Free pages are reused, and defragmenting stalls the member, so it waits for a good reason.
        if alarmed or unused > max(self._quota / 8, status.db_size_in_use):
            log.info("defragmenting etcd, to free %s", format_size(unused))
            await self._gateway.call("maintenance/defragment", {}, seconds=_DEFRAGMENT_SECONDS)
        if alarmed:
            await self._clear_alarms()
        elif full:
            # Freed pages count as in use until a later write, and we are holding writes back.
            await self._gateway.call("lease/grant", {"TTL": 1})

    async def give_up_leading(self) -> None:
        status: _Status = await self._gateway.call("maintenance/status", {}, _Status)
        if status.leader == status.header.member_id:
            members = (await self._gateway.call("cluster/member/list", {}))["members"]
            voters = {int(one["ID"]) for one in members if not one.get("isLearner")}
            if others := list(voters - {status.leader}):
                request = {"targetID": str(random.choice(others))}
                await self._gateway.call("maintenance/transfer-leadership", request, seconds=2)

    async def _clear_alarms(self) -> None:
        """Clear those of all members, past ones too. One still too large raises its own anew."""
        reply = await self._gateway.call("maintenance/alarm", {"action": "GET"})
        for alarm in reply.get("alarms", []):
            if alarm["alarm"] == "NOSPACE":
                log.info("clearing etcd's alarm for lack of space")
                await self._gateway.call("maintenance/alarm", alarm | {"action": "DEACTIVATE"})

    def _advice(self, status: _Status) -> str:
        return (
            f"the ledgers take {format_size(status.db_size_in_use)} of etcd's"
            f" {format_size(self._quota)}; make room with `tessel jobs` and `tessel discard`"
        )
