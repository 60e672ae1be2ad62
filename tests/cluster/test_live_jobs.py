"""Every unfinished job has someone to keep its copies up, and no command removes a live one."""

import asyncio
import json
import signal
from types import SimpleNamespace

import psutil
import pytest

from tessel.cli.choosing import matching
from tessel.cli.survey import JobState
from tessel.head.server import Head
from tessel.protocol.heads import Overview
from tests.support.clusters import running_cluster
from tests.support.commands import tessel, wait_until
from tests.support.scripts import SCRIPT, write_files

VALUE_BYTES = 2_000_000
BUSY = f"""
    import os, time, tessel
    value = tessel.sync(tessel.task(os.urandom)({VALUE_BYTES}))
    open("synced", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.02)
"""


@pytest.fixture
def busy(tmp_path):
    """A cluster, and a script that has synced a value and is now at work on its own."""
    write_files(work := tmp_path / "work", {SCRIPT: BUSY})
    with running_cluster(tmp_path / "c", 3, 1) as cluster, cluster.runner.start(work) as script:
        script.wait_for((work / "synced").exists, "the sync")
        yield cluster, script


def job_of(cluster):
    [job] = json.loads(tessel("jobs", "--cluster", cluster.folder, "--json"))
    return job


def test_a_cancelled_job_gets_a_caretaker_while_its_script_lives(busy):
    cluster, script = busy
    tessel("cancel", "--cluster", cluster.folder, job_of(cluster)["id"])
    script.wait_for(lambda: job_of(cluster)["stored_bytes"] > 3 * VALUE_BYTES, "a third copy")


def test_discard_leaves_the_job_of_a_paused_script(busy, tmp_path):
    cluster, script = busy
    processes = [first := psutil.Process(script.pid), *first.children()]
    wait_until(lambda: job_of(cluster)["state"] == "running", "the master's report")
    try:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        wait_until(lambda: job_of(cluster)["state"] == "stopped", "the head to notice")
        assert "paused" in tessel("discard", "--cluster", cluster.folder, "--all")
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
    (tmp_path / "work/go").touch()
    assert script.wait() == 0, str(script)


@pytest.mark.parametrize(
    ("stored", "live_nodes", "is_ours"), [([], 0, True), (["job"], 1, True), (["job"], 5, False)]
)
def test_a_job_is_not_left_to_a_head_that_is_cut_off_from_nodes(stored, live_nodes, is_ours):
    async def ask_all(*_):
        return {"head0": Overview("head0", "", 0, "", "", [], [], [], stored, live_nodes)}

    peers, roster = SimpleNamespace(ask_all=ask_all), SimpleNamespace(live_count=5)
    head = SimpleNamespace(_name="head1", _peers=peers, _roster=roster)
    assert asyncio.run(Head._left_to_us(head, ["job"])) == ["job"] * is_ours


@pytest.mark.parametrize("text", ["./study.py", "study.py", "study.py 1"])
def test_a_path_does_not_name_another_folders_script(text, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "study.py").touch()
    own, other = (
        JobState("0" * 32, f"{folder}/study.py 1", "", "stopped", 0, 0, "")
        for folder in (tmp_path.resolve(), "/other")
    )
    assert matching(text, [other]) == []
    assert matching(text, [own, other]) == [own]
