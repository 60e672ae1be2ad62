"""A site's etcd that asks for a password."""

import asyncio
import contextlib
import hashlib
import json
import ssl

import pytest

from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK, Cluster
from tessel.records.gateway import Gateway
from tessel.records.store import StoreUnavailable
from tests.cluster.heads import refusal, with_client
from tests.support.clusters import running_cluster
from tests.support.commands import Command, tessel, wait_until
from tests.support.scripts import write_files

LOGIN = {"name": "root", "password": "a: b"}


def call(url, *calls, login=None):
    async def make():
        gateway = Gateway([url], ssl.create_default_context(), login)
        try:
            return [await gateway.call(*one) for one in calls]
        finally:
            await gateway.close()

    return asyncio.run(make())


def answers(url):
    try:
        return call(url, ("kv/range", {"key": b"any"}))
    except StoreUnavailable:
        return False


@pytest.fixture
def url(etcd, tmp_path):
    url, peer = (f"http://{LOOPBACK}:{port}" for port in lasting_ports(2, LOOPBACK))
    options = [f"--{kind}-client-urls={url}" for kind in ("listen", "advertise")]
    options += [f"--{kind}-peer-urls={peer}" for kind in ("listen", "initial-advertise")]
    with Command([etcd, f"--data-dir={tmp_path}/e", f"--initial-cluster=default={peer}", *options]):
        wait_until(lambda: answers(url), "etcd")
        grant = "auth/user/grant", {"user": "root", "role": "root"}
        role = "auth/role/add", {"name": "root"}
        call(url, ("auth/user/add", LOGIN), role, grant, ("auth/enable", {}))
        yield url


def test_a_script_runs_and_outlasts_its_heads_token(url, tmp_path):
    with pytest.raises(StoreUnavailable, match="--etcd-login"):
        call(url, ("kv/range", {"key": b"any"}))
    (tmp_path / "login").write_bytes(b"root:a: b\r\n")
    (tmp_path / "script.py").write_text(
        "import tessel\nprint(tessel.sync(tessel.task(lambda: 7)()))"
    )
    where = "--cluster", tmp_path / "cluster"
    try:
        tessel("up", *where, "--slots", 1, "--etcd", url, "--etcd-login", tmp_path / "login")
        call(url, ("auth/user/changepw", LOGIN), login=LOGIN)  # This ends the user's tokens.
        assert tessel("run", *where, tmp_path / "script.py") == "7\n"
        assert json.loads(tessel("status", *where, "--json"))["heads"][0]["ready"]
    finally:
        tessel("down", *where)


def test_a_wrong_password_is_named_and_can_be_corrected(url, tmp_path):
    (tmp_path / "login").write_text("root:wrong")
    where = "--cluster", tmp_path / "cluster"
    try:
        said = refusal("up", *where, "--etcd", url, "--etcd-login", tmp_path / "login")
        assert "correct the file that --etcd-login names" in said
        (tmp_path / "login").write_text("root:a: b")
        tessel("down", *where)
        assert "is ready" in tessel("up", *where)
    finally:
        tessel("down", *where)


def test_the_records_do_not_confirm_a_guess_at_a_variable(url, tmp_path):
    (tmp_path / "login").write_text("root:a: b")
    script = "import os, tessel\nprint(tessel.task(os.urandom)(8))\nexit(1)"
    write_files(work := tmp_path / "work", {"script.py": script})
    options = ["--etcd", url, "--etcd-login", tmp_path / "login"]
    with running_cluster(tmp_path / "cluster", 2, 1, options) as cluster:
        first, same, other = (cluster.runner.run(work, env={"PIN": pin}).stdout for pin in "778")
        assert first == same != other
        [job] = cluster.status()["jobs"]
        ledger = b"".join(with_client(Cluster(cluster.folder), lambda heads: heads.read(job["id"])))
    guess = hashlib.blake2b(b"PIN=7", digest_size=8, key=job["id"].encode()).digest()
    assert b"PIN" in ledger and guess not in ledger


def test_a_token_from_before_a_restore_is_given_up(url):
    async def read_twice():
        gateway = Gateway([url], ssl.create_default_context(), LOGIN)
        gateway._token = "abcdefgh.1000000"  # etcd waits until its log is that long.
        with contextlib.suppress(StoreUnavailable):
            await gateway.call("kv/range", {"key": b"any"}, seconds=1)
        try:
            return await gateway.call("kv/range", {"key": b"any"})
        finally:
            await gateway.close()

    assert "header" in asyncio.run(read_twice())
