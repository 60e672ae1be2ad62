"""A slow node's tasks run elsewhere too: one story for each race, and then all at random."""

import random
from dataclasses import replace
from unittest import mock

import pytest

from tessel.core.attempts import Unit
from tessel.wire.nodes import Cancel
from tests.simulator.nodes import Workers
from tests.simulator.program import Program
from tests.simulator.test_adoption import Story, call
from tests.simulator.world import World, scaled_down, simulate

SLOW = "0"
FAULTS = "slow_tasks", "pause_node", "kill_node", "kill_worker", "kill_master"


def waves(count, width, seconds=lambda wave, member: 10, **more):
    """No task is repeatable, so the checker would see it if two attempts of one were mixed."""
    steps = []
    for wave in range(count):
        for member in range(width):
            steps.append(call(f"{wave}.{member}", seconds(wave, member), size=20, **more))
        steps.append(("sync", list(range(2 * wave * width + 2, 2 * (wave + 1) * width + 1, 2))))
    return Program(steps, 10**9, True)


class Race(Story):
    def __init__(self, world):
        super().__init__(world)
        self.places = []  # Of each start: the call and the node.

    @property
    def master(self):
        return self.world.run.master

    def rivals(self):
        """Wait for a race, and return its first and second attempts."""
        units = self.master.dispatcher.units
        self.until(lambda: any(unit.rival for unit in units.values()))
        first = next(unit for unit in units.values() if unit.rival)
        return first, first.rival

    def node(self, unit):
        return self.world.nodes[unit.host.member.name]

    def starts_on(self, name):
        return [started for started, node in self.places if node == name]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    def make(nodes=4, cores=1):
        world = World(0, tmp_path, nodes, cores=cores)
        world.store_bytes, world.tick_seconds = 10**9, 0.5
        world.checker.inspect = lambda master: None
        story = Race(world)

        def on_start(workers, started):
            story.starts[started.arguments.decode()] += 1
            story.places.append((started.arguments.decode(), workers._process.name))

        monkeypatch.setattr(Workers, "on_start", on_start)
        return story

    with scaled_down(), mock.patch("tessel.core.races.NOISE_SECONDS", 0.2):
        yield make


@pytest.fixture
def story(cluster):
    """One task for each of four nodes. It takes 10 s, but 100 s on the slow one."""
    story = cluster()
    story.world.drags[SLOW] = 10
    story.begin(waves(1, 4))
    return story


def test_the_second_attempt_wins_and_the_first_is_stopped(story):
    first, _ = story.rivals()
    story.until(lambda: not first.rival)
    story.at(story.world.clock.now + 1)
    assert story.busy_cores == 0
    assert story.finish() == 25
    assert sorted(story.starts.values()) == [1, 1, 1, 2]


def test_the_first_attempt_wins_and_the_second_is_stopped(cluster):
    story = cluster()
    story.world.drags[SLOW] = 2
    story.begin(waves(1, 4))
    first, _ = story.rivals()
    story.at(21)
    assert story.busy_cores == 0 and not first.host.slow
    assert story.finish() == 20


def test_both_attempts_finish_and_one_counts(story):
    first, _ = story.rivals()
    session = story.node(first).pools[0]._session
    obey = session.on_message
    session.on_message = lambda order: isinstance(order, Cancel) or obey(order)
    story.at(101)
    story.finish()
    assert story.master.commits.executed == 4


def test_a_race_is_won_while_the_master_is_not_looking(cluster):
    story = cluster()
    story.world.drags[SLOW] = 2.5
    story.begin(waves(1, 4))
    story.rivals()
    story.at(24)
    story.world.run.paused = True
    story.at(27)
    assert story.busy_cores == 0
    story.world.run.resume()
    story.finish()
    assert story.master.commits.executed == 4 and max(story.starts.values()) == 2


def test_the_second_attempt_goes_on_when_the_slow_node_dies(story):
    first, _ = story.rivals()
    story.at(20)
    story.node(first).kill()
    story.world.start_node(SLOW)
    assert story.finish() == 25
    assert max(story.starts.values()) == 2


def test_the_first_attempt_goes_on_when_the_second_is_killed(story):
    _, second = story.rivals()
    story.at(20)
    story.node(second).pools[0].murder(second.number)
    assert story.finish() == 100
    assert max(story.starts.values()) == 2


def test_the_task_runs_again_when_both_are_lost(story):
    rivals = story.rivals()
    story.at(20)
    story.world.drags.clear()
    for unit in rivals:
        story.node(unit).pools[0].murder(unit.number)
    assert story.finish() == 30
    assert max(story.starts.values()) == 3


def test_a_failure_counts_only_once_the_other_attempt_has_failed_too(story):
    first, second = story.rivals()
    program, ticket = story.world.program, story.master.graph.tasks.ticket[first.tasks[0]]
    sound = program.calls[ticket]
    program.calls[ticket] = replace(sound, raises=True)  # As if it had met the first one's lock.
    story.until(lambda: story.repeated)
    program.calls[ticket] = sound
    assert story.finish() == 100
    assert not story.master.graph.failed and not second.tasks


def test_a_new_master_adopts_one_of_the_two(story):
    story.rivals()
    story.at(18)
    story.world.run.kill()
    story.world.start_run()
    story.at(22)
    assert story.busy_cores == 1
    story.finish()


def test_a_silent_node_is_not_waited_for(cluster):
    story = cluster()
    story.begin(waves(2, 3, lambda *_: 1))
    story.until(lambda: len(story.places) == 6)
    story.world.nodes[story.places[-1][1]].paused = True
    first, _ = story.rivals()
    assert story.world.clock.now < 4
    story.node(first).resume()
    story.finish()


def test_a_node_that_was_late_once_does_not_shield_a_stuck_one_for_ever(cluster):
    story = cluster()
    story.begin(waves(2, 4))
    story.at(5)
    story.world.drags.update({SLOW: 1000, "1": 3})
    assert story.finish() < 300


def test_a_task_with_outward_effects_is_waited_for_and_then_the_node_is_avoided(cluster):
    story = cluster()
    story.world.drags[SLOW], story.world.outward_kinds = 10, {0}
    story.begin(waves(6, 4))
    assert story.finish() == 3 * 100 + 3 * 20
    assert not story.repeated


@pytest.mark.parametrize(("width", "calm"), [(24, 100), (96, 300)])
def test_one_slow_node_of_sixteen_costs_little(cluster, width, calm):
    story = cluster(16, 2)
    story.world.drags[SLOW] = 10
    story.begin(waves(10, width))
    assert story.finish() < 1.4 * calm


def test_a_slow_node_keeps_no_second_copies(story):
    story.finish()
    writing = story.master.writers._writing
    assert len(writing) == 4 and SLOW not in {w.partner.member.name for w in writing.values()}


def test_a_node_that_recovers_is_used_again(cluster):
    story = cluster(4, 2)
    story.world.drags[SLOW] = 10
    story.begin(waves(8, 8))
    story.at(24)
    story.world.drags.clear()
    assert story.finish() <= 25 + 2 * 20 + 5 * 10
    assert {name[0] for name in story.starts_on(SLOW)} >= set("4567")


@pytest.mark.parametrize("width", [5, 8, 9, 20])
def test_a_calm_run_starts_nothing_twice_though_tasks_queue_or_all_grow_longer(cluster, width):
    story = cluster(4, 2)
    story.begin(waves(4, width, lambda wave, _: 1 if wave < 2 else 10))
    story.finish()
    assert not story.repeated


def test_few_heavy_tailed_tasks_start_twice(cluster):
    story, luck = cluster(4, 4), random.Random(0)
    story.begin(waves(20, 16, lambda *_: min(luck.paretovariate(1.5), 30)))
    story.finish()
    assert len(story.repeated) <= 0.03 * len(story.starts)


@pytest.mark.parametrize("seed", range(12))
def test_races_among_other_faults(seed):
    simulate(seed, faults=FAULTS, bundled=seed % 3 == 0)


def test_the_simulator_notices_if_both_attempts_own_the_tasks(monkeypatch):
    def part(unit):
        if rival := unit.rival:
            unit.rival = rival.rival = None

    monkeypatch.setattr(Unit, "give_way", part)
    with pytest.raises(AssertionError):
        for seed in range(40):
            simulate(seed, faults=["slow_tasks"])
