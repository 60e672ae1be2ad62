"""A failure that the script has seen stands on a resume, until a run gets no further."""

import shutil

import pytest

from tests.cluster.heads import kill, members
from tests.resume.jobs import Job
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, Runner, write_files

PRELUDE = """
    import os, signal, sys, time
    import numpy as np
    from control import FOLDER, pause, ran
    from tessel import *

    def is_down():
        return os.path.exists(FOLDER + "/down")

    @task
    def grid(n):
        ran("grid")
        return os.urandom(n)

    @task
    def download(grid):
        ran("download")
        print("asking")
        if is_down():
            raise ConnectionError("no answer")
        return 1.5

    @task
    def member(forcing):
        ran("member")
        return forcing, os.urandom(4).hex()
"""
CATCHES = {
    "at the call": """
    try:
        forcing = download(grid(9000))
    except ConnectionError as error:
        forcing = str(error)
    """,
    "at a sync of a reader": """
    later = [member(download(grid(9000))) for _ in range(3)]
    forcing = []
    for one in later:
        try:
            sync(one)
        except ConnectionError as error:
            forcing.append(str(error))
    """,
    "with what the task left": """
    @task
    def fill(state: ReadWrite[np.ndarray], log: WriteFile):
        ran("fill")
        state[0] = np.random.default_rng().random()
        with open(log, "w") as file:
            file.write(str(state[0]))
        assert not is_down()

    @task
    def read(log: ReadFile):
        ran("read")
        return open(log).read()

    state = np.zeros(5000)
    try:
        fill(state, "fill.log")
    except AssertionError:
        forcing = state[0], read("fill.log")
    """,
    "a crash": """
    @task(memory="2GB")
    def fragile():
        ran("fragile")
        if is_down():
            os.abort()
        return 1.5

    try:
        forcing = fragile()
    except TaskCrashed as error:
        forcing = str(error)
    """,
}
REST = """
    result = sync([member(forcing), member(2)])
    with open(FOLDER + "/seen", "a") as seen:
        print(result, file=seen)
    pause()
"""


def job_with(source, cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: PRELUDE + source})
    (job.control / "down").touch()
    return job


def resume(job):
    """Return the tasks that ran, once the cause is gone."""
    (job.control / "down").unlink()
    outcome, ran = job.run()
    assert outcome.status == 0, str(outcome)
    return ran


@pytest.mark.parametrize("catch", CATCHES)
def test_a_caught_failure_stands_after_kills(catch, cluster, tmp_path):
    job = job_with(CATCHES[catch] + REST, cluster, tmp_path)
    job.stop_part_way()
    job.stop_part_way()
    assert not resume(job)
    first, *later = (job.control / "seen").read_text().splitlines()
    assert later == [first, first]


def test_it_stands_after_an_exit_from_a_signals_handler(cluster, tmp_path):
    handler = "\n    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))"
    stop = "    if is_down():\n        signal.raise_signal(signal.SIGTERM)"
    job = job_with(handler + CATCHES["at the call"] + REST + stop, cluster, tmp_path)
    assert job.run()[0].status == 3
    assert not resume(job)


def test_it_does_not_if_the_script_calls_that_handler_itself(cluster, tmp_path):
    handler = "\n    signal.signal(signal.SIGTERM, give_up := lambda *_: sys.exit(3))"
    stop = "    if forcing != 1.5:\n        give_up(signal.SIGTERM, None)"
    job = job_with(handler + CATCHES["at the call"] + REST + stop, cluster, tmp_path)
    assert [job.run()[0].status for _ in range(2)] == [3, 3]
    assert resume(job)["download"] == 1


@pytest.mark.parametrize(
    "end", ["sys.exit(2)", "os._exit(2)", "os.abort()", "raise ValueError", "grid('x')"]
)
@pytest.mark.parametrize("kills", [0, 1])
def test_a_second_run_that_fails_no_further_on_has_it_tried_again(end, kills, cluster, tmp_path):
    ending = f"    if forcing != 1.5:\n        {end}"
    job = job_with(CATCHES["at the call"] + REST + ending, cluster, tmp_path)
    job.stop_part_way() if kills else job.run()
    if kills:
        first, _ = job.run()
        assert first.status and "the next will try" not in first.stderr, str(first)
    outcome, ran = job.run()
    assert outcome.status and not ran["download"], str(outcome)
    assert "the next will try download" in outcome.stderr
    assert resume(job) == {"download": 1, "member": 1}


@pytest.mark.parametrize("end", ["raise ValueError", "sync(task(lambda: 1 / (not is_down()))())"])
def test_it_stands_after_another_error(end, cluster, tmp_path):
    job = job_with(
        CATCHES["at the call"] + REST + f"    if is_down():\n        {end}", cluster, tmp_path
    )
    assert job.run()[0].status
    assert not resume(job)
    first, later = (job.control / "seen").read_text().splitlines()
    assert later == first


def test_it_stands_while_each_run_fails_at_a_later_one_of_the_same_calls(cluster, tmp_path):
    source = """
    @task
    def licensed(forcing, number):
        assert not os.path.exists(f"{FOLDER}/{number}")
        return forcing

    sync([licensed(forcing, number) for number in range(3)])
    """
    job = job_with(CATCHES["at the call"] + source, cluster, tmp_path)
    write_files(job.control, {"1": "", "2": ""})
    for mended in "12":
        assert job.run()[0].status
        (job.control / mended).unlink()
    assert not resume(job)


@pytest.mark.parametrize("handler", ["raise", "sys.exit(2)", "os._exit(2)", "raise KeyError"])
def test_a_failure_that_ends_the_run_is_tried_again_at_once(handler, cluster, tmp_path):
    source = CATCHES["at the call"].replace("forcing = str(error)", handler)
    job = job_with(source + REST, cluster, tmp_path)
    assert job.run()[0].status
    assert resume(job)["download"] == 1


def test_a_failure_that_the_script_never_saw_is_tried_again(cluster, tmp_path):
    source = """
    forcing = download(grid(9000))
    sync(member(member(2)))
    pause()
    """
    job = job_with(source, cluster, tmp_path)
    job.stop_part_way()
    assert resume(job)["download"] == 1


def test_a_crash_is_tried_again_with_other_limits(cluster, tmp_path):
    job = job_with(CATCHES["a crash"] + REST, cluster, tmp_path)
    job.stop_part_way()
    job.edit(SCRIPT, "2GB", "3GB")
    assert resume(job)["fragile"] == 1


def test_a_finished_jobs_failure_is_tried_again_under_reuse(cluster, tmp_path):
    job = job_with(CATCHES["at the call"] + REST, cluster, tmp_path)
    job.runner = Runner((*cluster.runner.words, "--reuse"))
    assert job.run()[0].status == 0
    assert resume(job) == {"download": 1, "member": 1}


@pytest.mark.parametrize("catch", ["at the call", "at a sync of a reader"])
@pytest.mark.parametrize("is_mended", [False, True])
def test_a_failure_whose_copies_are_all_lost_is_tried_again(is_mended, catch, tmp_path):
    source = CATCHES[catch].replace("grid(9000)", "0") + "\n    pause()"
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        job = job_with(source, cluster, tmp_path)
        job.stop_part_way()
        cluster.down()
        for node in "node0", "node1":
            shutil.rmtree(cluster.folder / "data" / node)
        cluster.up()
        if is_mended:
            (job.control / "down").unlink()
            stopped = job.run()[0]
            assert stopped.status == 1 and "tried anew" in stopped.stderr, str(stopped)
        outcome, ran = job.run()
    assert outcome.status == 0 and ran["download"] == outcome.stdout.count("asking"), str(outcome)


def test_a_failure_whose_nodes_are_down_stands(tmp_path, monkeypatch):
    impatient = """
        import sys
        if "tessel.master" in sys.orig_argv:
            import tessel.core.lineage
            tessel.core.lineage.ABSENCE_SECONDS = 1.0
    """
    write_files(tmp_path / "site", {"sitecustomize.py": impatient})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"))
    source = (
        PRELUDE
        + CATCHES["at the call"].replace("grid(9000)", "0")
        + "print(forcing)\n    pause()\n"
    )
    with running_cluster(tmp_path / "cluster", 4, 1) as cluster:

        def leave_only(*names):
            cluster.up()
            for name, member in members(cluster).items():
                if name.startswith("node") and name not in names:
                    kill(member)

        job = Job(tmp_path, cluster.runner, {SCRIPT: source})
        leave_only("node0", "node1")
        (job.control / "down").touch()
        job.stop_part_way()
        (job.control / "down").unlink()
        cluster.down()  # Or the new nodes would get copies.
        for name in "node0", "node1":
            (cluster.folder / "data" / name / "packs-1").rename(tmp_path / name)
        leave_only("node2", "node3")
        stopped = job.run()[0]
        assert stopped.status == 1 and "nodes that are down" in stopped.stderr, str(stopped)
        for name in "node0", "node1":
            packs = cluster.folder / "data" / name / "packs-1"
            shutil.copytree(tmp_path / name, packs, dirs_exist_ok=True)
        cluster.up()
        assert job.run()[0].stdout == "asking\nno answer\n"
