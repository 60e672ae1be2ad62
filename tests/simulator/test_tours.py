"""Tours keep every promise through faults, and cost no job time that plain units would not."""

import random
from collections import Counter
from functools import partial
from unittest import mock

import pytest

from tessel.core.commits import Commits
from tessel.core.tables import DONE
from tessel.core.undeclared import trust
from tessel.node import tours as node_tours
from tessel.node.session import Session
from tessel.protocol.nodes import Cause, Returned
from tests.simulator.calm import CORES, LIFTED, NODES, READER, STEP, Script, members, play
from tests.simulator.faults import Faults
from tests.simulator.nodes import Workers
from tests.simulator.program import Call, Program
from tests.simulator.touring import eagerly, simulate_ensemble, touring
from tests.simulator.world import World, scaled_down, simulate

SLOTS = NODES * CORES


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_the_promises_hold_for_ensembles(first):
    with eagerly() as tally:
        seeds = range(first, first + 10)
        outcomes = [simulate_ensemble(seed, crowded=seed % 5 == 0).outcome for seed in seeds]
    assert "finished" in outcomes
    assert tally["toured"] > 100 and tally["given_back"] and tally["Hurry"]


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_the_promises_hold_for_any_program(first):
    with eagerly() as tally:
        outcomes = [simulate(seed).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes and tally["toured"]


@pytest.mark.parametrize("first", [0, 10])
def test_the_promises_hold_while_a_master_is_away_for_long(first, monkeypatch):
    monkeypatch.setattr(Faults, "_spell", lambda self: self._random.uniform(8, 20))
    faults = "pause_master", "cut_from_master"
    with eagerly():
        worlds = [simulate_ensemble(seed, faults, seconds=2) for seed in range(first, first + 8)]
    assert any(world.run.master.adoptions.adopted for world in worlds)


class Story:
    """Members of 5 s steps, on three nodes of two cores. The checker judges every step."""

    def __init__(self, world):
        self.world, self.starts, self.ended_at = world, Counter(), {}

    def begin(self, count, years, size=20, then=(), seconds=lambda: 5.0):
        """Step `year` of member `member`, counting from 0, is task `1 + member * years + year`."""
        steps, last = [], []
        for task in range(1, 1 + count * years):
            read = (2 * task - 2,) if (task - 1) % years else ()
            steps += [("call", Call(0, b"%d" % task, read, (size,), seconds()))]
            steps += [("drop", version) for version in read]
            last += [] if task % years else [2 * task]
        self.world.program = Program([*steps, *then, ("sync", last)], 10**9, varies=True)
        self.world.start_run()

    def at(self, seconds):
        self.world.clock.after(seconds - self.world.clock.now, lambda: None)
        self.world.clock.run_until(lambda: False, seconds)

    def longest_wait(self, seconds):
        """Play so long. Return the most time that a finished step was not durable."""
        state, waits = self.world.run.master.graph.tasks.state, []
        for now in range(seconds):
            self.at(now)
            waits += [now - at for task, at in self.ended_at.items() if state[task] != DONE]
        return max(waits)

    def finish(self):
        world = self.world
        assert world.clock.run_until(lambda: world.run.finished, world.clock.now + 1000)
        world.checker.finished(world.run)
        return world.clock.now


@pytest.fixture
def story(tmp_path):
    def count(_, call):
        story.starts[task := int(call.arguments)] += 1
        story.ended_at[task] = story.world.clock.now + call.seconds

    with scaled_down(), touring() as tally, mock.patch.object(Workers, "on_start", count):
        story = Story(World(0, tmp_path, nodes=3, cores=2))
        story.world.store_bytes, story.tally = 10**9, tally
        yield story
    assert tally["toured"] > len(story.starts) / 2


@pytest.mark.parametrize(("size", "limit"), [(20, 16), (30_000, 46), (300_000, 46)])
def test_a_finished_step_is_soon_durable(story, size, limit, monkeypatch):
    monkeypatch.setattr(node_tours, "_CHEAP_BYTES_IF_UNSURE", 10_000)  # So that turns are joined.
    monkeypatch.setattr(trust, "_CALLS", 16)
    story.begin(18, 30, size)
    assert limit / 2 < story.longest_wait(450) < limit


def test_so_are_the_first_steps_of_a_member_that_ends_while_it_is_deferred(story, monkeypatch):
    monkeypatch.setattr(trust, "_CALLS", 16)
    story.begin(200, 7, 300_000, seconds=partial(random.Random(0).uniform, 3, 7))
    assert 23 < story.longest_wait(270) < 46


@pytest.mark.parametrize("size", [20, 5000, 30_000])
def test_a_master_that_is_back_from_a_pause_adopts_held_and_running_turns(story, size):
    story.begin(18, 10, size)
    story.at(42)
    story.world.run.paused = True
    story.at(90)
    story.world.run.resume()
    story.finish()
    assert set(story.starts.values()) == {1}
    assert story.world.run.master.adoptions.adopted > 6


@pytest.mark.parametrize(("size", "is_cheap"), [(5000, True), (100_000, False)])
def test_a_state_that_is_used_up_within_a_leg_is_stored_if_that_is_cheap(story, size, is_cheap):
    story.begin(12, 12, size)
    story.finish()
    checksums = story.world.run.master.graph.versions.checksum
    assert all(checksums[2 * task] for task in story.starts) == is_cheap


def lose_a_leg(story, monkeypatch):
    """One is lost as it arrives, while its node goes on from the states that it made."""
    lost, original = [], Commits.ran

    def ran(self, unit, message):
        original(self, unit, message)
        if unit.is_toured and story.world.clock.now > 40 and not lost:
            lost.append(unit)
            self.lose(unit)

    monkeypatch.setattr(Commits, "ran", ran)
    story.begin(12, 10)
    story.finish()
    return lost


def test_a_tour_goes_with_its_lost_leg(story, monkeypatch):
    (leg,) = lose_a_leg(story, monkeypatch)
    assert all(story.starts[task] == 2 for task in leg.tasks)


def test_a_tour_that_outlives_its_lost_leg_is_caught(story, monkeypatch):
    monkeypatch.setattr(Commits, "follow", lambda *_: None)
    with pytest.raises(AssertionError, match="done before its input"):
        lose_a_leg(story, monkeypatch)


def test_a_death_costs_only_the_nodes_last_leg(story):
    story.begin(18, 20)
    story.at(100)
    story.world.nodes["1"].kill()
    assert story.finish() < 100 + (18 * 20 * 5 - 100 * 6) / 4 + 25
    assert 0 < story.starts.total() - 18 * 20 <= 2 * 4


def test_a_draining_node_gives_its_chains_back(story):
    story.begin(9, 20)
    story.at(40)
    story.world.drain("1")
    story.at(50)
    assert not story.world.nodes["1"].node.status().busy_cores
    story.finish()
    assert set(story.starts.values()) == {1}


def test_the_chain_that_the_script_waits_for_goes_first(story):
    """Taking turns with the others, it would end with them, at 150 s."""
    story.begin(18, 10, then=[("sync", [2 * 100])])
    story.at(70)
    assert 2 * 100 in story.world.run.synced and not story.world.run._awaited()
    assert story.world.run.master.graph.tasks.state[100] == DONE


def test_turns_take_more_cores_on_a_node_where_one_was_felled(story):
    story.begin(18, 10)
    story.at(22)
    node = story.world.nodes["1"]
    (workers,) = node.pools
    workers.kill(unit := next(iter(workers.running)))
    workers._session.on_worker(unit, Returned(unit, Cause.FELLED, "was felled"))
    story.at(32)
    assert len(workers.running) == 1
    story.at(100)
    assert len(workers.running) == 2
    story.finish()
    assert story.starts.total() == 18 * 10 + 1


def test_chains_stay_where_they_are_when_every_node_has_narrowed(story):
    story.begin(18, 10)
    story.at(22)
    for host in story.world.run.master.copies.hosts.values():
        host.widths[0] = 2, 22.0, -1000  # For the rest of the job.
    story.finish()
    assert story.tally["given_back"] < 30


def even(seconds):
    return lambda luck, member: lambda: seconds


def uneven(seconds):
    return lambda luck, member: lambda: seconds * luck.uniform(0.7, 1.3)


def time_major(count, years, window=10**9):
    script, luck, states = Script(), random.Random(0), [[]] * count
    for _ in range(years):
        states = [script.call(STEP, luck.uniform(0.7, 1.3), state) for state in states]
    script.window = window
    return script


def stencil(count, years):
    script, luck = Script(), random.Random(0)
    row = [script.call(STEP, 1.0)[0] for _ in range(count)]
    for _ in range(years):
        around = [[row[at - 1], row[at], row[(at + 1) % count]] for at in range(count)]
        new = [script.call(STEP, luck.uniform(0.9, 1.1), read, keep=read)[0] for read in around]
        script.steps += [("drop", version) for version in row]
        row = new
    return script


def cycles(count, *, waits):
    """Members take four steps. An analysis of them all then gives each its next state."""
    script, luck, analysis = Script(), random.Random(0), []
    for _ in range(5):
        ends = []
        for _ in range(count):
            state = script.call(STEP, luck.uniform(0.7, 1.3), analysis, keep=analysis)
            for _ in range(3):
                state = script.call(STEP, luck.uniform(0.7, 1.3), state)
            ends += state
        analysis = script.call(READER, 0.3, ends)
        script.steps += [("sync", analysis)] * waits
    return script


def with_other_work():
    """Beside the ensemble, each member's last state has a long reader, and there are lone tasks."""
    script = members(0, 2 * SLOTS, 8, uneven(1.0), reader=0.5)
    for _ in range(8 * SLOTS):
        script.steps.append(("drop", *script.call(READER, 0.5)))
    return script


JOBS = {
    "three waves": lambda: members(0, 3 * SLOTS, 12, uneven(1.0)),
    "a wave and a bit": lambda: members(0, SLOTS + 8, 12, uneven(1.0), lifted=2),
    "half a wave": lambda: members(0, SLOTS // 2, 12, uneven(1.0)),
    "time-major": lambda: time_major(2 * SLOTS + 5, 20),
    "time-major, in a small window": lambda: time_major(2 * SLOTS + 5, 20, window=120_000),
    "cycles": lambda: cycles(SLOTS + 10, waits=False),
    "cycles that wait": lambda: cycles(SLOTS, waits=True),
    "other work": with_other_work,
}


@pytest.mark.parametrize("job", JOBS)
def test_tours_are_about_as_quick_as_a_master_that_costs_nothing(job):
    plain = play(JOBS[job]())[0]
    with touring() as tally:
        toured = play(JOBS[job]())[0]
    print(job, plain, toured, tally)
    assert tally["toured"] > 100 and toured < 1.05 * plain


@pytest.mark.parametrize(
    "job", [lambda: stencil(SLOTS, 10), lambda: members(0, SLOTS, 4, even(130))]
)
def test_coupled_steps_and_long_ones_are_not_held_up(job):
    plain = play(job())[0]
    with touring() as tally:
        assert play(job())[0] == pytest.approx(plain, rel=0.002)
    assert not tally


def stored_outputs(script, place):
    """Play the script in tours. Return the part of the steps that stored that output."""
    with touring() as tally:
        graph = play(script)[1].graph
    steps = [task for task in range(1, graph.count) if graph.tasks.kind[task] == STEP]
    assert tally["toured"] > len(steps)
    return sum(graph.versions.checksum[graph.tasks.ticket[t] + place] > 0 for t in steps) / len(
        steps
    )


def test_a_large_state_is_not_stored_for_other_chains_news(monkeypatch):
    monkeypatch.setattr(trust, "_CALLS", 16)
    job = partial(members, 0, 3 * SLOTS, 12, uneven(1.0), sizes=(2**20, 20))
    deferred = stored_outputs(job(), 1)
    monkeypatch.setattr(node_tours, "_DEFERRED_BYTES", 10**9)
    assert deferred < 0.7 * stored_outputs(job(), 1)


def delay_trust(monkeypatch, is_checked):
    """Every function uses undeclared files, and the first use is checked when the test says."""

    def consider(self, sites, original=trust.Trust._consider):
        self.user_kinds.update(range(3))
        self._first_use.update(dict.fromkeys(sites, 0))
        original(self, sites if is_checked(self) else ())

    monkeypatch.setattr(trust, "_CALLS", 2)
    monkeypatch.setattr(trust.Trust, "_consider", consider)


def test_a_tour_that_was_dealt_before_its_trust_stores_little_once_that_comes(story, monkeypatch):
    delay_trust(monkeypatch, lambda _: story.world.clock.now >= 22)
    story.begin(12, 12, 300_000)
    story.at(22)
    master = story.world.run.master
    assert master.dispatcher.tours.are_under_way and not story.tally["Unstore"]
    master.dispatcher._forwarding.reserve.trust._consider([0])
    story.finish()
    stored = [task for task in story.starts if master.graph.versions.checksum[2 * task]]
    assert len(stored) < 12 * 12 / 2
    # Nor is what had run by then. The first two calls to end went in plain units.
    early = {task for task, at in story.ended_at.items() if at < 22 and task % 12 != 1}
    assert len(early) > 6 and early.intersection(stored) <= {2, 14}


@pytest.mark.parametrize("first", [0, 10])
def test_the_promises_hold_when_trust_comes_during_tours(first, monkeypatch):
    delay_trust(monkeypatch, lambda self: self._calls.total() > 30)
    with eagerly() as tally:
        outcomes = [simulate_ensemble(seed).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes and tally["Unstore"]


def test_a_state_that_is_never_cheap_stays_in_its_worker(monkeypatch):
    monkeypatch.setattr(trust, "_CALLS", 16)
    script, book = members(0, 7 * SLOTS, 5, uneven(0.5), sizes=(2**20, 20)), Session._book_turn
    with (
        mock.patch.object(Session, "_book_turn", autospec=True, side_effect=book) as spy,
        touring(),
    ):
        assert script.work / SLOTS / play(script)[0] > 0.9
    assert SLOTS < spy.call_count < 0.6 * 7 * SLOTS * 5


def test_a_long_reader_of_a_large_file_stays_in_its_chain(monkeypatch):
    monkeypatch.setattr(trust, "_CALLS", 16)
    script = members(0, 3 * SLOTS, 12, uneven(1.0), reader=0.2, sizes=(20, 2**20))
    assert stored_outputs(script, 2) < 0.3


def test_a_light_task_that_many_members_read_waits_for_no_step():
    script = Script()
    script.steps.append(("sync", script.call(STEP, 1.0, script.call(LIFTED, 1e-4))))
    for _ in range(3):  # The first calls of a function never tour.
        base = script.call(LIFTED, 1e-4)
    for _ in range(SLOTS):
        state = script.call(STEP, 1.0, base, keep=base)
        for _ in range(3):
            state = script.call(STEP, 1.0, state)
    with touring() as tally:
        assert play(script)[0] < 5.5
    assert tally["toured"]


def test_early_members_with_few_steps_left_do_not_wait_for_all_fresh_ones(story, monkeypatch):
    """A sum's logs would all wait for them. Behind its replays, the script hurries none."""
    monkeypatch.setattr("tessel.core.tours._MOST_ANCESTORS", 0)
    story.begin(200, 12)
    story.at(165)
    story.world.nodes["1"].kill()
    story.world.start_node("1")
    story.at(500)
    assert all(story.starts[12 * member] for member in range(1, 30))
    assert not story.starts[12 * 199 + 1]
