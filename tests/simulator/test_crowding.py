"""Tasks that the kernel ends for lack of memory run again with fewer beside them."""

from collections import Counter

import pytest

from tessel.core.setbacks import MAX_KILLS
from tessel.protocol.nodes import Cause, Returned
from tests.simulator.nodes import Workers
from tests.simulator.program import Program
from tests.simulator.test_adoption import Story, call
from tests.simulator.world import World, scaled_down, simulate


@pytest.fixture
def story(tmp_path):
    with scaled_down():
        world = World(0, tmp_path, 2, cores=16)
        world.store_bytes = 10**9
        yield Story(world)


def fell_crowds(monkeypatch, has_room, kills):
    """End the oldest of a node's tasks, as the largest, while `has_room` says no to their count."""
    start = Workers.start

    def look(workers):
        while workers.running and not has_room(len(workers.running)):
            workers.kill(unit := next(iter(workers.running)))
            kills[workers._process.name] += 1
            workers._session.on_worker(unit, Returned(unit, Cause.FELLED, "was ended"))

    def start_and_look(workers, *arguments):
        start(workers, *arguments)
        workers._process.after(5.0, lambda: look(workers))

    monkeypatch.setattr(Workers, "start", start_and_look)


def members(count):
    steps = [call(str(member), 10, size=20) for member in range(count)]
    return Program([*steps, ("sync", list(range(2, 2 * count + 1, 2)))], 10**9, True)


@pytest.mark.parametrize("room", [1, 3])
def test_members_that_outgrow_a_node_together_all_finish(story, monkeypatch, room):
    fell_crowds(monkeypatch, lambda count: count <= room, kills := Counter())
    story.begin(members(96))
    story.finish()
    assert 0 < kills.total() < 3 * 96


def test_a_node_is_filled_again_once_the_kills_have_ceased(story, monkeypatch):
    counts, clock = [], story.world.clock
    fell_crowds(monkeypatch, lambda n: counts.append(n) or n <= 4 or clock.now > 20, Counter())
    story.begin(members(600))
    story.finish()
    assert 16 in counts[-100:]


@pytest.mark.parametrize("seed", range(20))
def test_such_kills_among_other_faults_break_no_invariant(seed, monkeypatch):
    murder, felled = Workers.murder, []

    def fell(workers, unit):
        if len(felled) >= MAX_KILLS - 1:  # By the manual, a task may fail for more.
            return murder(workers, unit)
        felled.append(unit)
        workers.kill(unit)
        workers._session.on_worker(unit, Returned(unit, Cause.FELLED, "was ended"))

    monkeypatch.setattr(Workers, "murder", fell)
    faults = "kill_worker", "kill_worker", "kill_node", "kill_master"
    simulate(seed, faults=faults, bundled=seed % 2, crowded=seed % 3 == 0)  # It has the checks.
