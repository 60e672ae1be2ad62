"""A script on a head's machine, where the head's name means loopback."""

import json

import pytest

from tessel.launch.network import is_loopback, lasting_ports, own_address
from tessel.net.cluster import LOOPBACK
from tests.cluster.test_scripts import SCRIPT
from tests.support.commands import TESSEL, Command, tessel, wait_until

HEAD = "127.1"  # It is loopback, but only the resolver can tell.


def test_its_master_listens_where_other_machines_can_reach_it(tmp_path):
    if is_loopback(expected := own_address([HEAD])):
        pytest.skip("this machine has no address but loopback")
    where, [port] = ("--cluster", tmp_path / "c"), lasting_ports(1, LOOPBACK)
    tessel("init", *where, "--head", f"{HEAD}:{port}")
    (tmp_path / "script.py").write_text(SCRIPT)
    with (
        Command([TESSEL, "head", *where]),
        Command([TESSEL, "node", *where, "--name", "a"]),
        Command([TESSEL, "node", *where, "--name", "b"]),
        Command([TESSEL, "run", *where, "script.py"], folder=tmp_path),
    ):

        def address():
            jobs = json.loads(tessel("status", *where, "--json"))["jobs"]
            return jobs and jobs[0]["address"]

        assert wait_until(address, "the master to report")[0] == expected
