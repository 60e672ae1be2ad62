"""When Tessel itself holds a job back, `tessel why` says so, and blames no chain of the user's."""

from unittest import mock

import pytest

from tessel.master.observer import Observer
from tessel.protocol import script
from tessel.protocol.insight import Doing
from tests.simulator import calm, masters
from tests.simulator.program import Program
from tests.simulator.world import World

SLOTS = 4 * 16


@pytest.fixture
def world(tmp_path):
    with mock.patch.object(masters, "KINDS", calm.KINDS):
        world = World(0, tmp_path, nodes=4, cores=SLOTS // 4)
        world.store_bytes, world.checker.inspect = 10**9, lambda master: None
        yield world


def watch(world, ensemble, doing):
    """Start the job. Return a function that plays some seconds, and names the worst limit."""

    def worst_after(seconds):
        world.clock.run_until(lambda: False, world.clock.now + seconds)
        return snapshots[-1].insight.limits[0].cause

    world.program = Program(ensemble.steps if ensemble else [], 10**9, varies=False)
    world.start_run()
    snapshots = []
    observer = Observer(world.run.master, snapshots.append)
    observer.on_message(doing)
    world.run.every(0.1, observer.tick)
    return worst_after


def test_a_full_master_is_named(world):
    world.message_seconds = 0.03
    ensemble = calm.members(0, 4 * SLOTS, 6, lambda luck, member: lambda: 0.3)
    assert watch(world, ensemble, Doing("results", "script.py:1"))(15) == "master"


def test_too_few_chains_are_still_named(world):
    ensemble = calm.members(0, 4, 100, lambda luck, member: lambda: 0.3)
    assert watch(world, ensemble, Doing("results", "script.py:1"))(15).endswith("_chain")


def test_heads_that_record_nothing_are_named(world):
    world.heads.down = True
    ensemble = calm.members(0, 4, 6, lambda luck, member: lambda: 0.3)
    assert watch(world, ensemble, Doing("results", "script.py:1"))(15) == "heads"


@pytest.mark.parametrize(("is_retiring", "cause"), [(False, "results"), (True, "retiring")])
def test_the_time_after_the_last_task_is_not_blamed_on_a_chain(world, is_retiring, cause):
    ensemble = calm.members(0, 4, 6, lambda luck, member: lambda: 0.1)
    worst_after = watch(world, ensemble, Doing("results", "script.py:1"))
    world.clock.run_until(lambda: world.run.finished, 100)
    world.run.master.order.last_user = is_retiring * 10**6
    assert worst_after(15) == cause


@pytest.mark.parametrize(("years", "cause"), [(10, "script"), (1500, "calls")])
def test_a_script_that_is_still_adding_members_is_named(world, years, cause):
    def add_member():
        first = master.graph.next_ticket
        links = [[]] + [[first + 2 * year + 1] for year in range(years - 1)]
        master.on_script(script.Submit([(calm.STEP, 0, b"", each, 1) for each in links], []))

    worst_after = watch(world, None, Doing("running"))
    world.clock.run_until(lambda: world.run.finished, 100)
    master = world.run.master
    world.run.send_all = lambda step: None  # The nodes hear of nothing, so all tasks seem long.
    world.run.every(0.25, add_member)
    assert worst_after(8) == cause
