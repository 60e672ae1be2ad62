"""Keeping a site's etcd below its quota, at which it would refuse its other clients too.

It would also refuse to finish or discard a job, and only its administrator could mend that. So
ledgers stop growing a little earlier. Tessel never compacts or defragments an etcd that is not its
own.
"""

import asyncio
import logging
from contextlib import suppress

from tessel.protocol.sizes import format_size
from tessel.records.etcd import EtcdStore
from tessel.records.gateway import Gateway
from tessel.records.store import StoreUnavailable

_FULL_SHARE = 0.9  # Higher than for our own etcd, since others' data may take most of it.
_NEAR_SHARE, _NEAR_SECONDS, _FAR_SECONDS = 0.5, 1.0, 10.0
_IN_USE, _QUOTA = "etcd_mvcc_db_total_size_in_use_in_bytes", "etcd_server_quota_backend_bytes"

log = logging.getLogger(__name__)


class SiteRoom:
    def __init__(self, gateway: Gateway, store: EtcdStore) -> None:
        self._gateway, self._store = gateway, store

    @property
    def is_nearly_full(self) -> bool:
        return bool(self.problem)

    @property
    def problem(self) -> str:
        return self._store.alarm or self._store.nearly_full

    async def run_forever(self) -> None:
        while True:
            share = await self._look()
            if self.problem:
                # Freed pages count as in use until a later write, and we are holding writes back.
                with suppress(StoreUnavailable):
                    await self._gateway.call("lease/grant", {"TTL": 1})
                    self._store.alarm = ""
            is_near = self.problem or share > _NEAR_SHARE
            await asyncio.sleep(_NEAR_SECONDS if is_near else _FAR_SECONDS)

    async def _look(self) -> float:
        """Return the share of the quota that is in use, or 0 if the site does not tell."""
        was_full, metrics = self._store.nearly_full, await self._gateway.metrics()
        used, quota = int(metrics.get(_IN_USE, 0)), int(metrics.get(_QUOTA, 0))
        share = used / quota if quota > 0 else 0.0
        self._store.nearly_full = _advice(used, quota) if share > _FULL_SHARE else ""
        if self._store.nearly_full and not was_full:
            log.warning("%s", self._store.nearly_full)
        return share


def _advice(used: int, quota: int) -> str:
    return (
        f"the site's etcd holds {format_size(used)} of its {format_size(quota)}, so jobs wait. Make"
        " room with `tessel jobs` and `tessel discard`, which counts once etcd has been compacted,"
        " or have its administrator raise --quota-backend-bytes"
    )
