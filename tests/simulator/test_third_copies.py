"""What is still live after two minutes gets a third copy."""

from unittest import mock

import pytest

from tessel.core import copies
from tessel.core.copies import Copies, Pack
from tessel.core.extents import Extents
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Extent
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down


def test_old_data_gets_a_third_copy(tmp_path):
    real_age = mock.patch.object(copies, "THIRD_COPY_SECONDS", copies.THIRD_COPY_SECONDS)
    with scaled_down(), real_age:
        world = World(0, tmp_path, nodes=4)
        world.store_bytes = 10**9
        call = Call(0, b"", (), (LARGE_BYTES // 2, LARGE_BYTES * 2), 0.01)
        world.program = Program([("call", call), ("sync", [2, 3])], 10**9, varies=False)
        world.start_run()

        def copies_at(seconds):
            world.clock.run_until(lambda: False, seconds)
            return {world.checker.copies(extent) for extent in world.checker.live.values()}

        assert copies_at(115) == {2}
        assert copies_at(125) == {3}


def test_logs_get_none():
    tracker, now = Copies(Extents(), Outbox(), ("master", 0)), 10 * copies.THIRD_COPY_SECONDS
    for number, is_passing in enumerate([False, True]):
        tracker.add_pack(Pack(number, 0.0, is_passing=is_passing))
    tracker.tick(now)
    assert [pack.wanted for pack in tracker.packs.values()] == [3, 2]


@pytest.mark.parametrize(("holders", "at_once"), [(2, 2), (1, 8)])
def test_a_node_sends_one_large_third_copy_at_a_time_but_many_second_ones(holders, at_once):
    tracker = Copies(Extents(), Outbox(), ("master", 0))
    hosts = [Host(Member(str(n), str(n), ("", n), 1, 1)) for n in range(20)]
    for host in hosts:
        tracker.join(host, [])
    for number in range(1, 20):
        tracker.add_pack(Pack(number, 0.0, copies={host: set() for host in hosts[:holders]}))
        tracker.add_extent(Extent(number, 0, 2**30, 0))
    tracker.tick(copies.THIRD_COPY_SECONDS)
    tracker.review(copies.THIRD_COPY_SECONDS, may_copy=True)
    assert sum(len(pack.asked) for pack in tracker.packs.values()) == at_once
