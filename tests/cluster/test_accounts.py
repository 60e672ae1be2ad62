"""What an account without the key can reach."""

import asyncio
import os
import pwd
import re
import socket
import ssl
import urllib.request

import pytest

from tessel.net import accounts, connection
from tessel.net.cluster import LOOPBACK, Cluster, HeadPlan, Settings
from tessel.protocol import heads as wire
from tessel.protocol.framing import ProtocolError
from tests.cluster.heads import Heads, refusal
from tests.support.commands import TESSEL, Command, tessel


@pytest.mark.parametrize("kernel_answers", [True, False])
def test_the_far_end_of_a_connection_has_an_account_while_it_is_open(monkeypatch, kernel_answers):
    if not kernel_answers:
        monkeypatch.setattr(accounts, "_NETLINK_SOCK_DIAG", 1000)
    with socket.create_server((LOOPBACK, 0)) as door:
        far = socket.create_connection(door.getsockname())
        with door.accept()[0] as near:
            with far:
                assert accounts.peer_account(near) == os.geteuid()
            assert accounts.peer_account(near) is None


@pytest.mark.parametrize("fixed_port", [0, 7700])
def test_a_cluster_with_no_tls_takes_no_connection_that_another_account_carries(
    tmp_path, monkeypatch, fixed_port
):
    async def dial():
        door, port = await connection.listen((LOOPBACK, 0), ours, wire.ToHead, lambda _: None)
        try:
            (await connection.connect((LOOPBACK, port), ours, wire.FromHead, print)).close()
        finally:
            door.cancel()

    cluster = Cluster(tmp_path / "c")
    cluster.save(Settings(heads=[HeadPlan("head0", port=fixed_port)]))
    ours = cluster.credentials()
    asyncio.run(dial())
    monkeypatch.setattr(connection, "peer_account", lambda sock: os.geteuid() + 1)
    with pytest.raises(ProtocolError, match="admits only the account that owns it"):
        asyncio.run(dial())


def test_a_cluster_that_accounts_can_share_has_tls_with_a_private_key(tmp_path):
    cluster = Cluster(tmp_path / "c")
    tessel("init", "--cluster", cluster.path, "--head", f"{LOOPBACK}:7700")
    for path in cluster.path, cluster.tls_folder, cluster.tls_folder / "member.key":
        path.chmod(0o755)
    assert re.search(
        "other users can read .*member.key", refusal("jobs", "--cluster", cluster.path)
    )


def test_records_are_private_in_an_open_folder(tmp_path):
    with Heads(tmp_path, 1) as heads:
        heads.disk(0).mkdir(mode=0o755)
        for _ in "new", "from an earlier release":
            heads.start().wait_ready().kill()
            files = list(heads.disk(0).glob("records.sqlite*"))
            assert [file.stat().st_mode & 0o077 for file in files] == [0, 0]
            for file in files:
                file.chmod(0o644)


def test_an_account_with_no_name_goes_by_its_number(monkeypatch):
    for name in "LOGNAME", "USER", "LNAME", "USERNAME":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(pwd, "getpwuid", {}.__getitem__)
    assert accounts.user_name() == str(os.getuid())


def test_the_dashboard_has_tls_unless_it_is_on_loopback(tmp_path):
    host = "127.1"  # It is loopback, but only the resolver can tell.
    words = [TESSEL, "dashboard", "--host", host, "--token-file", tmp_path / "token"]
    with Command(words) as command:
        command.wait_for(lambda: "Metrics" in command.stdout, "the address")
        port, token = re.search(r"https://\S+:(\d+)/#token=(\S+)", command.stdout).groups()
        context = ssl.create_default_context(cafile=tmp_path / "token.tls/authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.check_hostname = False
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        request = urllib.request.Request(
            f"https://{LOOPBACK}:{port}/metrics", headers={"Authorization": f"Bearer {token}"}
        )
        with urllib.request.build_opener(*handlers).open(request) as response:
            assert b"tessel_" in response.read()
