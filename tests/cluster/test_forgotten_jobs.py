"""Heads that have restarted, or lost records, take no job for less than it is."""

import shutil
import signal
import socket

import psutil
import pytest
from msgspec.structs import replace

from tessel.net.cluster import Cluster
from tessel.protocol.heads import ListJobs
from tessel.system.runs import Runner
from tests.cluster.heads import kill, members, with_client
from tests.cluster.test_live_jobs import busy, job_of  # noqa: F401
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.scripts import SCRIPT, write_files

COUNTER = """
    import os, tessel
    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("x")
    step("state")
    print(tessel.sync(tessel.task(os.urandom)(8)).hex(), open("state").read())
    assert os.path.exists("go"), "stop here"
"""


def test_discard_leaves_a_script_that_was_paused_over_a_restart(busy):  # noqa: F811
    cluster, script = busy
    processes = [first := psutil.Process(script.pid), *first.children()]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        cluster.down()
        cluster.up()
        assert "paused" in tessel("discard", "--cluster", cluster.folder, "--all")
    finally:
        for process in processes:
            process.kill()
    script.wait()
    wait_until(
        lambda: "Discarded" in tessel("discard", "--cluster", cluster.folder, "--all"), "a discard"
    )


def test_the_records_say_when_a_script_has_left(busy):  # noqa: F811
    """A command on another machine has nothing else to go by."""
    cluster, script = busy
    question = ListJobs(job_of(cluster)["user"])

    def job():
        return with_client(Cluster(cluster.folder), lambda client: client.ask(question)).jobs[0]

    assert job().runner.may_be_alive()
    assert replace(Runner.ourselves(), machine=f"not-{socket.gethostname()}").may_be_alive()
    wait_until(lambda: job_of(cluster)["state"] == "running", "the master's report")
    script.interrupt()
    wait_until(lambda: job().has_left, "the record")


@pytest.mark.parametrize("way_out", ["discard", "fresh"])
def test_a_job_that_a_recovery_lost_does_not_silently_start_again(etcd, tmp_path, way_out):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1, ["--heads", "3"]) as cluster:
        heads, there = members(cluster), ["--cluster", cluster.folder]
        kill(heads["head2"])
        assert "stop here" in cluster.runner.run(work).stderr
        kill(heads["head0"])
        kill(heads["head1"])
        (work / "go").touch()
        with Command([TESSEL, "head", *there, "--name", "head2"]):
            wait_until(lambda: "recover" in members(cluster)["head2"]["problem"], "the head")
            tessel("recover", *there, "--from", "head2")
            wait_until(lambda: [job["state"] for job in cluster.status()["jobs"]], "the job's data")
            outcome = cluster.runner.run(work)
            assert outcome.status and "lost the records" in outcome.stderr, str(outcome)
            if way_out == "discard":
                tessel("discard", *there, "--any-user", job_of(cluster)["id"])
            outcome = cluster.runner.run(work, options=["--fresh"] * (way_out == "fresh"))
            assert outcome.status == 0, str(outcome)
            assert way_out == "fresh" or outcome.stdout.split()[1] == "x"
            assert cluster.runner.run(work).status == 0


def test_a_lost_job_is_recognised_by_nodes_that_start_after_its_script(etcd, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1, ["--heads", "3"]) as cluster:
        heads, there = members(cluster), ["--cluster", cluster.folder]
        kill(heads["head2"])
        assert "stop here" in cluster.runner.run(work).stderr
        for name in "head0", "head1", "node0", "node1":
            kill(heads[name])
        (work / "go").touch()
        with Command([TESSEL, "head", *there, "--name", "head2"]):
            wait_until(lambda: "recover" in members(cluster)["head2"]["problem"], "the head")
            tessel("recover", *there, "--from", "head2")
            wait_until(lambda: members(cluster)["head2"]["ready"], "the recovery")
            with Command([TESSEL, "run", *there, SCRIPT], folder=work) as script:
                script.wait_for(lambda: "waiting for" in script.stderr, "a notice")
                nodes = [[TESSEL, "node", *there, "--name", name] for name in ("node0", "node1")]
                with Command(nodes[0]), Command(nodes[1]):
                    assert script.wait() and "lost the records" in script.stderr, str(script)


def test_a_job_that_old_disks_lack_does_not_silently_start_again(etcd, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1, ["--heads", "3"]) as cluster:
        disks = [members(cluster)[f"head{number}"]["data_dir"] for number in range(3)]
        cluster.down()
        old = [shutil.copytree(disk, f"{disk}.old") for disk in disks]
        cluster.up()
        assert "stop here" in cluster.runner.run(work).stderr
        cluster.down()
        for disk, copy in zip(disks, old, strict=True):
            shutil.rmtree(disk)
            shutil.move(copy, disk)
        cluster.up()
        (work / "go").touch()
        outcome = cluster.runner.run(work)
        assert outcome.status and "lost the records" in outcome.stderr, str(outcome)
        assert cluster.runner.run(work, options=["--fresh"]).status == 0


@pytest.mark.parametrize("nodes", ["up", "late"])
def test_a_job_that_the_only_head_has_lost_does_not_silently_start_again(tmp_path, nodes):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1) as cluster:
        assert "stop here" in cluster.runner.run(work).stderr
        cluster.down()
        shutil.rmtree(cluster.folder / "data/head0")
        (work / "go").touch()
        with Command([TESSEL, "head", "--cluster", cluster.folder]):
            wait_until(lambda: members(cluster)["head0"]["ready"], "the head")
            if nodes == "up":
                cluster.up()
            with cluster.runner.start(work) as script:
                if nodes == "late":
                    script.wait_for(lambda: "waiting for" in script.stderr, "a notice")
                    cluster.up()
                assert script.wait() and "lost the records" in script.stderr, str(script)
            assert cluster.runner.run(work, options=["--fresh"]).status == 0


def test_a_lost_job_is_recognised_in_the_folder_that_it_has_moved_to(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1) as cluster:
        assert "stop here" in cluster.runner.run(work).stderr
        cluster.down()
        shutil.rmtree(cluster.folder / "data/head0")
        cluster.up()
        (work / "go").touch()
        outcome = cluster.runner.run(moved := work.rename(tmp_path / "moved"))
        assert outcome.status and "lost the records" in outcome.stderr, str(outcome)
        wait_until(lambda: cluster.status()["jobs"], "the head's sweep")
        tessel("discard", "--cluster", cluster.folder, "--any-user", job_of(cluster)["id"])
        assert cluster.runner.run(moved).status == 0


def test_a_lost_job_is_recognised_while_all_its_nodes_are_down(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: COUNTER, "state": b""})
    with running_cluster(tmp_path / "c", 2, 1) as cluster:
        assert "stop here" in cluster.runner.run(work).stderr
        cluster.down()
        shutil.rmtree(cluster.folder / "data/head0")
        (work / "go").touch()
        there = "--cluster", cluster.folder
        nodes = [[TESSEL, "node", *there, "--slots=1", "--name", name] for name in "ab"]
        with Command([TESSEL, "head", *there]), Command(nodes[0]), Command(nodes[1]):
            outcome = cluster.runner.run(work)
            assert outcome.status and "lost the records" in outcome.stderr, str(outcome)
            assert cluster.runner.run(work, options=["--fresh"]).status == 0
            assert cluster.runner.run(work).status == 0
