"""A site's etcd that fills says so, loses nothing, and stays usable for its other clients."""

import asyncio
import os

import pytest

from tessel.net.cluster import Cluster
from tessel.net.head_client import HeadClient
from tessel.protocol.heads import CancelJob
from tessel.records.store import StoreUnavailable
from tests.cluster.test_records import site_etcd
from tests.cluster.test_site_etcd import answers, call
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until

MB = 2**20
QUOTA = 64 * MB


@pytest.fixture
def site(etcd, tmp_path):
    with site_etcd(etcd, tmp_path / "etcd", f"--quota-backend-bytes={QUOTA}") as url:
        wait_until(lambda: answers(url), "etcd")
        with running_cluster(tmp_path / "cluster", slots=1, options=["--etcd", url]) as cluster:
            yield url, cluster


def problem(cluster):
    return cluster.status()["heads"][0]["problem"]


def others_put(url, count, size):
    pairs = (
        {"key": b"other/" + os.urandom(8).hex().encode(), "value": os.urandom(size)}
        for _ in range(count)
    )
    call(url, *(("kv/put", pair) for pair in pairs))


def fill_nearly(url):
    """Small values leave few free pages behind, which would count against the quota."""
    others_put(url, 2 * 44, MB // 2)
    while True:
        [status] = call(url, ("maintenance/status", {}))
        if (lacking := 0.91 * QUOTA - int(status["dbSizeInUse"])) < 0:
            return
        others_put(url, 1 + int(lacking / 2) // (MB // 16), MB // 16)


def make_room(url):
    [reply] = call(url, ("kv/deleterange", {"key": b"other/", "range_end": b"other0"}))
    call(url, ("kv/compaction", {"revision": reply["header"]["revision"], "physical": True}))


def test_jobs_wait_below_the_quota_and_can_still_be_discarded(site):
    url, cluster = site

    async def scenario():
        client = HeadClient(Cluster(cluster.folder))
        waiting, spare = [await client.open_job(name, "ann", False) for name in "ab"]
        await client.append(waiting, 0, b"done")
        await asyncio.to_thread(fill_nearly, url)
        await asyncio.to_thread(wait_until, lambda: "so jobs wait" in problem(cluster), "a word")
        held = asyncio.create_task(client.append(waiting, 1, b"held"))
        await client.ask(CancelJob(spare.id, spare.epoch, discard=True))
        await asyncio.to_thread(others_put, url, 1, 10)
        assert not held.done()
        await asyncio.to_thread(make_room, url)
        await held
        assert await client.read(waiting.id) == [b"done", b"held"]
        client.close()

    asyncio.run(scenario())
    wait_until(lambda: not problem(cluster), "the end of the problem")


def test_a_job_that_meets_the_quota_names_it_and_goes_on_once_there_is_room(site, tmp_path):
    url, cluster = site
    with pytest.raises(StoreUnavailable, match="space exceeded"):
        others_put(url, 128, MB)
    make_room(url)  # The alarm stays.
    (tmp_path / "script.py").write_text("import tessel\nprint(tessel.task(abs)(-7))")
    with cluster.runner.start(tmp_path) as running:
        running.wait_for(lambda: "alarm disarm" in problem(cluster), "a word in the status")
        running.wait_for(lambda: "alarm disarm" in running.stderr, "a word from the run")
        _, alarms = call(url, ("maintenance/defragment", {}), ("maintenance/alarm", {}))
        call(url, *(("maintenance/alarm", a | {"action": "DEACTIVATE"}) for a in alarms["alarms"]))
        assert running.finish().stdout == "7\n"
    wait_until(lambda: not problem(cluster), "the end of the problem")
