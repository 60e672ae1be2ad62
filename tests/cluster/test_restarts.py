"""`tessel up` gives each member a keeper, which starts it again when it dies."""

import json
import os
import shutil
import signal

import psutil
import pytest

from tessel.launch.keeper import next_pause
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.scripts import SCRIPT, write_files


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.delenv("TESSEL_RESTART")
    with running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster:
        yield cluster


def process_of(cluster, name):
    """Return None while the member is down, or its file is being written."""
    try:
        process = psutil.Process(json.loads((cluster / f"run/{name}.json").read_text())["pid"])
        return process if process.status() != psutil.STATUS_ZOMBIE else None
    except (OSError, ValueError, psutil.NoSuchProcess):
        return None


def kill_and_await_return(cluster, name):
    (old := wait_until(lambda: process_of(cluster, name), name)).kill()
    return wait_until(lambda: (new := process_of(cluster, name)) != old and new, f"a new {name}")


def await_ends(*processes):
    def has_ended(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(lambda: all(map(has_ended, processes)), "their ends")


def test_a_job_finishes_though_every_member_is_killed(cluster, tmp_path):
    script = """
        import os, sys, time, tessel

        @tessel.task
        def square(number, go):
            print("begun", file=sys.stderr, flush=True)
            while not os.path.exists(go):
                time.sleep(0.05)
            return number**2

        print(tessel.sync([square(n, tessel.untracked(sys.argv[1])) for n in range(5)]))
    """
    write_files(work := tmp_path / "work", {SCRIPT: script})
    with cluster.runner.start(work, args=[tmp_path / "go"]) as running:
        running.wait_for(lambda: "begun" in running.stderr, "a task")
        for name in "node0", "node1", "node2", "head0":
            kill_and_await_return(cluster.folder, name)
        (tmp_path / "go").touch()
        run = running.finish()
    assert (run.status, run.stdout) == (0, "[0, 1, 4, 9, 16]\n"), str(run)
    assert "node1 was ended by SIGKILL" in tessel("logs", "--cluster", cluster.folder, "node1")


def test_the_pause_grows_with_each_death():
    pauses = [0.0]
    for _ in range(10):
        pauses.append(next_pause(pauses[-1]))
    assert pauses[1:4] == [0.2, 0.4, 0.8] and pauses[-2:] == [30, 30]


def test_down_ends_a_keeper_that_is_about_to_start_its_member(cluster):
    keepers = [process_of(cluster.folder, name).parent() for name in ("head0", "node0", "node1")]
    keepers[1].suspend()
    process_of(cluster.folder, "node0").kill()
    cluster.down()
    await_ends(*keepers)
    assert not any(process_of(cluster.folder, name) for name in ("head0", "node0", "node1"))


def test_up_does_not_wait_for_a_keepers_pause(cluster):
    node = process_of(cluster.folder, "node0")
    (keeper := node.parent()).suspend()
    node.kill()
    await_ends(node)
    cluster.up()
    await_ends(keeper)
    kill_and_await_return(cluster.folder, "node0")


@pytest.mark.parametrize("way", ["drain", "SIGTERM"])
def test_a_member_that_was_told_to_stop_stays_down(cluster, way):
    keeper = (node := process_of(cluster.folder, "node2")).parent()
    tessel("drain", "--cluster", cluster.folder, "node2") if way == "drain" else node.terminate()
    await_ends(node, keeper)


def test_keepers_end_with_their_members_once_the_cluster_is_deleted(tmp_path):
    tessel("up", "--cluster", folder := tmp_path / "cluster", "--slots", 1, "--restart")
    members = [process_of(folder, name) for name in ("head0", "node0", "node1")]
    keepers = [member.parent() for member in members]
    for member in members:
        member.suspend()
    shutil.rmtree(folder)
    for member in members:
        member.kill()
    await_ends(*keepers)


def test_a_member_in_the_foreground_is_started_again_if_that_is_asked_for(tmp_path):
    with Command([TESSEL, "head", "--cluster", tmp_path, "--restart"]) as command:
        kill_and_await_return(tmp_path, "head0")
        command.wait_for(lambda: (tmp_path / "addresses/head0").exists(), "the head")
        os.kill(command.pid, signal.SIGTERM)
        assert command.wait() in (0, 128 + signal.SIGTERM), str(command)
        assert not process_of(tmp_path, "head0")


def test_the_variable_must_say_yes_or_no(tmp_path):
    with Command([TESSEL, "up", "--cluster", tmp_path], env={"TESSEL_RESTART": "2"}) as command:
        assert command.wait() == 1 and "set it to yes or no" in command.stderr, str(command)
