"""Damaged settings, missing files, and machines that are not as Tessel would like."""

import errno
import fcntl
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from tessel.launch import etcd as etcd_program
from tessel.launch.network import lasting_ports
from tessel.launch.processes import lock
from tessel.net.certificates import make_certificates
from tessel.net.cluster import Cluster, HeadPlan, NodePlan, Settings
from tessel.node import memory
from tessel.node.directory import DataDirectory
from tessel.system.errors import ClusterError
from tests.cluster.heads import is_alive, refusal
from tests.support.commands import tessel


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.save(Settings(heads=[HeadPlan("head0")], tls=True))
    return cluster


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ('"head0"', '"../up"', "cannot name a member"),
        ('"port": 0', '"port": 70000', r"heads\[0\].port"),
        ("etcd_quota", "etcd_qouta", 'no field "etcd_qouta"'),
        ('"format": 1,', '"format": 1', r"\(line 3\)"),
        ('"nodes": []', '"nodes": [{"name": "head0"}]', "the same name"),
        ('"nodes": []', '"heads": []', '"heads" is empty'),
    ],
)
def test_a_fault_in_the_settings_is_named(cluster, old, new, complaint):
    file = cluster.path / "cluster.json"
    file.write_text(file.read_text().replace(old, new))
    with pytest.raises(ClusterError, match=f"cluster.json cannot be read: .*{complaint}"):
        cluster.settings()


@pytest.mark.parametrize("quota", ['"8000000000"', "8e9", "8000000000.0"])
def test_settings_may_be_edited_by_hand(cluster, quota):
    file, before = cluster.path / "cluster.json", cluster.settings()
    text = file.read_text().replace(str(before.etcd_quota), quota)
    text = text.replace("{", '{"remarks": "ours",')
    file.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert cluster.settings() == replace(before, etcd_quota=8 * 10**9)


@pytest.mark.parametrize("spare", [True, False])
def test_damaged_settings_do_not_stop_down(tmp_path, spare):
    where = "--cluster", tmp_path / "cluster"
    tessel("up", *where, "--slots", 1)
    status = json.loads(tessel("status", *where, "--json"))
    processes = [psutil.Process(one["pid"]) for one in status["heads"] + status["nodes"]]
    (tmp_path / "cluster" / "cluster.json").write_bytes(b"\xff{")
    if not spare:
        (tmp_path / "cluster" / "started.json").unlink()
    assert "is down" in tessel("down", *where)
    assert not any(map(is_alive, processes))


@pytest.mark.parametrize("name", ["tls/authority.pem", "tls/member.key", "key"])
def test_a_missing_or_damaged_secret_is_named(cluster, name):
    (cluster.path / name).write_text("damaged")
    assert str(cluster.path / name.partition("/")[0]) in refusal("up", "--cluster", cluster.path)
    (cluster.path / name).unlink()
    for command in "up", "head":
        said = refusal(command, "--cluster", cluster.path)
        assert str(cluster.path / name) in said and "is missing" in said


@pytest.mark.parametrize("home", ["file", "file/below"])
def test_a_home_that_is_a_file_is_named(tmp_path, monkeypatch, home):
    (tmp_path / "file").touch()
    (tmp_path / "script.py").write_text("import tessel")
    monkeypatch.setenv("TESSEL_HOME", str(tmp_path / home))
    assert "set TESSEL_HOME to a folder" in refusal("run", tmp_path / "script.py")


def test_a_file_system_without_locks_is_named(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    monkeypatch.setattr(os, "lockf", refuse)
    with pytest.raises(ClusterError, match=f"cannot lock files in {tmp_path}"):
        lock(tmp_path / "lock")


@pytest.mark.parametrize(
    ("program", "complaint"),
    [
        ("echo etcd Version: 3.6.2", "3.6.0 to 3.6.3"),
        ("echo etcd Version: 3.5.0", "3.5.0 to 3.5.5"),
        ("echo etcd Version: 3.5.5", "can lose confirmed writes"),
        ("echo etcd Version: 3.5.6", None),
        ("echo etcd Version: 3.4.7", "is not etcd 3.4.14"),
        ("echo etcd Version: 3.3.25", "is not etcd 3.4"),
        ("echo no such library >&2", "no such library"),
        ('[ "$ETCD_UNSUPPORTED_ARCH" = arm64 ] && echo etcd Version: 3.4.23', None),
    ],
)
def test_etcds_version_is_checked(tmp_path, monkeypatch, program, complaint):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\n{program}\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("TESSEL_ETCD", str(tmp_path / "etcd"))
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    if complaint is None:
        assert etcd_program.find_etcd() == str(tmp_path / "etcd")
    else:
        with pytest.raises(ClusterError, match=complaint):
            etcd_program.find_etcd()


def test_two_nodes_cannot_share_a_folder_where_only_files_can_be_locked(tmp_path, monkeypatch):
    def as_between_nfs_clients(descriptor, how, flock=fcntl.flock):
        if not os.path.isdir(descriptor):
            flock(descriptor, how)

    monkeypatch.setattr(fcntl, "flock", as_between_nfs_clients)
    DataDirectory(tmp_path, 0)
    with pytest.raises(SystemExit, match="another node is using"):
        DataDirectory(tmp_path, 0)


def test_a_forking_task_has_memory_before_linux_5_3(monkeypatch):
    rollup = "0-1 ---p 0 00:00 0 [rollup]\nRss: 900 kB\nPss: 500 kB\nAnonymous: 800 kB\n"
    monkeypatch.setattr(memory, "family_of", lambda pid: [pid, pid])
    monkeypatch.setattr(memory.Path, "read_text", lambda path: rollup)
    assert memory.private_bytes(os.getpid(), exact_above=0) == 2 * 500 * 1024


def test_heads_elect_though_they_dial_from_an_address_that_is_not_certified(etcd, tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]  # Each dials from 127.0.0.1.
    heads = [HeadPlan(f"head{i}", one, *lasting_ports(3, one)) for i, one in enumerate(hosts)]
    cluster = Cluster(tmp_path / "cluster")
    cluster.save(Settings(heads=heads, nodes=[NodePlan(name, slots=1) for name in "ab"]))
    shutil.rmtree(cluster.tls_folder)
    make_certificates(cluster.tls_folder, hosts)
    try:
        assert "is ready" in tessel("up", "--cluster", cluster.path)
    finally:
        tessel("down", "--cluster", cluster.path)


WITHOUT_LOCKS = """
import errno, fcntl, os, sys

real = fcntl.flock

def flock(file, how):
    number = file if isinstance(file, int) else file.fileno()
    if os.readlink(f"/proc/self/fd/{number}").startswith(sys.argv[1]):
        raise OSError(errno.ENOSYS, "no locks")
    real(file, how)

fcntl.flock = flock
import tessel

@tessel.task
def add(path: tessel.ReadWriteFile, text):
    open(path, "a").write(text)

add("state", "a")
tessel.barrier()
if sys.stdin.read():
    os.kill(os.getpid(), 9)
add("state", "b")
"""


def test_a_job_resumes_in_a_folder_without_locks(tmp_path, monkeypatch):
    def run(stdin=""):
        words = sys.executable, tmp_path / "script.py", folder
        return subprocess.run(words, cwd=folder, input=stdin, capture_output=True, text=True)

    (tmp_path / "script.py").write_text(WITHOUT_LOCKS)
    monkeypatch.setenv("TESSEL_SLOTS", "2")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:  # Apart from TESSEL_HOME.
        Path(folder, "state").write_text("0")
        killed = run("die")
        assert killed.returncode == -9, killed.stderr
        assert run().returncode == 0
        assert {file.name: file.read_text() for file in Path(folder).iterdir()} == {"state": "0ab"}
