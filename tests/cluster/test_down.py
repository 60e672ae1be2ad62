"""`tessel down` stops its own cluster and nothing else, or says that it has not."""

import fcntl
import json
import os
import shutil
import struct
import sys

import msgspec
import pytest

from tessel.cli.changes import bring_down
from tessel.launch import processes, remote
from tessel.launch.hosts import Machine
from tessel.launch.ssh import SshLauncher
from tessel.net.cluster import Cluster, HeadPlan, Settings
from tessel.system.errors import ClusterError
from tests.cluster.heads import Heads, members, refusal
from tests.support.clusters import running_cluster
from tests.support.commands import Command


def test_the_holder_of_the_lock_is_stopped_whatever_id_it_wrote(tmp_path):
    with Command(["sleep", "1000"]) as bystander, running_cluster(tmp_path / "c") as cluster:
        for name, change in {"node0": {"pid": bystander.pid}, "node1": {"machine": "old"}}.items():
            file = cluster.folder / f"run/{name}.json"
            file.write_bytes(msgspec.json.encode(json.loads(file.read_text()) | change))
        cluster.down()
        assert bystander.process.poll() is None
        assert not any(processes.is_running(Cluster(cluster.folder), f"node{i}") for i in (0, 1))


def test_a_member_on_another_machine_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(processes, "_STOP_SECONDS", 0)
    cluster = Cluster(tmp_path / "c")
    cluster.save(Settings(heads=[HeadPlan("head0")]))
    (cluster.path / "run").mkdir()
    with Command(["sleep", "1000"]) as bystander, open(cluster.path / "run/head0.json", "wb") as f:
        f.write(msgspec.json.encode(processes.Process("head", "login2", bystander.pid, "")))
        f.flush()
        # Like one from another machine, this kind of lock has no process here.
        fcntl.fcntl(f, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        with pytest.raises(ClusterError, match=r"could not stop head0 .* on login2"):
            bring_down(cluster)
        assert bystander.process.poll() is None


def test_heads_that_run_from_another_directory_are_named(tmp_path):
    with Heads(tmp_path, 1) as heads:
        heads.start().wait_ready()
        assert "is not down: head0" in refusal("down", "--cluster", heads.cluster.path)


def test_a_far_machine_stops_the_callers_cluster_by_any_path_and_no_other(tmp_path):
    def stop(directory, first_directory, key):
        call = remote.Call(remote.VERSION, str(directory), remote.Stop(), str(first_directory), key)
        text = msgspec.json.encode(call).decode()
        with Command([sys.executable, "-m", remote.__name__], stdin=text) as command:
            return command.wait(), command.stderr

    with running_cluster(tmp_path / "c", slots=1) as cluster:
        assert "holds another cluster" in stop(cluster.folder, cluster.folder, os.urandom(64))[1]
        key, copy = (cluster.folder / "key").read_bytes(), tmp_path / "copy"
        shutil.copytree(cluster.folder, copy)
        assert stop(copy, cluster.folder, key) == (0, "")
        assert all(one["ready"] for one in members(cluster).values())
        assert stop(tmp_path / "a link elsewhere", cluster.folder, key) == (0, "")
        assert not any(one["alive"] for one in members(cluster).values())


def test_a_head_on_this_machine_gets_the_address_that_the_others_see(tmp_path, monkeypatch):
    seen = {"ash": ("127.0.1.1", "127.0.0.1"), "elm": ("10.0.0.2", "10.0.0.1")}
    monkeypatch.setattr(
        SshLauncher, "_ssh", lambda _, name, *rest: remote.Findings(*seen[name], [1, 2, 3])
    )
    launcher = SshLauncher(Cluster(tmp_path / "c"))
    [head] = launcher.plan_heads([Machine("ash"), Machine("elm")], 1, with_etcd=False)
    assert (head.machine, head.host) == ("ash", "10.0.0.1")
