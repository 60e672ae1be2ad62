"""The order of tasks and the making of units, on simulated time."""

import pytest

from tessel.core import fusing, outlook, units
from tessel.core.units import Planner
from tests.simulator.calm import CORES, LIFTED, NODES, READER, STEP, Script, members, play

SLOTS = NODES * CORES


def even(seconds):
    return lambda luck, member: lambda: seconds


@pytest.fixture
def plans(monkeypatch):
    made, describe = [], Planner.describe

    def spy(*given):
        made.append(describe(*given))
        return made[-1]

    monkeypatch.setattr(Planner, "describe", spy)
    return made


def test_lifted_operations_do_not_hide_a_chain():
    """In program order, the last eight members would run alone: a share of 0.63."""
    script = members(0, SLOTS + 8, 10, even(0.5), lifted=2)
    assert script.work / SLOTS / play(script)[0] > 0.9


def test_lifted_operations_share_the_unit_of_the_task_that_they_read(plans):
    play(members(0, SLOTS + 8, 5, even(0.5), lifted=2))
    assert len(plans) < 1.1 * (SLOTS + 8) * 5


def test_a_slow_member_is_not_left_to_run_alone(monkeypatch):
    def seconds(luck, member):
        return lambda: 1.5 if member % 16 == 15 else 0.5

    paced = play(members(0, 4 * SLOTS, 6, seconds))[0]
    monkeypatch.setattr(outlook, "_PACE_EXPONENT", 0)
    assert paced < 0.97 * play(members(0, 4 * SLOTS, 6, seconds))[0]


def test_large_states_and_histories_stay_in_their_units(plans):
    count, years = SLOTS, 30
    play(members(0, count, years, even(0.02), reader=0.005, sizes=(2**20, 2**20)))
    outputs = sum(call.count for plan in plans for call in plan.body.calls if call.kind == STEP)
    made = {
        call.ticket + 1 + at
        for plan in plans
        for call in plan.body.calls
        for at in range(call.count)
        if call.kind == STEP
    }
    stored = made.difference(*(plan.body.unstored for plan in plans))
    assert outputs >= 2 * count * years
    assert len(stored) < outputs / 4


def test_readers_of_a_lifted_value_spread_over_the_cores():
    script = Script()
    value = script.call(LIFTED, 1e-4, script.call(STEP, 0.5))
    for _ in range(SLOTS):
        script.call(READER, 1.0, value, keep=value)
    assert play(script)[0] < 1.8


@pytest.mark.parametrize(("size", "is_batched"), [(20, False), (5000, True)])
def test_short_tasks_that_store_files_share_units_on_wide_nodes(
    plans, monkeypatch, size, is_batched
):
    monkeypatch.setattr(units, "_WIDE_CORES", CORES)
    script, count = Script(), 40 * SLOTS
    held = [script.call(STEP, 0.012, sizes=(size,))[0] for _ in range(count)]
    script.steps += [("drop", version) for version in held]
    assert script.work / SLOTS / play(script)[0] > 0.7
    assert (len(plans) < count / 2) == is_batched


@pytest.mark.parametrize("many_cores", [SLOTS, SLOTS + 1])
def test_on_many_cores_a_large_first_state_goes_with_its_first_step(plans, monkeypatch, many_cores):
    monkeypatch.setattr(fusing, "_MANY_CORES", many_cores)
    script = Script()
    script.steps.append(("sync", script.call(READER, 0.01, sizes=(2**20,))))
    for _ in range(SLOTS):
        state = script.call(READER, 0.01, sizes=(2**20,))
        script.steps.append(("drop", *script.call(STEP, 5.0, state)))
    assert play(script)[0] < 6
    fused = sum(len(plan.tasks) == 2 for plan in plans)
    assert fused > SLOTS / 2 if many_cores == SLOTS else not fused
