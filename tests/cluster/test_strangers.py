"""A peer that is not one of ours is refused by name, and the head carries on."""

import asyncio
import os
import re
import shutil
import socket
import ssl
import sys

import pytest

from tessel.net import connection
from tessel.net.certificates import make_certificates
from tessel.net.cluster import LOOPBACK, Cluster
from tessel.net.tls import AUTHORITY, client_context
from tessel.protocol import heads as wire
from tessel.protocol.framing import MAX_FRAME_BYTES, Message, ProtocolError
from tests.cluster.heads import Heads, refusal, until, with_client
from tests.support.commands import wait_until
from tests.support.scripts import write_files


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    with Heads(tmp_path_factory.mktemp("plain"), 1, tls=False) as heads:
        yield heads.start().wait_ready()


@pytest.fixture(scope="module")
def encrypted(tmp_path_factory, etcd):
    with Heads(tmp_path_factory.mktemp("tls"), 3, "--tls") as heads:
        yield heads.start().wait_ready()


def copy_of(heads, folder):
    return Cluster(shutil.copytree(heads.cluster.path, folder / "copy"))


def address_of(heads):
    return heads.cluster.head_address(heads.cluster.settings().heads[0])


def assert_logged_and_carries_on(heads, text):
    wait_until(lambda: text in heads.commands[0].stderr, f"the head to log {text!r}")
    assert heads.state(0).ready


def test_the_wrong_key(plain, tmp_path):
    cluster = copy_of(plain, tmp_path)
    (cluster.path / "key").write_text("0" * 64)
    for command in "status", "node":
        assert "different cluster key" in refusal(command, "--cluster", cluster.path)
    with pytest.raises(ConnectionError, match="different cluster key"):
        with_client(cluster, lambda client: client.open_job("job", "ann", False))
    assert_logged_and_carries_on(plain, "different cluster key")


def test_another_protocol_version(plain, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(connection, "PROTOCOL_VERSION", 999)
        with pytest.raises(ConnectionError, match=r"version \d+, and we speak 999"):
            plain.run(lambda client: client.open_job("job", "ann", False))
    assert_logged_and_carries_on(plain, "protocol version 999")


def test_another_directory_format(plain, tmp_path):
    cluster = copy_of(plain, tmp_path)
    (cluster.path / "cluster.json").write_text('{"format": 7}')
    assert "has format 7" in refusal("status", "--cluster", cluster.path)


def test_a_key_that_others_can_read(plain, tmp_path):
    cluster = copy_of(plain, tmp_path)
    cluster.path.chmod(0o755)
    (cluster.path / "key").chmod(0o644)
    assert "other users can read" in refusal("status", "--cluster", cluster.path)


def test_another_protocol(plain):
    with socket.create_connection(address_of(plain)) as stranger:
        stranger.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert_logged_and_carries_on(plain, "not a Tessel member")


@pytest.mark.parametrize(
    ("frame", "complaint"),
    [
        (b"\0\0\0\2\xc1\xc1", "malformed frame"),
        (b"\0\0\0\5\x91\xa3Odd", "'Odd'"),
        ((MAX_FRAME_BYTES + 1).to_bytes(4), f"is over {MAX_FRAME_BYTES}"),
    ],
)
def test_a_bad_frame_from_a_holder_of_the_key(plain, frame, complaint):
    async def send():
        address, credentials = address_of(plain), plain.cluster.credentials()
        peer = await connection.connect(address, credentials, wire.FromHead, lambda _: None)
        peer._transport.write(frame)
        await until(lambda: peer.closed)
        assert complaint in str(peer.error)

    asyncio.run(send())
    assert_logged_and_carries_on(plain, complaint)


def test_certificates_of_another_cluster(encrypted, tmp_path):
    cluster = copy_of(encrypted, tmp_path)
    make_certificates(cluster.tls_folder, [LOOPBACK])
    assert "certificate is not from this cluster" in refusal("status", "--cluster", cluster.path)
    assert_logged_and_carries_on(encrypted, "refused 127.0.0.1: the peer broke off the TLS")


def test_a_client_whose_certificate_is_another_clusters(encrypted, tmp_path):
    cluster = copy_of(encrypted, tmp_path)
    make_certificates(cluster.tls_folder, [LOOPBACK])
    shutil.copy(encrypted.cluster.tls_folder / AUTHORITY, cluster.tls_folder)
    assert "certificate" in refusal("status", "--cluster", cluster.path)
    assert_logged_and_carries_on(encrypted, "certificate is not from this cluster")


def test_only_one_end_uses_tls(plain, encrypted):
    async def dial(heads, other):
        address, credentials = address_of(heads), other.cluster.credentials()
        await connection.connect(address, credentials, wire.FromHead, lambda _: None)

    for pair in (plain, encrypted), (encrypted, plain):
        with pytest.raises(ProtocolError, match="only one of us uses TLS"):
            asyncio.run(dial(*pair))
        assert_logged_and_carries_on(pair[0], "only one of us uses TLS")


def test_a_head_that_cannot_read_our_questions_is_named(plain):
    class Novelty(Message):
        pass

    with pytest.raises(ConnectionError, match=r"refused what we sent.*Novelty"):
        plain.run(lambda client: client.ask(Novelty()))


def test_a_master_whose_frames_the_nodes_refuse_stops(cluster, tmp_path):
    patch = """
        import sys
        if "tessel.master" in sys.orig_argv:
            from tessel.protocol import nodes
            nodes.Open = lambda pack, *rest, Open=nodes.Open: Open("a pack", *rest)
    """
    script = "import tessel\nprint(tessel.sync(tessel.task(lambda: 1)()))"
    write_files(tmp_path, {"patch/sitecustomize.py": patch, "work/script.py": script})
    path = os.pathsep.join([str(tmp_path / "patch"), *sys.path[1:]])
    stopped = cluster.runner.run(tmp_path / "work", env={"PYTHONPATH": path})
    assert stopped.status == 1
    assert re.search(r"cannot work with node \S+: .*malformed frame", stopped.stderr), str(stopped)
    assert cluster.runner.run(tmp_path / "work").stdout == "1\n"


@pytest.mark.parametrize("door", ["port", "etcd_client_port", "etcd_peer_port"])
def test_every_port_demands_a_client_certificate(encrypted, door):
    def first_byte(context):
        port = getattr(encrypted.cluster.settings().heads[0], door)
        with context.wrap_socket(socket.create_connection((LOOPBACK, port))) as peer:
            try:
                peer.sendall(b"" if door == "port" else b"GET /version HTTP/1.0\r\n\r\n")
                return peer.recv(1)
            except OSError:
                return b""

    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    assert first_byte(client_context(encrypted.cluster.tls_folder))
    assert not first_byte(anonymous)


def test_init_makes_no_cluster_without_tls(tmp_path):
    words = "init", "--cluster", tmp_path / "cluster", "--head", "127.0.0.1:7700", "--no-tls"
    assert "always makes TLS" in refusal(*words)
    assert not (tmp_path / "cluster").exists()
