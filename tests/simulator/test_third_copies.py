"""What is still live after two minutes gets a third copy."""

from unittest import mock

from tessel.core import copies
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
