"""A job that is stopped as it ends, or whose records are lost, applies its updates once."""

import json
import os
import shutil
import signal

import psutil
import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import tessel, wait_until
from tests.support.scripts import EMBEDDED, SCRIPT, write_files
from tests.support.stores import stores_of

SOURCE = """
import ctypes, os, signal, sys, time
from tessel import *
from tessel.paths.transaction import Transaction
from tessel.client.link import Link

@task
def deposit(path: ReadWriteFile):
    with open(path, "a") as file:
        file.write("+")

when = sys.stdin.read().split()

def reach(moment, when=when, kill=os.kill, me=os.getpid()):
    if when[:1] == [moment]:
        kill(me, int(when[1]))

def close(self, close=Link.close, **how):
    reach("before")
    summary = close(self, **how)
    reach("after")
    return summary

def commit(self, commit=Transaction.commit):
    reach("clearing")
    commit(self)
    reach("cleared")

class Last:
    def __del__(self, reach=reach):
        reach("exit")

if when[:1] == ["last-handler"]:  # Handlers run in reverse order.
    ctypes.CDLL(None)["__cxa_atexit"](ctypes.CDLL(None)["raise"], int(when[1]), None)
Link.close, Transaction.commit, last = close, commit, Last()
deposit("balance")
barrier()
reach("middle")
deposit("balance")
"""


@pytest.fixture
def work(tmp_path):
    write_files(tmp_path / "work", {SCRIPT: SOURCE, "balance": "0"})
    return tmp_path / "work"


@pytest.fixture(params=["cluster", "embedded"])
def runner(request, cluster):
    return cluster.runner if request.param == "cluster" else EMBEDDED


@pytest.mark.parametrize("moment", ["before", "after", "exit", "last-handler"])
def test_an_interrupt_at_the_end_is_too_late(moment, runner, work):
    outcome = runner.run(work, stdin=f"{moment} {signal.SIGINT:d}")
    assert (outcome.status, outcome.files["balance"][1]) == (0, b"0++"), str(outcome)
    assert runner.run(work).files["balance"][1] == b"0++++"


@pytest.mark.parametrize(
    ("moment", "number"),
    [("before", signal.SIGUSR1), ("after", signal.SIGTERM), ("exit", signal.SIGHUP)],
)
def test_so_is_any_other_signal_to_stop(moment, number, cluster, work):
    outcome = cluster.runner.run(work, stdin=f"{moment} {number:d}")
    assert (outcome.status, outcome.files["balance"][1]) == (0, b"0++"), str(outcome)


@pytest.mark.parametrize("moment", ["before", "after", "clearing", "exit", "last-handler"])
def test_a_kill_at_the_end_leaves_a_job_that_resumes_or_refuses(moment, runner, work, tmp_path):
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    assert runner.run(work, stdin=f"{moment} {signal.SIGKILL:d}", env=env).status != 0
    is_committed = moment != "before"
    for _ in range(1 + is_committed):
        outcome = runner.run(work, env=env)
        assert outcome.files["balance"][1] == b"0++"
        assert "has finished" in outcome.stderr if is_committed else outcome.status == 0
    if moment == "after":  # An embedded job is then still listed, so its originals must not go.
        assert [path.read_text() for path in tmp_path.glob("home/rolled-back/**/balance")] == ["0"]
    assert runner.run(work, options=["--fresh"], env=env).files["balance"][1] == b"0++++"
    assert not stores_of(work)


def discard_lost_job(cluster, work, env=None):
    """Its command is refused until then, since the nodes hold its results."""
    refused = cluster.runner.run(work, env=env)
    assert refused.status == 1 and "lost the records" in refused.stderr, str(refused)
    [job] = wait_until(lambda: cluster.status()["jobs"], "the head to list the job")
    tessel("discard", "--cluster", cluster.folder, "--any-user", job["id"])


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_job_that_the_only_head_has_lost_starts_from_its_originals(disk, work, tmp_path):
    with running_cluster(tmp_path / "cluster", slots=1) as cluster:
        records = cluster.status()["heads"][0]["data_dir"]
        cluster.down()
        shutil.copytree(records, tmp_path / "old")
        cluster.up()
        assert cluster.runner.run(work, stdin=f"middle {signal.SIGKILL:d}").status != 0
        cluster.down()
        shutil.rmtree(records)
        if disk == "old":
            shutil.copytree(tmp_path / "old", records)
        cluster.up()
        discard_lost_job(cluster, work)
        outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.files["balance"][1]) == (0, b"0++"), str(outcome)


def test_a_finished_embedded_job_is_not_listed_while_a_node_is_slow_to_stop(work, tmp_path):
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    with EMBEDDED.start(work, stdin=f"after {signal.SIGSTOP:d}", env=env) as running:
        script = psutil.Process(running.pid)
        running.wait_for(lambda: script.status() == psutil.STATUS_STOPPED, "the end")
        (supervisor,) = [one for one in script.children() if "supervise" in one.cmdline()]
        supervisor.suspend()
        try:
            script.resume()
            wait_until(lambda: not list(tmp_path.glob("home/jobs/*/cluster.json")), "its removal")
            running.kill()
        finally:
            supervisor.resume()
    assert tessel("jobs", "--json", env=env).strip() == "[]"


@pytest.mark.parametrize("options", [[], ["--reuse"]])
def test_nor_is_it_unfinished_once_its_originals_have_gone(options, work, tmp_path):
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    outcome = EMBEDDED.run(work, options=options, stdin=f"cleared {signal.SIGKILL:d}", env=env)
    assert outcome.status == -signal.SIGKILL, str(outcome)
    listed = json.loads(tessel("jobs", "--json", env=env))
    assert [job["state"] for job in listed] == ["kept"] * len(options)
    assert "has finished" in EMBEDDED.run(work, options=options, env=env).stderr


def test_the_folder_of_a_killed_master_is_cleared_by_the_next(cluster, work, tmp_path):
    env = {"TMPDIR": str(tmp_path / "tmp")}
    os.mkdir(env["TMPDIR"])
    with cluster.runner.start(work, stdin=f"middle {signal.SIGSTOP:d}", env=env) as running:
        script = psutil.Process(running.pid)
        running.wait_for(lambda: script.status() == psutil.STATUS_STOPPED, "the pause")
        for process in *script.children(), script:
            process.kill()
    assert os.listdir(env["TMPDIR"])
    assert cluster.runner.run(work, env=env).status == 0
    assert not os.listdir(env["TMPDIR"])


def test_rows_of_a_lost_job_give_way_to_those_of_its_next_run(tmp_path):
    script = """
        import os
        from tessel import sync, task
        draw = task(lambda: os.urandom(4).hex())
        def add():
            print(sync(draw()), file=open("rows", "a"))
        if not os.path.exists("done"):
            os.system("true"); add()
            open("done", "w").close()
        add()
        1 / 0
    """
    write_files(work := tmp_path / "drawing", {"script.py": script})
    with running_cluster(tmp_path / "cluster", slots=1) as cluster:
        records = cluster.status()["heads"][0]["data_dir"]
        first = cluster.runner.run(work)
        cluster.down()
        shutil.rmtree(records)
        cluster.up()
        discard_lost_job(cluster, work)
        second = cluster.runner.run(work)
    old, new = (outcome.files["rows"][1].split() for outcome in (first, second))
    assert len(old) == len(new) == 2 and set(old).isdisjoint(new), str(second)
