"""Groups of nodes lose the links between them, and all still reach the master."""

import pytest

from tests.simulator import network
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
        hosts, checker = world.run.master.copies.hosts, world.checker

        def write_off():
            drives = [world.drives[name] for name, host in hosts.items() if not host.cut_off]
            checker.write_off_all_but(drives)
            world.clock.after(10, write_off)

        write_off()
        assert world.clock.run_until(lambda: world.run.finished, 200), world.run.error
        idle = [name for name, host in hosts.items() if host.cut_off]
        assert len(idle) <= sum(sorted(map(len, groups))[:-1])


@pytest.mark.parametrize("barred", ["0", "0123"])
def test_a_node_that_cannot_connect_to_the_script_gets_no_work(barred, tmp_path, monkeypatch):
    def ask(peers, address, message, answer, with_a_way=network.Peers.ask):
        if peers._process.name in barred and world.listeners.get(address) is world.run:
            peers._process.after(5, lambda: answer(None))
        else:
            with_a_way(peers, address, message, answer)

    monkeypatch.setattr(network.Peers, "ask", ask)
    with scaled_down():
        world, steps = World(0, tmp_path, nodes=4), []
        for number in range(20):
            steps.append(("put", bytes([number]) * 50_000))
            steps += [("call", Call(0, b"%d" % n, (-1 - number,), (1,), 0.2)) for n in range(8)]
            steps.append(("sync", [16 * number + 2 * n for n in range(1, 9)]))
        world.store_bytes, world.program = 10**9, Program(steps, 10**9, varies=False)
        world.start_run()
        if len(barred) == 1:
            assert world.clock.run_until(lambda: len(world.run.synced) > 100, 30), world.run.error
            barred, host = "", world.run.master.copies.hosts["0"]
            assert world.clock.run_until(lambda: not host.suspect, 60)
        else:
            world.clock.run_until(lambda: not world.run.alive, 200)
            assert "cannot fetch the script's values" in str(world.run.error)
