"""The promises, when a sum's replays go in sweeps. Kind "b" stands for those replays."""

import random
from collections import Counter
from dataclasses import replace
from unittest import mock

import pytest

from tessel.core import commits, dispatch, homes, sweeps, writers
from tessel.node import writer
from tests.simulator import calm
from tests.simulator.program import Program
from tests.simulator.world import World, scaled_down

BATCHES = 24


@pytest.fixture(autouse=True)
def tally(monkeypatch):
    """Count the replays that are done in lanes, and the sweeps that are sent."""
    tally, done, on_sent = Counter(), commits.Commits._done, sweeps.Sweeps.on_sent

    def count_done(self, unit, redone):
        tally["swept"] += len(unit.tasks) * unit.is_swept
        done(self, unit, redone)

    def count_sent(self, lanes):
        tally["sweeps"] += 1
        on_sent(self, lanes)

    monkeypatch.setattr(commits.Commits, "_done", count_done)
    monkeypatch.setattr(sweeps.Sweeps, "on_sent", count_sent)
    monkeypatch.setattr(homes, "REPLAY", "b")
    monkeypatch.setattr(sweeps, "REPLAY_EACH", "b")
    for module in homes, writer:
        monkeypatch.setattr(module, "SHEAF_BYTES", 1400)
    monkeypatch.setattr(writers, "_SIDE_SECONDS", 0.5)
    return tally


def sums(seed, *, count=1, awkward=(), late=0.1, kept=0.0, varies=False):
    """Some logs are `late`, and the first always is. The `awkward` batches suit no sweep."""
    script, luck, synced = calm.Script(), random.Random(seed), []
    totals = [script.call(0, 0.001, sizes=(9000,)) for _ in range(count)]
    for batch in range(BATCHES * count):
        lengths = [3 if luck.random() < late or not batch else 0.003 for _ in range(2)]
        logs = [log for each in lengths for log in script.call(0, each, sizes=(5000,))]
        total = totals[batch % count]
        synced += (keep := total * (luck.random() < kept))
        at = len(script.steps)
        totals[batch % count] = script.call(1, 0.02, total + logs, (9000,), keep)
        script.steps[at] = "call", replace(script.steps[at][1], prints=batch in awkward)
    synced += [version for total in totals for version in total]
    return Program([*script.steps, ("sync", synced)], 10**9, varies=varies)


def play_calmly(program, folder, meanwhile=lambda world: None):
    with scaled_down():
        world = World(0, folder, nodes=4, cores=2)
        world.store_bytes, world.program = 10**9, program
        world.start_run()
        world.clock.after(2, lambda: meanwhile(world))
        assert world.clock.run_until(lambda: world.run.finished, 100)
        world.checker.finished(world.run)


@pytest.mark.parametrize("first", range(0, 24, 6))
def test_the_promises_hold_with_sweeps(first, tally, tmp_path):
    for seed in range(first, first + 6):
        with scaled_down():
            world = World(seed, tmp_path / str(seed))
            awkward = range(seed % 7, 99, 19) if seed % 3 else ()
            world.program = sums(
                seed, count=1 + seed % 2, awkward=awkward, kept=0.1, varies=seed % 4 == 3
            )
            world.play()
    assert tally["swept"] > BATCHES


def test_waiting_replays_go_in_one_sweep(tally, tmp_path):
    play_calmly(sums(0, late=0), tmp_path)
    assert tally == {"sweeps": 1, "swept": BATCHES}


def test_a_sweep_goes_through_homes_that_the_grant_has_left(monkeypatch, tmp_path):
    def lay_out(self, stretch, lay_out=sweeps.Sweeps._lay_out):
        seen.update(host.member.name for _, host in stretch)
        return lay_out(self, stretch)

    def shrink(world):
        assert not seen
        world.run.do(lambda: world.run.take_grant({"0": 2}))

    seen = set()
    monkeypatch.setattr(sweeps.Sweeps, "_lay_out", lay_out)
    play_calmly(sums(0, late=0), tmp_path, shrink)
    assert len(seen) == 4


@pytest.mark.parametrize(("count", "length"), [(3, 1), (25, 4)])
def test_a_homes_batches_in_a_row_share_one_lane_or_have_one_each(count, length):
    """Otherwise no slab leaves a home until all have been through its first lanes."""
    hosts = [mock.Mock(member=mock.Mock(cores=64)) for _ in range(count)]
    stretch = [(task, hosts[task // 4]) for task in range(4 * count)]
    lanes = sweeps.Sweeps(*[mock.Mock()] * 6)._lay_out(stretch)
    assert [len(tasks) for tasks, _ in lanes] == [length] * (4 * count // length)


def test_homes_go_round_in_program_order_whichever_logs_are_made_first(monkeypatch, tmp_path):
    def lay_out(self, stretch, lay_out=sweeps.Sweeps._lay_out):
        seen.extend(host.member.name for _, host in stretch)
        return lay_out(self, stretch)

    seen, script, luck = [], calm.Script(), random.Random(0)
    script.steps.append(("sync", script.call(0, 0.003, sizes=(5000,))))  # So its size is known.
    total = script.call(0, 3, sizes=(9000,))
    for _ in range(8):
        gate = script.call(2, luck.uniform(0.1, 1))
        logs = script.call(0, 0.003, gate, (5000,), gate) + script.call(0, 0.003, gate, (5000,))
        total = script.call(1, 0.02, total + logs, (9000,))
    monkeypatch.setattr(sweeps.Sweeps, "_lay_out", lay_out)
    monkeypatch.setattr(homes.Homes, "_holder", lambda *_: None)
    play_calmly(Program([*script.steps, ("sync", total)], 10**9, varies=False), tmp_path)
    assert len(set(seen)) == 4 and seen[:4] == seen[4:]


def test_a_replay_that_suits_no_sweep_is_found_by_halving(tally, tmp_path):
    play_calmly(sums(0, late=0, awkward=[13]), tmp_path)
    assert BATCHES - 8 <= tally["swept"] < BATCHES and tally["sweeps"] <= 12


def test_sweeps_grow_rare_if_no_replay_suits_them(tally, tmp_path):
    play_calmly(sums(0, late=0, awkward=range(BATCHES)), tmp_path)
    assert not tally["swept"] and tally["sweeps"] <= 8


@pytest.mark.parametrize(("room", "length"), [(10**6, BATCHES), (175_000, 18)])
def test_replays_with_no_home_go_in_one_unit_that_fits(room, length, monkeypatch, tmp_path):
    def plan_unit(self, replays, plan_unit=sweeps.Sweeps.plan_unit):
        seen.append(len(replays))
        return plan_unit(self, replays)

    seen = []
    monkeypatch.setattr(homes.Homes, "_has_large_logs", lambda *_: False)
    monkeypatch.setattr(sweeps, "_MOST_SMALL_BYTES", room)
    monkeypatch.setattr(sweeps.Sweeps, "plan_unit", plan_unit)
    play_calmly(sums(0, late=0), tmp_path)
    assert seen[0] == length


def test_lanes_that_commit_without_one_that_gave_up_are_caught(monkeypatch, tmp_path):
    def on_ran(self, host, message, on_ran=dispatch.Dispatcher.on_ran):
        if unit := self.units.get(message.unit):
            unit.is_swept = False
        on_ran(self, host, message)

    monkeypatch.setattr(dispatch.Dispatcher, "on_ran", on_ran)
    with pytest.raises(AssertionError):
        play_calmly(sums(0, late=0, awkward=[BATCHES - 1]), tmp_path)
