"""`tessel drain` of nodes that cannot simply hand their data on."""

import asyncio
import os
import shutil
import signal

import psutil
import pytest

from tessel.cli.survey import all_jobs
from tessel.master import caretaker
from tessel.net.cluster import Cluster
from tests.cluster.heads import is_alive, kill, members, refusal
from tests.cluster.test_scripts import assert_finishes, paused_script
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.scripts import SCRIPT, write_files


def await_absence(cluster, *names):
    wait_until(lambda: not any(members(cluster)[n]["ready"] for n in names), "the nodes to be down")


def test_nodes_that_are_down_with_the_last_copies_are_not_drained(tmp_path):
    with running_cluster(tmp_path / "c") as cluster:
        where = "--cluster", cluster.folder
        with paused_script(cluster, tmp_path) as script:
            tessel("up", *where, "--nodes", 4)
            for name in "node0", "node1":
                os.kill(members(cluster)[name]["pid"], signal.SIGSTOP)
            script.kill()
        for name in "node0", "node1":
            kill(members(cluster)[name])
        for name in "node2", "node3":  # In case they have had time to make copies.
            kill(node := members(cluster)[name])
            shutil.rmtree(node["data_dir"])
        nodes = [[TESSEL, "node", *where, "--name", name] for name in ("node2", "node3")]
        with Command(nodes[0]), Command(nodes[1]):
            wait_until(lambda: sum(n["ready"] for n in cluster.status()["nodes"]) == 2, "two nodes")
            wait_until(lambda: cluster.status()["jobs"][0]["state"] == "stopped", "the job to stop")
            assert "may hold the last copies" in refusal("drain", *where, "node0", "node1")
            tessel("up", *where)
            with paused_script(cluster, tmp_path) as resumed:
                assert_finishes(resumed, tmp_path, skipped=40)


@pytest.mark.parametrize("master", ["running", "killed"])
def test_each_drain_of_a_dead_node_leaves_two_copies(tmp_path, master):
    with running_cluster(tmp_path / "c") as cluster, paused_script(cluster, tmp_path) as script:
        if master == "killed":
            script.kill()
        tessel("up", "--cluster", cluster.folder, "--nodes", 4)
        for name in "node0", "node1":
            kill(members(cluster)[name])
            await_absence(cluster, name)
            tessel("drain", "--cluster", cluster.folder, name)
        if master == "running":
            assert_finishes(script, tmp_path, skipped=0)
        else:
            with paused_script(cluster, tmp_path) as resumed:
                assert_finishes(resumed, tmp_path, skipped=40)


@pytest.mark.parametrize("head", ["stays", "restarts"])
def test_silent_nodes_that_are_drained_do_not_come_back(tmp_path, head):
    with running_cluster(tmp_path / "c", nodes=3, slots=1) as cluster:
        elsewhere = shutil.copytree(
            cluster.folder, tmp_path / "far", ignore=shutil.ignore_patterns("data", "run")
        )
        with Command([TESSEL, "node", "--cluster", elsewhere, "--name", "far"]) as far:
            far.wait_for(lambda: "far" in members(cluster), "the node to join")
            near = psutil.Process(members(cluster)["node2"]["pid"])
            for pid in near.pid, far.pid:
                os.kill(pid, signal.SIGSTOP)
            await_absence(cluster, "node2", "far")
            tessel("drain", "--cluster", cluster.folder, "node2", "far")
            wait_until(lambda: not is_alive(near), "the node on this machine to end")
            if head == "restarts":
                kill(members(cluster)["head0"])
                tessel("up", "--cluster", cluster.folder)
                shutil.copy(cluster.folder / "addresses/head0", elsewhere / "addresses")
            os.kill(far.pid, signal.SIGCONT)
            assert far.wait() == 0
        assert list(members(cluster)) == ["head0", "node0", "node1"]


@pytest.mark.parametrize("is_down", [False, True])
def test_a_job_with_no_record_is_named(tmp_path, is_down):
    with running_cluster(tmp_path / "c", nodes=3) as cluster:
        with paused_script(cluster, tmp_path):
            [job] = cluster.status()["jobs"]
        cluster.down()
        shutil.rmtree(cluster.folder / "data/head0")
        cluster.up()
        holder = max(cluster.status()["nodes"], key=lambda node: node["stored_bytes"])
        if is_down:
            kill(holder)
            await_absence(cluster, holder["name"])
        wait_until(lambda: cluster.status()["jobs"], "the head to notice the job")
        said = refusal("drain", "--cluster", cluster.folder, holder["name"])
        assert f"tessel discard {job['id'][:8]}" in said


def test_nothing_is_drained_by_records_that_the_nodes_know_to_be_old(tmp_path):
    source = "import os, tessel\nfor n in range(%d):\n    print(tessel.task(os.urandom)(n))\n1 / 0"
    with running_cluster(tmp_path / "c") as cluster:
        disk = cluster.folder / "data/head0"
        for count in 1, 4:
            write_files(tmp_path / "work", {SCRIPT: source % count})
            assert "ZeroDivisionError" in cluster.runner.run(tmp_path / "work").stderr
            cluster.down()
            if count == 1:
                shutil.copytree(disk, tmp_path / "backup")
                cluster.up()
        shutil.rmtree(disk), shutil.move(tmp_path / "backup", disk)
        tessel("up", "--cluster", cluster.folder, "--nodes", 4)
        assert "have lost records" in refusal(
            "drain", "--cluster", cluster.folder, "node0", "node1"
        )


def test_a_run_that_begins_during_a_repair_is_not_taken_for_lost_records(tmp_path, monkeypatch):
    source = "import os, tessel\nfor n in range(%d):\n    print(tessel.task(os.urandom)(n))\n1 / 0"

    def run(count):
        write_files(tmp_path / "work", {SCRIPT: source % count})
        assert "ZeroDivisionError" in cluster.runner.run(tmp_path / "work").stderr

    def run_first(*args, original=caretaker.Caretaker):
        run(4)
        return original(*args)

    with running_cluster(tmp_path / "c") as cluster:
        run(1)
        [job] = all_jobs(cluster.folder)
        monkeypatch.setattr(caretaker, "Caretaker", run_first)
        assert not asyncio.run(caretaker.repair(Cluster(cluster.folder), job.id))
