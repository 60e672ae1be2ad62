"""States that a scout drops are freed, and the script never finds one missing."""

import pytest

from tessel.core.ahead import intermediates
from tessel.protocol import script
from tests.simulator.ahead import programs
from tests.simulator.ahead.scouts import Habits
from tests.simulator.ahead.test_pace import NODES, SLOTS, Puppet, begin, finish, pass_time
from tests.simulator.world import scaled_down

STATE_BYTES, YEARS = 9000, 20


@pytest.fixture(autouse=True)
def small_states(monkeypatch):
    monkeypatch.setattr(intermediates, "_LEAST_BYTES", STATE_BYTES)
    with scaled_down():
        yield


@pytest.mark.parametrize("are_equal", [False, True])
def test_long_members_fill_the_slots_on_disks_that_cannot_hold_their_steps(tmp_path, are_equal):
    members, sizes = 4 * SLOTS, (STATE_BYTES, 20)
    own = programs.members(members, YEARS, sizes=sizes, are_equal=are_equal, waits=False)
    room = 2 * SLOTS * YEARS * STATE_BYTES  # For one wave, of which attempts may take a quarter.
    world = begin(tmp_path, own.program(varies=True), Habits(YEARS), room // NODES)
    counted = finish(world)
    assert members * YEARS / SLOTS / world.clock.now > 0.75
    assert len(world.checker.executions) == members * YEARS
    assert counted["intermediates freed"] > members * YEARS / 2


def three_steps(deed):
    """The scout will drop the first two states, and the script does this instead."""
    own = programs.Script()
    for _ in range(2):  # A function's first calls keep their inputs.
        own.call(0, "early")
    own.sync(*own.call(1, "first", seconds=5.0))
    (one,) = own.call(0, "one", sizes=[STATE_BYTES])
    if deed == "waits for it":
        own.sync(one)
    (two,) = own.call(0, "two", [one], [STATE_BYTES])
    if deed == "reads it again":
        own.sync(*own.call(0, "other", [one]))
    if deed != "keeps it":
        own.drop(one)
    (three,) = own.call(0, "other" if deed == "calls another" else "three", [two])
    own.drop(two)
    own.sync(three)
    if deed == "keeps it":
        own.sync(one)
    return own.program(varies=True)


def scouted(tmp_path, deed):
    world = begin(tmp_path, three_steps(deed))
    pass_time(world, 1)
    scout = Puppet(world)
    one = scout.call(4, programs.call(0, "one", sizes=[STATE_BYTES]))
    two = scout.call(5, programs.call(0, "two", [one], [STATE_BYTES]))
    scout.call(6, programs.call(0, "three", [two]))
    scout.say(script.Submit([], [one, two]))
    pass_time(world, 3)
    return world


@pytest.mark.parametrize(
    "deed", ["the same", "waits for it", "reads it again", "keeps it", "calls another"]
)
def test_a_group_is_adopted_whole_or_not_at_all(tmp_path, monkeypatch, deed):
    monkeypatch.setattr(intermediates, "_LEAST_FULLNESS", 0)
    world = scouted(tmp_path, deed)
    assert world.run.master.copies.live_bytes < STATE_BYTES
    counted = finish(world)
    assert counted["intermediates freed"] == 2
    assert counted["adopted"] == 3 * (deed == "the same")
    assert world.clock.now < 9


@pytest.mark.parametrize(("deed", "seconds"), [("calls another", 4), ("the same", 8)])
def test_a_resume_takes_only_a_group_that_was_adopted(tmp_path, monkeypatch, deed, seconds):
    monkeypatch.setattr(intermediates, "_LEAST_FULLNESS", 0)
    world = scouted(tmp_path, deed)
    pass_time(world, seconds - 4)
    world.run.kill()
    world.habits = None
    world.start_run()
    finish(world)
    assert world.run.master.graph.skipped == (6 if deed == "the same" else 2)
