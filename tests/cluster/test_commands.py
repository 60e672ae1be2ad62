"""Clusters on this machine, as their users handle them."""

import getpass
import json
import os
import re
import signal
import stat
import sys

import psutil
import pytest

from tessel.cli.choosing import matching
from tessel.cli.survey import JobState, NodeState
from tessel.cli.tables import show_nodes
from tessel.launch import logs
from tessel.net.cluster import LOOPBACK, Cluster
from tessel.protocol import heads as wire
from tests.cluster.heads import is_alive, kill, members, refusal, until, with_client
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.stores import stores_of


def test_a_cluster_is_private_and_leaves_no_process(etcd, tmp_path):
    with running_cluster(tmp_path / "c", nodes=3, slots=1, options=["--heads", "3"]) as cluster:
        found = members(cluster)
        assert len(found) == 6
        assert all(member["alive"] for member in found.values())
        assert len({member["data_dir"] for member in found.values()}) == 6
        assert stat.S_IMODE(cluster.folder.stat().st_mode) == 0o700
        processes = [psutil.Process(member["pid"]) for member in found.values()]
        processes += [child for process in processes for child in process.children(recursive=True)]
        sockets = [one for process in processes for one in process.net_connections()]
        assert {one.laddr.ip for one in sockets} == {LOOPBACK}
    assert not any(map(is_alive, processes))
    assert not any(member["alive"] for member in members(cluster).values())


def test_up_restarts_only_what_is_not_running(tmp_path):
    with running_cluster(tmp_path / "c", nodes=2, slots=3) as cluster:
        before = members(cluster)
        kill(before["node1"])
        assert [member["alive"] for member in members(cluster).values()] == [True, True, False]
        kill(before["head0"])
        assert [member["alive"] for member in members(cluster).values()] == [False, True, False]
        tessel("up", env={"TESSEL_CLUSTER": str(cluster.folder)})
        after = members(cluster)
        assert all(member["alive"] for member in after.values())
        assert [name for name in after if after[name]["pid"] == before[name]["pid"]] == ["node0"]
        assert after["node1"]["cores"] == 3
        assert "cannot be changed" in refusal("up", "--cluster", cluster.folder, "--heads", 3)


def test_watchers_see_a_paused_node_leave_and_return(tmp_path):
    async def scenario(client):
        seen = [[]]
        client.watch_members(lambda members: seen.append([member.name for member in members]))
        await until(lambda: seen[-1] == ["node0", "node1"])
        os.kill(pid, signal.SIGSTOP)
        await until(lambda: seen[-1] == ["node0"])
        os.kill(pid, signal.SIGCONT)
        await until(lambda: seen[-1] == ["node0", "node1"])

    with running_cluster(tmp_path / "c") as cluster:
        pid = members(cluster)["node1"]["pid"]
        with_client(Cluster(cluster.folder), scenario)


def test_nodes_are_added_by_up_and_removed_by_drain(tmp_path):
    with running_cluster(tmp_path / "c", nodes=2, slots=1) as cluster:
        where = "--cluster", cluster.folder
        assert "too few nodes" in refusal("drain", *where, "node0")
        tessel("up", *where, "--nodes", 3)
        assert "tessel drain" in refusal("up", *where, "--nodes", 2)
        process = psutil.Process(members(cluster)["node1"]["pid"])
        tessel("drain", *where, "node1")
        wait_until(lambda: not is_alive(process), "the drained node to end")
        tessel("up", *where)
        assert list(members(cluster)) == ["head0", "node0", "node2"]


def test_both_holders_of_a_stopped_jobs_data_can_be_drained_at_once(tmp_path):
    (tmp_path / "study.py").write_text(KEEP_AND_FAIL)
    with running_cluster(tmp_path / "c", nodes=2, slots=1) as cluster:
        where = "--cluster", cluster.folder
        with Command([TESSEL, "run", *where, tmp_path / "study.py", 1]) as run:
            assert run.wait() == 1
        tessel("up", *where, "--nodes", 4)
        assert "too few nodes" in refusal("drain", *where, "node0", "node1", "node2")
        assert "no node 'node9'" in refusal("drain", *where, "node0", "node9")
        tessel("drain", *where, "node0", "node1")
        stored = {node["name"]: node["stored_bytes"] // 10**6 for node in cluster.status()["nodes"]}
        assert stored == {"node2": 1, "node3": 1}


def test_jobs_are_listed_and_discarded_by_their_owners(cluster):
    def listed():
        return {job["id"]: job["state"] for job in json.loads(tessel("jobs", *where, "--json"))}

    async def abandon(client):
        users = getpass.getuser(), "someone else"
        return [await client.open_job(name, user, False) for user in users]

    where, name = ("--cluster", cluster.folder), "[bold]odd\x1b[2J"
    ours, theirs = with_client(Cluster(cluster.folder), abandon)
    assert listed()[ours.id] == listed()[theirs.id] == "stopped"
    assert repr(name) in tessel("jobs", *where)
    tessel("cancel", *where, name)
    assert listed()[ours.id] == "cancelled"
    tessel("discard", *where, name)
    assert "belongs to 'someone else'" in refusal("discard", *where, theirs.id[:8])
    assert ours.id not in listed()
    tessel("discard", *where, theirs.id[:8], "--any-user")
    assert "no unfinished job matches" in refusal("cancel", *where, name)
    with pytest.raises(wire.Fenced, match="discarded"):
        with_client(Cluster(cluster.folder), lambda client: client.fence(theirs))
    assert "node0 joined" in tessel("logs", *where, "head0", "-n", 10**8)  # It is shared.
    assert "discarded" in tessel("logs", *where, ours.id[:8])
    assert "no log mentions it" in refusal("logs", *where, "node99")


def test_a_stopped_job_shows_its_data_until_it_is_discarded(tmp_path):
    def listed():
        return {job["name"][-1]: job for job in json.loads(tessel("jobs", *where, "--json"))}

    script = tmp_path / "study.py"
    script.write_text(KEEP_AND_FAIL)
    with running_cluster(tmp_path / "c") as cluster:
        where = "--cluster", cluster.folder
        for megabytes in 1, 2, 3:
            with Command([TESSEL, "run", *where, script, megabytes]) as run:
                assert run.wait() == 1
        assert {name: job["stored_bytes"] // 10**6 for name, job in listed().items()} == {
            "1": 2,
            "2": 4,
            "3": 6,
        }
        assert "3 jobs match" in refusal("discard", *where, "study.py")
        assert "matches 'other'" in refusal("discard", *where, "study.py 1", "other")
        assert "(2.0 MB)" in tessel("discard", *where, "study.py 1")
        assert tessel("discard", *where, "--all").count("Discarded") == 2
        wait_until(lambda: not list(cluster.folder.glob("data/node*/packs-*/*")), "the data to go")


def test_discarding_a_job_leaves_its_files_and_sets_the_saved_originals_aside(tmp_path):
    (tmp_path / "input").write_text("a")
    (tmp_path / "study.py").write_text(UPDATE_AND_FAIL)
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    with Command([TESSEL, "run", "study.py"], folder=tmp_path, env=env) as run:
        assert run.wait() == 1
    assert stores_of(tmp_path)
    tessel("discard", "study.py", env=env)
    assert not stores_of(tmp_path)
    [aside] = tmp_path.glob("home/*/*")
    assert aside.parent.name == "rolled-back"
    assert [path.read_text() for path in aside.rglob("*") if path.is_file()] == ["a"]
    assert (tmp_path / "input").read_text() == "ab"


UPDATE_AND_FAIL = """
import tessel

@tessel.task
def append(path: tessel.ReadWriteFile):
    with open(path, "a") as file:
        file.write("b")

append("input")
tessel.barrier()
raise KeyError
"""
KEEP_AND_FAIL = """
import os, sys, tessel
kept = tessel.task(lambda size: os.urandom(size))(int(sys.argv[1]) * 10**6)
tessel.barrier()
raise KeyError
"""


@pytest.mark.parametrize(
    ("text", "exactly", "loosely"),
    [
        ("study.py", "ab", "ab"),
        ("study.py 1", "a", "a"),
        ("./study.py 1", "", "a"),
        ("my work/study.py", "b", "b"),
        ("udy.py", "", "abc"),
        ("10", "", "c"),
        ("CCCC", "c", "c"),
        ("named", "d", "d"),
        ("", "", "abcd"),
    ],
)
def test_a_job_to_remove_is_never_chosen_by_a_scrap_of_its_name(text, exactly, loosely):
    names = "/x/study.py 1", "'/my work/study.py'", "/x/old_study.py 10 /y/study.py", "named"
    jobs = [
        JobState(i * 32, n, "", "stopped", 0, 0, "") for i, n in zip("abcd", names, strict=True)
    ]
    assert "".join(job.id[0] for job in matching(text, jobs)) == exactly
    assert "".join(job.id[0] for job in matching(text, jobs, loosely=True)) == loosely


@pytest.mark.parametrize("log", ["", "\n", "a1", "a1\n\nb\na2 a\n", "b\na1\na2"])
@pytest.mark.parametrize("text", ["", "a", "z"])
def test_a_log_is_read_from_its_end(tmp_path, log, text):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "node0.log").write_text(log)
    for count in 1, 3, 9:
        expected = [line for line in log.splitlines() if text in line][-count:]
        assert logs.tail(Cluster(tmp_path), "node0", count, text) == expected


def test_a_long_log_is_rotated_under_a_member_and_its_children(tmp_path):
    member = """if True:
        import os, sys, time
        from pathlib import Path
        from tessel.launch import logs

        logs.MAX_BYTES, logs._CHECK_SECONDS, log = 100, 0.01, Path(sys.argv[1])
        logs.redirect_output(log)
        for letter in b"a", b"b":
            os.write(1, letter * 200 + b"\\n")
            while log.stat().st_size:
                time.sleep(0.01)
        os.system("echo child >&2")
    """
    cluster = Cluster(tmp_path)
    with Command([sys.executable, "-c", member, cluster.log_file("node0")]) as command:
        assert command.wait() == 0
    assert logs.tail(cluster, "node0", 9) == ["b" * 200, "child"]


def test_a_large_cluster_lists_only_the_nodes_in_trouble(capsys):
    nodes = [NodeState(f"n{i}", alive=i != 7, ready=i != 7, cores=64) for i in range(800)]
    show_nodes(nodes, every=False)
    _, row, total = capsys.readouterr().out.splitlines()
    assert row.split()[:2] == ["n7", "down"]
    assert total.startswith("800 nodes: 799 up, 1 down; 0 of 51,136 slots busy")


def test_every_command_has_help():
    names = re.findall(r"^  (\w+)", tessel("--help"), re.MULTILINE)
    assert len(names) == 24
    for name in names:
        assert tessel(name, "-h").startswith(f"usage: tessel {name}")
    assert re.fullmatch(r"tessel [\d.]+\w*\n", tessel("--version"))


def test_a_member_that_cannot_start_says_why(tmp_path):
    with running_cluster(tmp_path / "c") as cluster:
        head = members(cluster)["head0"]
        kill(head, signal.SIGTERM)
        with open(f"{head['data_dir']}/records.sqlite", "wb") as records:
            records.write(b"rubbish" * 1000)
        assert "cannot be opened" in refusal("up", "--cluster", cluster.folder)


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["status"], "there is no cluster in"),
        (["up", "--nodes", "1"], "needs 2 nodes"),
        (["up", "--heads", "2"], "1 head or 3"),
        (["up", "--heads", "3"], "apt install etcd-server"),
        (["up", "--slurm"], "inside an allocation"),
        (["up", "--etcd", "etcd1:2379"], "is not a URL"),
        (["init", "--head=a:7700", "--head=a:7701", "--head=b:7700"], "needed twice"),
        (["run", "--window", "lots", "script.py"], "is not a size"),
        (["run", "missing.py"], "there is no script"),
        (["run", "--report", "/no/such/folder.json", __file__], "cannot write"),
        (["run", "--trace", __file__, __file__], "would overwrite"),
        (["up", "--memory", "200"], "is 200 bytes"),
        (["up", "--slots", "0"], "not a number from 1 to 4096"),
        (["up", "--hosts", "missing"], "cannot read the hosts file"),
        (["discard"], "name the jobs"),
        (["study.py"], "did you mean `tessel run study.py`"),
        (["stauts"], "did you mean `tessel status`"),
    ],
)
def test_bad_input_is_named_and_makes_nothing(tmp_path, words, complaint):
    env = {"TESSEL_CLUSTER": str(tmp_path / "c"), "TESSEL_ETCD": "missing", "SLURM_JOB_ID": ""}
    assert complaint in refusal(*words, env=env)
    assert not list(tmp_path.iterdir())


def test_scripts_with_thousands_of_arguments_run_as_separate_jobs(tmp_path):
    (tmp_path / "study.py").write_text(KEEP_AND_FAIL)
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    for last in "a", "b", "a":
        with Command([TESSEL, "run", tmp_path / "study.py", *range(3000), last], env=env) as run:
            assert run.wait() == 1
            assert run.stderr.endswith("KeyError\n")
    assert len(json.loads(tessel("jobs", "--json", env=env))) == 2


def test_a_data_folder_that_cannot_be_made_is_named(tmp_path):
    words = "up", "--cluster", tmp_path / "c", "--data", __file__
    assert "cannot make the data folder" in refusal(*words)


def test_up_does_not_overwrite_other_files(tmp_path):
    (tmp_path / "key").write_text("mine")
    assert "already has a 'key'" in refusal("up", "--cluster", tmp_path)
    assert (tmp_path / "key").read_text() == "mine"


HOLD_EMBEDDED = """
import time
from tessel.launch.embedded import Embedded
print(Embedded("held/job").path, flush=True)
time.sleep(600)
"""


def test_the_embedded_cluster_restarts_members_and_dies_with_its_script(tmp_path):
    def nodes():
        status = json.loads(tessel("status", "--cluster", script.stdout.strip(), "--json"))
        return [node for node in status["nodes"] if node["ready"]]

    env = {"TESSEL_HOME": str(tmp_path), "TESSEL_SLOTS": "5"}
    with Command([sys.executable, "-c", HOLD_EMBEDDED], env=env) as script:
        script.wait_for(lambda: script.stdout and len(nodes()) == 2, "both nodes")
        assert [node["cores"] for node in nodes()] == [3, 2]
        kill(nodes()[0])
        script.wait_for(lambda: len(nodes()) == 2, "the node's return")
        with Command([sys.executable, "-c", HOLD_EMBEDDED], env=env) as second:
            assert second.wait() == 1
            assert "already running" in second.stderr
        family = psutil.Process(script.pid).children(recursive=True)
        script.kill()
        wait_until(lambda: not any(map(is_alive, family)), "the members to end")
    assert "held/job" in tessel("jobs", env=env)
    tessel("discard", "held/job", env=env)
    assert not list((tmp_path / "jobs").iterdir())
