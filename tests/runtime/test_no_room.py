"""A job that waits for room which never comes stops, says why, and can be resumed."""

import os
import signal

import pytest

from tests.support.clusters import Cluster, running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import SCRIPT, write_files

IMPATIENT = """
    import errno, os, sys

    if "tessel.master" in sys.orig_argv:
        import tessel.core.setbacks

        tessel.core.setbacks.STUCK_SECONDS = 4.0
    elif "tessel.cli.members" in sys.orig_argv:
        from tessel.node.directory import DataDirectory

        def open_disk(directory, job, with_room=DataDirectory.open_disk):
            if os.path.exists(directory.path / "full"):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return with_room(directory, job)

        DataDirectory.open_disk = open_disk
"""
LEGS = """
    import os, time, tessel

    @tessel.task
    def leg(folder: tessel.ReadWriteDir, number, size):
        with open(f"{folder}/history{number}", "wb") as file:
            file.write(os.urandom(size))
        return number

    os.makedirs("run", exist_ok=True)
    tessel.sync(leg("run", 0, 30_000_000))
    tessel.sync(leg("run", 1, 1000))
    open(tessel.untracked("../begun"), "w").close()
    while not os.path.exists(tessel.untracked("../go")):
        time.sleep(0.05)
    print(tessel.sync(leg("run", 2, 1000)))
"""


@pytest.fixture(autouse=True)
def impatient_masters(tmp_path, monkeypatch):
    write_files(tmp_path / "site", {"sitecustomize.py": IMPATIENT})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"))


def node_of(cluster, name):
    return next(node for node in cluster.status()["nodes"] if node["name"] == name)


def test_a_node_has_no_room_for_the_jobs_folder(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: "import tessel\nprint(tessel.task(int)(42))"})
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        (full := cluster.folder / "data/node1/full").touch()
        run = cluster.runner.run(work)
        assert run.status == 1 and "node1: No space left" in run.stderr, str(run)
        full.unlink()
        assert cluster.runner.run(work).stdout == "42\n"


def test_no_node_has_room_to_repair_what_an_update_builds_on(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: LEGS})
    with (
        running_cluster(tmp_path / "cluster", 2, 1) as cluster,
        cluster.runner.start(work) as script,
    ):
        script.wait_for((tmp_path / "begun").exists, "the first legs")
        Cluster(cluster.folder, 3, 1, ("--store-size", "20MB")).up()
        os.kill(node_of(cluster, "node1")["pid"], signal.SIGKILL)
        wait_until(lambda: not node_of(cluster, "node1")["alive"], "the node to be missed")
        (tmp_path / "go").touch()
        assert script.wait() == 1 and "disks are full (node2" in str(script), str(script)
