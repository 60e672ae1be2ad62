"""`tessel up --hosts`, through a real sshd whose loopback addresses stand in for machines."""

import os
import shutil
import subprocess
import sys

import msgspec
import psutil
import pytest

from tessel.launch import remote
from tessel.launch.hosts import Machine
from tessel.launch.network import lasting_ports
from tessel.launch.ssh import SshLauncher
from tessel.net.cluster import Cluster, HeadPlan, NodePlan, Settings
from tessel.system.errors import ClusterError
from tests.cluster.heads import is_alive, kill, refusal
from tests.support import clusters
from tests.support.commands import TESSEL, Command, tessel, wait_until

MACHINES = {"ash": "127.0.0.2", "elm": "127.0.0.3", "oak": "127.0.0.4"}


@pytest.fixture
def sshd(tmp_path, monkeypatch, request):
    program = shutil.which("sshd", path=f"{os.environ['PATH']}:/usr/sbin")
    if program is None or shutil.which("ssh") is None:
        pytest.skip("OpenSSH is not installed")
    if os.geteuid() == 0:
        os.makedirs("/run/sshd", exist_ok=True)  # It insists on this when it runs as root.
    key, [port] = tmp_path / "id", lasting_ports(1, MACHINES["ash"])
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
    server = [f"HostKey {key}", f"AuthorizedKeysFile {key}.pub", "StrictModes no", "PidFile none"]
    server += ["PasswordAuthentication no", "KbdInteractiveAuthentication no", "UsePAM no"]
    server += [f"ListenAddress {address}:{port}" for address in MACHINES.values()]
    server += getattr(request, "param", [])
    client = [f"Port {port}", f"IdentityFile {key}", "StrictHostKeyChecking accept-new"]
    client += [f"UserKnownHostsFile {tmp_path}/known", "LogLevel ERROR"]
    client += ["Host elm\nRemoteCommand tmux attach"]
    aliases = MACHINES | {"dead": "127.0.0.5"}
    client += [f"Host {name}\nHostName {address}" for name, address in aliases.items()]
    client += [f"Host inner*\nHostName {MACHINES['elm']}\nProxyJump ash"]
    (tmp_path / "sshd_config").write_text("\n".join(server))
    (tmp_path / "ssh_config").write_text("\n".join(client))
    monkeypatch.setenv("TESSEL_SSH", f"ssh -F {tmp_path}/ssh_config")
    with Command([program, "-De", "-f", tmp_path / "sshd_config"]) as command:
        command.wait_for(lambda: command.stderr.count("listening") == len(MACHINES), "sshd")
        yield


def test_three_machines_get_three_heads_with_etcd_and_tls(sshd, etcd, tmp_path):
    (tmp_path / "hosts").write_bytes(b"# ours\r\nash slots=2\r\n\r\nelm\r\noak:3\r\n")
    cluster = clusters.Cluster(tmp_path / "my cluster", nodes=3, slots=1)
    where = "--cluster", cluster.folder
    try:
        tessel("up", *where, "--hosts", tmp_path / "hosts", "--slots", 1)
        settings, status = Cluster(cluster.folder).settings(), cluster.status()
        assert settings.tls and settings.runs_etcd
        assert [head.host for head in settings.heads] == list(MACHINES.values())
        assert [node["cores"] for node in status["nodes"]] == [2, 1, 3]
        kill(status["heads"][1])
        wait_until(lambda: not cluster.status()["heads"][1]["alive"], "the head to be down")
        tessel("up", *where)
        status = cluster.status()
        assert all(member["alive"] for member in status["heads"] + status["nodes"])
        assert "catching up" in tessel("logs", *where, "head1")
        processes = [psutil.Process(one["pid"]) for one in status["heads"] + status["nodes"]]

        (tmp_path / "more").write_text("ash\nelm\noak\ndead\n")
        assert "dead: ssh: connect" in refusal("up", *where, "--hosts", tmp_path / "more")
        assert "node3: (out of reach" in tessel("logs", *where)
        assert tessel("drain", *where, "--machine", "dead") == "Drained node3.\n"
        (tmp_path / "fewer").write_text("ash slots=5\nelm\n")
        said = tessel("up", *where, "--hosts", tmp_path / "fewer")
        assert "keep their sizes" in said
        assert "until you `tessel drain` them: node2." in said
        with Command([TESSEL, "drain", *where, "--machine", "oak"]) as drain:
            assert drain.wait() == 0 and "head2 stays on oak" in drain.stderr, str(drain)
        (cluster.folder / "cluster.json").write_text("{")
    finally:
        cluster.down()
    assert not any(map(is_alive, processes))


@pytest.mark.parametrize("sshd", [["MaxStartups 4"]], indirect=True)
def test_a_jump_host_that_turns_some_away_is_tried_again(sshd, tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    nodes = [NodePlan(f"node{i}", machine=f"inner{i}") for i in range(8)]
    cluster.save(Settings(launcher="ssh", heads=[HeadPlan("head0")], nodes=nodes))
    names = [node.name for node in nodes]
    cluster.log_file("any").parent.mkdir()
    for name in names:
        cluster.log_file(name).write_text("here\n")
    assert SshLauncher(cluster).logs(names, 1) == {name: ["here"] for name in names}


def test_a_number_after_a_colon_is_slots_only_if_the_machine_has_them(sshd, tmp_path):
    launcher, cores = SshLauncher(Cluster(tmp_path / "cluster")), os.cpu_count()
    launcher.check_counts([Machine(name, cores, unsure=cores) for name in ("ash", "dead")])
    with pytest.raises(ClusterError, match=f"has {cores} cores?. .* could be a port"):
        launcher.check_counts([Machine("ash", cores + 1, unsure=cores + 1)])
    (tmp_path / "hosts").write_text("ash:4\ndead:81\n")
    said = refusal("up", "--cluster", tmp_path / "cluster", "--hosts", tmp_path / "hosts")
    assert "`dead:81`, but ssh failed" in said and "81 could be a port" in said


def test_a_machine_that_shares_no_files_gets_a_private_copy(tmp_path):
    def send(source):
        files = {str(f.relative_to(source.path)): f.read_bytes() for f in source.shared_files()}
        call = remote.Call(remote.VERSION, str(copy.path), remote.Start(files, [], None))
        text = msgspec.json.encode(call).decode()
        with Command([sys.executable, "-m", remote.__name__], stdin=text) as command:
            return command.wait(), command.stderr

    ours, other, copy = (Cluster(tmp_path / name) for name in ("ours", "other", "copy"))
    for cluster in ours, other:
        tessel("init", "--cluster", cluster.path, "--head", "ash:7700")
    assert send(ours) == (0, "")
    assert "holds another cluster" in send(other)[1]
    assert (copy.settings(), copy.credentials().key) == (ours.settings(), ours.credentials().key)
    assert not any(path.stat().st_mode & 0o077 for path in [copy.path, *copy.path.rglob("*")])
