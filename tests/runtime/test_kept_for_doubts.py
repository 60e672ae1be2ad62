"""What is kept in case a task's undeclared read was stale is counted before it is written."""

from unittest import mock

from tessel.core.dispatch import Dispatcher
from tessel.core.undeclared.reserve import Reserve
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down


def test_room_is_set_aside_for_what_is_kept_within_a_unit(tmp_path):
    steps = []
    for number in range(30):
        made = 4 * number + 2
        steps.append(("call", Call(0, b"%d" % number, (), (4 * LARGE_BYTES,), 0.01)))
        steps += [("call", Call(1, b"", (made,), (20,), 0.001)), ("drop", made)]
    steps.append(("sync", [4 * number + 4 for number in range(30)]))

    def all_inputs(reserve, unit):
        return {version for task in unit for version in reserve._graph.inputs(task)}

    with (
        scaled_down(),
        mock.patch.object(Reserve, "would_keep", all_inputs),
        mock.patch.object(Dispatcher, "_book", autospec=True, side_effect=Dispatcher._book) as book,
    ):
        world = World(0, tmp_path, nodes=2)
        world.store_bytes = 10**9
        world.program = Program(steps, 10**9, varies=False)
        world.start_run()
        world.clock.run_until(lambda: False, 20)
    fused = [plan for call in book.call_args_list if len((plan := call.args[1]).tasks) > 1]
    assert fused and fused[-1].output_bytes >= 4 * LARGE_BYTES
