"""Kept results last through faults, and give way when room is short."""

import os
import shutil
import signal
from collections import Counter

import pytest

from tessel.head.kept import surplus
from tessel.protocol.heads import Job, NodeStatus
from tessel.protocol.kept import MOST_KEPT
from tests.cluster.get_etcd import get_etcd
from tests.reuse.days import Day
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import EMBEDDED, SCRIPT

FIELDS = """
    import sys

    import numpy as np

    from control import ran
    from tessel import *

    @task
    def field(member):
        ran("field")
        return np.random.default_rng(member).bytes(1_000_000)

    @task
    def summary(data):
        ran("summary")
        return sum(data[:10])

    print(sync([summary(field(member)) for member in range(int(sys.argv[1]))]))
"""


@pytest.mark.parametrize("heads", [1, 3], ids=["sqlite", "etcd"])
def test_results_outlast_a_restart_and_a_lost_node(tmp_path, heads, monkeypatch):
    if heads > 1:
        monkeypatch.setenv("TESSEL_ETCD", get_etcd() or pytest.skip("etcd could not be had"))
    with running_cluster(tmp_path / "cluster", 3, 1, ["--heads", heads]) as cluster:
        day = Day(tmp_path, cluster.runner, {SCRIPT: FIELDS})
        day.run("6")
        cluster.down()
        cluster.up()
        lost = max(cluster.status()["nodes"], key=lambda node: node["stored_bytes"])
        os.kill(lost["pid"], signal.SIGKILL)
        shutil.rmtree(lost["data_dir"], ignore_errors=True)
        day.edit(SCRIPT, ":10", ":20")
        assert day.run("6") == Counter(summary=6)
        day.command("discard", "--all")
        wait_until(
            lambda: (
                not any(
                    node["alive"] and node["stored_bytes"] for node in cluster.status()["nodes"]
                )
            ),
            "empty nodes",
        )


def test_a_job_keeps_no_more_than_its_limit(tmp_path):
    env = {"TESSEL_KEEP": "9MB", "TESSEL_HOME": str(tmp_path / "home")}
    day = Day(tmp_path, EMBEDDED, {SCRIPT: FIELDS})
    day.run("12", env=env)
    assert "9.0 MB" in day.said[0] and "field (" in day.said[0]
    assert day.jobs(env)[0]["stored_bytes"] < 9e6
    assert not day.run("12", env=env)  # The small results have stayed.
    day.edit(SCRIPT, ":10", ":20")
    assert day.run("12", env=env)["summary"] == 12
    assert day.jobs(env)[0]["stored_bytes"] < 9e6


def test_the_least_recently_used_embedded_job_goes_first(tmp_path):
    env = {"TESSEL_KEEP": "10MB", "TESSEL_HOME": str(tmp_path / "home")}
    day = Day(tmp_path, EMBEDDED, {SCRIPT: FIELDS})
    for name in "abac":
        day.run("2", options=["--reuse", "--job", name], env=env)
    assert sorted(job["name"] for job in day.jobs(env)) == ["a", "c"]


def test_kept_results_give_way_to_a_running_job(tmp_path):
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "80MB"]) as cluster:
        day = Day(tmp_path, cluster.runner, {SCRIPT: FIELDS})
        day.run("10")
        assert day.jobs()[0]["stored_bytes"] > 20e6
        day.edit(
            SCRIPT, "print(", "held = sync(list(map(field, range(45))))\n    pause()\n    print("
        )
        day.edit(SCRIPT, "import ran", "import pause, ran")
        (day.control / "hold").touch()
        with cluster.runner.start(day.folder, args=["1"]) as running:
            running.wait_for(lambda: [job["state"] for job in day.jobs()] == ["running"], "room")
            (day.control / "hold").unlink()
            assert running.wait() == 0


def test_which_jobs_a_cluster_drops():
    def dropped(count, rooms, size=10, are_records_full=False, **state):
        jobs = [Job(str(n), "", "ann", 1, -n, kept=n > 0) for n in range(count + 1)]
        nodes = [NodeStatus(0, 0, 0, {job.id: size for job in jobs}, room) for room in rooms]
        return [job.id for job in surplus(jobs, nodes, are_records_full=are_records_full, **state)]

    assert dropped(3, [30, 30]) == []
    assert dropped(3, [29, 29]) == ["3"]
    assert dropped(3, [-5, 100, 100]) == []
    assert dropped(3, [-100, 1000]) == ["3", "2", "1"]
    assert dropped(3, [-100, 1000], is_idle=True) == []
    assert dropped(3, [-100], is_idle=True, is_whole=False) == []
    assert dropped(3, [29, 29], is_idle=True) == ["3"]
    assert dropped(3, [30, 30], are_records_full=True) == ["3"]
    assert dropped(MOST_KEPT + 1, [1, 1], size=0) == [str(MOST_KEPT + 1)]
