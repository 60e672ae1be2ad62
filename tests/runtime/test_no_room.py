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


DRAWS = """
import os, time, tessel

GO = tessel.untracked("../go")

@tessel.task
def draw(megabytes=5):
    return os.urandom(megabytes * 10**6)

@tessel.task
def start(state):
    return state[:4]

@tessel.task
def upload(state):
    os.stat(GO)
"""
NEEDED_BY_A_RESUME = {
    "synced values": """
for _ in range(8):
    print(tessel.sync(draw())[:4])
""",
    "inputs of caught failures": """
for _ in range(8):
    print(tessel.sync(start(state := draw())))
    try:
        upload(state)
    except OSError:
        pass
""",
}


@pytest.mark.parametrize("name", NEEDED_BY_A_RESUME)
def test_what_a_resume_needs_does_not_give_way(name, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: DRAWS + NEEDED_BY_A_RESUME[name]})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "24MB"]) as cluster:
        first = cluster.runner.run(work)
    assert first.status == 1 and first.stdout and "disks are full" in first.stderr, str(first)
    (tmp_path / "go").touch()
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "1GB"]) as cluster:
        second = cluster.runner.run(work)
    assert second.status == 0 and second.stdout.startswith(first.stdout), str(second)


def test_the_input_of_a_reader_that_may_prove_stale_does_not_give_way(tmp_path):
    script = """
@tessel.task
def make(megabytes, out: tessel.WriteFile):
    while megabytes == 7 and not os.path.exists(GO):
        time.sleep(0.02)
    with open(out, "wb") as file:
        file.write(draw(megabytes))

@tessel.task
def size(path: tessel.ReadFile):
    return os.path.getsize(path) // int(open("unit.txt").read())

sizes = []
for megabytes in 7, 5, 5, 0:
    make(megabytes, "step.bin")
    sizes.append(size("step.bin"))
print(tessel.sync(sizes))
"""
    write_files(work := tmp_path / "work", {SCRIPT: DRAWS + script, "unit.txt": "1000000"})
    with (
        running_cluster(tmp_path / "cluster", 2, 2, ["--store-size", "16MB"]) as cluster,
        cluster.runner.start(work) as first,
    ):

        def are_done():  # A version that is only stored may still rightly make way.
            jobs = cluster.status()["jobs"]
            return any(job["done"] == 6 and job["stored_bytes"] >= 20 * 10**6 for job in jobs)

        first.wait_for(are_done, "the later turns")
        (tmp_path / "go").touch()
        assert first.wait() == 1 and "disks are full" in first.stderr, str(first)
    write_files(work, {"unit.txt": "100000"})
    with running_cluster(tmp_path / "cluster", 2, 2, ["--store-size", "1GB"]) as cluster:
        second = cluster.runner.run(work)
    assert (second.status, second.stdout) == (0, "[70, 50, 50, 0]\n"), str(second)


def test_a_resume_with_room_does_not_ask_for_objects_that_were_let_go(tmp_path):
    script = """
import gc
gc.set_threshold(10**9)

class Model:
    def __init__(self, is_in_a_cycle):
        self.owner = self if is_in_a_cycle else None

@tessel.task
def run(model: tessel.ReadWrite):
    model.state = os.urandom(4000)

@tessel.task
def check(model):
    raise FloatingPointError

for member in range(4):
    model = Model(is_in_a_cycle=member == 0)
    try:
        member and check(model)
    except FloatingPointError:
        pass
    run(model)
    print(tessel.sync(tessel.task(lambda model: model.state[:4])(model)), flush=True)
fields = [draw() for _ in range(8)]
tessel.barrier()
"""
    write_files(work := tmp_path / "work", {SCRIPT: DRAWS + script})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "24MB"]) as cluster:
        first = cluster.runner.run(work)
    assert first.status == 1 and first.stdout and "disks are full" in first.stderr, str(first)
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "1GB"]) as cluster:
        second = cluster.runner.run(work)
    assert second.status == 0 and second.stdout == first.stdout, str(second)
