"""A job with no master adds third copies only where there is ample room."""

import asyncio

import pytest

from tessel.master.caretaker import repair
from tessel.net.cluster import Cluster
from tests.cluster.test_scripts import assert_finishes, paused_script, stored_bytes
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until


@pytest.mark.parametrize(("size", "copies"), [("18MB", 2), ("200MB", 3)])
def test_third_copies_leave_room_for_other_jobs(tmp_path, size, copies):
    with running_cluster(tmp_path / "c", options=["--store-size", size]) as cluster:
        with paused_script(cluster, tmp_path):
            [job] = cluster.status()["jobs"]
        wait_until(lambda: cluster.status()["jobs"][0]["state"] == "stopped", "the job to stop")
        tessel("up", "--cluster", cluster.folder, "--nodes", 3)
        assert asyncio.run(repair(Cluster(cluster.folder), job["id"]))
        assert round(stored_bytes(cluster) / (40 * 200_000)) == copies


LATER = """
import os, sys, time, tessel
@tessel.task
def make(number):
    return os.urandom(200_000)
outputs = [make(number) for number in range(80)]
tessel.barrier()
while not os.path.exists("go"):
    time.sleep(0.02)
print(sum(map(len, tessel.sync(outputs))))
"""


def stop_with_three_copies(cluster, folder):
    """Return a function that counts the copies."""
    with paused_script(cluster, folder):
        [job] = cluster.status()["jobs"]
    wait_until(lambda: cluster.status()["jobs"][0]["state"] == "stopped", "the job to stop")

    def copies():
        [ours] = [one for one in cluster.status()["jobs"] if one["id"] == job["id"]]
        return round(ours["stored_bytes"] / (40 * 200_000))

    assert asyncio.run(repair(Cluster(cluster.folder), job["id"]))
    assert copies() == 3
    return copies


def test_third_copies_give_way_to_a_later_job(tmp_path):
    with running_cluster(tmp_path / "c", 3, 1, ["--store-size", "24MB"]) as cluster:
        copies = stop_with_three_copies(cluster, tmp_path)
        (tmp_path / "later.py").write_text(LATER)
        words = [TESSEL, "run", "--cluster", cluster.folder, "later.py"]
        with Command(words, folder=tmp_path) as later:
            later.wait_for(lambda: copies() == 2, "the third copies to go")
            (tmp_path / "go").touch()
            assert (later.wait(), later.stdout) == (0, "16000000\n"), str(later)
        with paused_script(cluster, tmp_path) as resumed:
            assert_finishes(resumed, tmp_path, skipped=40)


def test_a_stopped_job_counts_once_against_the_stores_after_a_restart(tmp_path):
    with running_cluster(tmp_path / "c", 3, 1, ["--store-size", "200MB"]) as cluster:
        copies = stop_with_three_copies(cluster, tmp_path)
        cluster.down()
        cluster.up()
        [job] = cluster.status()["jobs"]
        assert asyncio.run(repair(Cluster(cluster.folder), job["id"]))
        assert copies() == 3
