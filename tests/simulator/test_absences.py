"""Nodes that are lost for good are waited for once."""

from tessel.core.lineage import ABSENCE_SECONDS
from tests.simulator.nodes import Workers
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down


def test_values_that_are_synced_one_by_one_share_one_wait_for_their_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(Workers, "goes_outside", lambda *_: True)  # So no remake ends the wait.
    with scaled_down():
        world = World(0, tmp_path, nodes=4)
        world.store_bytes, values = 10**9, [2, 4, 6, 8]
        for name in "23":
            world.nodes[name].kill()
        steps = [("call", Call(0, b"%d" % n, (), (2 * LARGE_BYTES,), 0.01)) for n in values]
        steps += [("call", Call(1, b"", tuple(values), (1,), 0.01)), ("sync", [10])]
        world.program = Program(steps + [("sync", [n]) for n in values], 10**9, varies=False)
        world.start_run()
        assert world.clock.run_until(lambda: 2 in world.run.synced, 10)
        for lost, new in "02", "13":
            world.nodes[lost].kill()
            world.start_node(new)
        world.checker.write_off_all_but([])
        assert world.clock.run_until(lambda: world.run.finished, 1000), world.run.error
        assert ABSENCE_SECONDS < world.clock.now < 2 * ABSENCE_SECONDS


def test_a_value_is_remade_if_its_last_holder_is_cut_from_the_other_nodes(tmp_path):
    with scaled_down():
        world = World(0, tmp_path, nodes=4)
        world.store_bytes = 10**9
        for name in "23":
            world.nodes[name].kill()
        calls = [Call(0, b"", (), (50_000,), 0.01), Call(1, b"", (2,), (1,), 0.01)]
        calls += [Call(1, b"long", (), (1,), 30.0), Call(1, b"", (2, 6), (1,), 0.01)]
        steps = [("call", calls[0]), ("call", calls[1]), ("sync", [4])]
        steps += [("call", calls[2]), ("call", calls[3]), ("sync", [8])]
        world.program = Program(steps, 10**9, varies=False)
        world.start_run()
        assert world.clock.run_until(lambda: world.run.synced, 10)
        assert world.clock.run_until(lambda: world.run.master.commits.executed == 2, 10)
        world.nodes["1"].kill()
        for name in "23":
            world.cuts["0", name] = world.cuts[name, "0"] = 1
            world.start_node(name)
        world.checker.write_off_all_but([])
        assert world.clock.run_until(lambda: world.run.finished, 1000), world.run.error
