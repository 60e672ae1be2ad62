"""A job with no master adds third copies only where there is ample room."""

import asyncio

import pytest

from tessel.master.caretaker import repair
from tessel.wire.cluster import Cluster
from tests.cluster.test_scripts import paused_script, stored_bytes
from tests.support.clusters import running_cluster
from tests.support.commands import tessel, wait_until


@pytest.mark.parametrize(("size", "copies"), [("18MB", 2), ("200MB", 3)])
def test_third_copies_leave_room_for_other_jobs(tmp_path, size, copies):
    with running_cluster(tmp_path / "c", options=["--store-size", size]) as cluster:
        with paused_script(cluster, tmp_path):
            [job] = cluster.status()["jobs"]
        wait_until(lambda: cluster.status()["jobs"][0]["state"] == "stopped", "the job to stop")
        tessel("up", "--cluster", cluster.folder, "--nodes", 3)
        assert asyncio.run(repair(Cluster(cluster.folder), job["id"]))
        assert round(stored_bytes(cluster) / (40 * 200_000)) == copies
