"""A site's etcd that asks for a password."""

import asyncio
import json
import ssl

import pytest

from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK
from tessel.records.gateway import Gateway
from tessel.records.store import StoreUnavailable
from tests.cluster.heads import refusal
from tests.support.commands import Command, tessel, wait_until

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
