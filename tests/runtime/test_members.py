"""Rare turns of events inside a master or a node."""

import subprocess
import sys

import msgspec

from tessel.master.copies import Copies
from tessel.master.extents import Extents
from tessel.master.hosts import Host
from tessel.master.writers import Writers
from tessel.wire.heads import Member
from tessel.wire.nodes import Extent, Seal

BUGGY_MEMBER = """
import asyncio
from tessel.wire.loop import run_and_exit

async def main():
    asyncio.get_running_loop().call_soon(lambda: 1 / 0)
    await asyncio.sleep(0.01)

run_and_exit(main())
"""


def test_a_bug_ends_a_member_even_if_its_log_is_full():
    with open("/dev/full", "w") as log:
        assert subprocess.run([sys.executable, "-c", BUGGY_MEMBER], stderr=log).returncode == 70


def test_a_cancelled_unit_may_report_after_its_draining_node_was_told_to_seal():
    copies, sent = Copies(Extents(), ("master", 0)), []
    writers = Writers(1, copies)
    hosts = [Host(Member(name, name, (name, 1), 1, 1), sent.append) for name in "abc"]
    for host in hosts:
        copies.join(host, [])
        writers.join(host)
    writers.prepare(hosts[0], 0.0)
    hosts[0].member = msgspec.structs.replace(hosts[0].member, draining=True)
    writers.tick(1.0)
    writers.wrote(hosts[0], [Extent(sent[0].pack, 0, 1, 1)])
    assert sent[1:] == [Seal()]
