"""Groups of nodes lose the links between them, and all still reach the master."""

import pytest

from tests.simulator.program import Call, Program
from tests.simulator.world import World, scaled_down


def ring(width, rounds):
    """Each value of a round is made from two of the last."""
    steps, row, version = [], [], 0
    for _ in range(rounds):
        for at in range(width):
            inputs = (row[at - 5], row[at]) if row else ()
            steps.append(("call", Call(0, b"%d" % at, inputs, (10_000,), 0.2)))
        steps += [("drop", old) for old in row]
        row = [version := version + 2 for _ in range(width)]
        steps.append(("sync", row[:1]))
    return Program(steps, 10**9, varies=False)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("groups", ["0123 4567", "01 234567", "01 23 4567", "0 1"])
def test_the_largest_group_finishes_the_job(groups, seed, tmp_path):
    with scaled_down():
        world, groups = World(seed, tmp_path, nodes=8), groups.split()
        world.store_bytes, world.program = 10**9, ring(16, 30)
        world.start_run()
        assert world.clock.run_until(lambda: len(world.run.synced) > 2, 60)
        pairs = [(one, other) for one in groups for other in groups if one != other]
        world.cuts.update((a, b) for one, other in pairs for a in one for b in other)
        world.checker.data_destroyed = True
        hosts = world.run.master.copies.hosts
        assert world.clock.run_until(lambda: world.run.finished, 200), world.run.error
        idle = [name for name, host in hosts.items() if host.cut_off]
        assert len(idle) <= sum(sorted(map(len, groups))[:-1])
