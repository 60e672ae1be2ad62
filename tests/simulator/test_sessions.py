"""On a large cluster a master connects only to the nodes that it needs, and to all if in doubt."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tessel.core import sessions
from tessel.core.sessions import Sessions
from tessel.protocol.nodes import Unfit
from tests.simulator.program import Call, Program
from tests.simulator.world import World, scaled_down, simulate

NODES = 12


@pytest.fixture(autouse=True)
def every_cluster_is_large(monkeypatch):
    monkeypatch.setattr(sessions, "_FEW_NODES", 2)
    monkeypatch.setattr(sessions, "_FIRST_NODES", 1)


@pytest.fixture
def world(tmp_path):
    """A job that has been granted node 0, and whose tasks take two cores where nodes have them."""
    with scaled_down():
        world = World(0, tmp_path, nodes=NODES, cores=2)
        calls = [("call", Call(2, b"%d" % number, (), (20,), 0.5)) for number in range(40)]
        world.program, world.store_bytes = Program(calls, 10**9, varies=False), 10**9
        yield world


def start(world):
    world.start_run()
    world.run.do(lambda: world.run.take_grant({"0": 2}))
    return world.run.master


def finish(world):
    world.clock.run_until(lambda: world.run.finished or not world.run.alive, 200)
    assert world.run.finished, world.run.error


def change_wanted(world, **changes):
    """Change those nodes that the job will keep to, before it has heard of any."""
    master = start(world)
    for name in master.roster.sessions.wanted:
        world.nodes[name].member = replace(world.nodes[name].member, **changes)
    master.roster.on_members(world.members(), 0.0)
    world.run.do(lambda: [end.close() for end in list(world.run.ends)])
    return master


def test_a_calm_job_keeps_to_a_few_nodes(world):
    master = start(world)
    finish(world)
    assert 2 <= len(master.copies.hosts) <= 4
    assert master.roster.sessions.other_cores == 2 * (NODES - len(master.copies.hosts))


def test_it_goes_on_when_all_of_those_die_and_the_heads_grant_no_others(world):
    master = start(world)
    world.clock.run_until(lambda: False, 0.6)
    for name in master.roster.sessions.wanted:
        world.nodes[name].kill()
    finish(world)


def test_it_goes_on_when_it_can_reach_none_of_them(world):
    master = start(world)
    for name in master.roster.sessions.wanted:
        world.cuts[name, world.run.name] = 1
    finish(world)


def test_it_does_not_stop_when_all_of_them_are_unfit(world):
    master = start(world)
    world.clock.run_until(lambda: len(master.copies.hosts) == len(master.roster.sessions.wanted), 5)
    for host in list(master.copies.hosts.values()):
        world.run.do(lambda host=host: master.on_node(host, Unfit("a module is missing")))
    finish(world)


def test_it_finds_the_nodes_that_are_large_enough(world):
    change_wanted(world, cores=1)
    finish(world)


def test_it_keeps_to_the_scripts_kind_of_processor_though_its_first_nodes_lack_that(world):
    master = change_wanted(world, processor="other")
    finish(world)
    assert master.roster._processors.kind == ""


@pytest.mark.parametrize("first", [0, 10, 20])
def test_the_promises_hold_through_random_faults(first):
    with mock.patch.object(Sessions, "widen", autospec=True, side_effect=Sessions.widen) as widen:
        worlds = [simulate(seed, nodes=8, crowded=True) for seed in range(first, first + 10)]
    assert "finished" in [world.outcome for world in worlds] and widen.called
