"""Records that are nearly full take no new entry, and still own up to those that they have."""

import asyncio
import ssl

import pytest

from tessel.protocol.heads import OpenJob
from tessel.records.checked import CheckedStore
from tessel.records.etcd import EtcdStore
from tessel.records.gateway import Gateway
from tessel.records.jobs import Jobs
from tessel.records.store import StoreUnavailable
from tests.cluster.test_records import site_etcd
from tests.support.commands import TIMEOUT_SECONDS


def test_the_entry_that_filled_the_records_may_be_sent_again(etcd, tmp_path):
    async def scenario(url):
        gateway = Gateway([url], ssl.create_default_context())
        jobs = Jobs(CheckedStore(store := EtcdStore(gateway, "cluster")))
        while not await gateway.has_quorum(TIMEOUT_SECONDS):
            await asyncio.sleep(0.02)
        job = await jobs.open(OpenJob("job", "ann", False, b"token", None))
        await jobs.append(job, 0, b"its answer is lost")
        store.nearly_full = "make room"
        assert await jobs.append(job, 0, b"its answer is lost") is None
        with pytest.raises(StoreUnavailable, match="make room"):
            await jobs.append(job, 1, b"one too many")
        assert await jobs.read(job.id, 0) == ([b"its answer is lost"], 1)
        await store.close()

    with site_etcd(etcd, tmp_path / "etcd") as url:
        asyncio.run(asyncio.wait_for(scenario(url), TIMEOUT_SECONDS))
