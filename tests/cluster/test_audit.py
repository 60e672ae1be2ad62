"""The audit notices records that are lost or out of date, though each passes its checksum."""

import asyncio

import pytest

from tessel.protocol.heads import OpenJob
from tessel.protocol.volumes import fold
from tessel.records.checked import CheckedStore
from tessel.records.jobs import Jobs
from tessel.records.sqlite import SqliteStore
from tessel.records.store import StoreUnavailable, only


def test_any_record_of_a_live_job_that_is_lost_or_stale_is_noticed(tmp_path):
    async def run(jobs, token):
        seen = await jobs.find("job", "ann")
        job = await jobs.open(OpenJob("job", "ann", False, token, seen))
        for index in range(job.length, job.length + 3):
            await jobs.append(job, index, token)
        await jobs.fold(job, fold(job.length, [token] * 2))

    async def audit(jobs):
        await jobs.audit()
        await jobs.audit_ledgers()

    async def scenario():
        store = SqliteStore(tmp_path / "records")
        jobs = Jobs(CheckedStore(store))
        await run(jobs, b"first")
        earlier = await store.scan(("", "~"))
        await run(jobs, b"second")
        current = await store.scan(("", "~"))
        assert len(current) == 8
        for key, value in current.items():
            for stale in {None, earlier.get(key)} - {value}:
                await store.commit({}, {key: stale} if stale else {}, [only(key)])
                with pytest.raises(StoreUnavailable, match="corrupt"):
                    await audit(jobs)
            await store.commit({}, {key: value})
            await audit(jobs)
        await store.close()

    asyncio.run(scenario())
