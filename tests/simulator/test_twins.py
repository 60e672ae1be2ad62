"""Overdue units get twins, and a lost node's long tasks start at once. No effect comes twice."""

from collections import Counter
from unittest import mock

import pytest

from tessel.core import reruns, twins
from tessel.node.cores import Cores
from tests.simulator.nodes import Workers
from tests.simulator.program import Program
from tests.simulator.test_adoption import call
from tests.simulator.test_laggards import SLOW, cluster, waves
from tests.simulator.world import World, simulate

__all__ = ["cluster"]
FAULTS = "slow_tasks", "pause_node", "kill_node", "kill_worker", "kill_master", "pause_master"


def going_outside(monkeypatch, test):
    """Return a count of each call's effects. `test` gets a call's name and its node's."""
    effects = Counter()

    def goes_outside(workers, call):
        return test(call.arguments.decode(), workers._process.name)

    monkeypatch.setattr(Workers, "goes_outside", goes_outside)
    monkeypatch.setattr(Workers, "on_effect", lambda _, call: effects.update([call.arguments]))
    return effects


def begin_slowly(story, program):
    story.world.drags[SLOW] = 10
    story.begin(program)
    return story


def until_a_twin(story):
    story.until(lambda: story.repeated)
    (name,) = story.repeated
    return story.world.nodes[[node for started, node in story.places if started == name][-1]]


@pytest.mark.parametrize("cores", [1, 4])
def test_a_twin_overtakes_a_slow_nodes_task(cluster, cores):
    story = begin_slowly(cluster(8, cores), waves(1, 8 * cores))
    assert story.finish() == 25
    assert story.repeated == set(story.starts_on(SLOW)) and story.busy_cores == 0
    assert story.master.dispatcher.placement.load == 0


def test_a_twin_runs_on_another_machine_or_not_at_all(cluster):
    story = begin_slowly(cluster(nodes_a_machine=4), waves(1, 4))
    assert story.finish() == 100 and not story.repeated


def test_a_function_that_has_been_outside_gets_none(cluster, monkeypatch):
    effects = going_outside(monkeypatch, lambda name, node: True)
    story = begin_slowly(cluster(), waves(1, 4))
    assert story.finish() == 100 and not story.repeated and set(effects.values()) == {1}


def test_a_task_that_has_been_outside_gets_none(cluster, monkeypatch):
    """Its effect comes at 15 s, and it is overdue just after."""
    effects = going_outside(monkeypatch, lambda name, node: node == SLOW)
    story = cluster()
    story.world.drags[SLOW] = 2.9
    story.begin(waves(1, 4))
    assert story.finish() == 30 and not story.repeated and list(effects.values()) == [1]


def test_a_twin_ends_at_an_effect_and_the_first_attempt_goes_on(cluster, monkeypatch):
    story = cluster()
    effects = going_outside(monkeypatch, lambda name, node: name in story.starts_on(SLOW))
    begin_slowly(story, waves(1, 4))
    assert story.finish() == 100 and list(effects.values()) == [1]
    assert story.master.twins.started == 1


def test_a_fenced_task_ends_at_an_effect_and_runs_again_with_no_twin(cluster, monkeypatch):
    story = cluster()
    effects = going_outside(monkeypatch, lambda name, node: name in story.starts_on(SLOW))
    story.world.drags[SLOW] = 3.5
    story.begin(waves(1, 4))
    story.finish()
    assert list(effects.values()) == [1] and max(story.starts.values()) == 3
    assert story.master.twins.started == 1


def test_a_twin_goes_on_if_the_slow_node_dies(cluster):
    story = begin_slowly(cluster(), waves(1, 4))
    until_a_twin(story)
    story.at(22)
    story.world.nodes[SLOW].kill()
    story.until(lambda: story.world.run.finished)
    assert story.world.clock.now < 27 and max(story.starts.values()) == 2


def test_a_twin_that_dies_is_replaced(cluster):
    story = begin_slowly(cluster(), waves(1, 4))
    until_a_twin(story).kill()
    story.until(lambda: story.world.run.finished)
    assert story.world.clock.now < 35 and story.master.dispatcher.placement.load == 0


def test_twins_that_lose_become_rare(cluster):
    story = cluster(8, 1)
    story.begin(waves(12, 8, lambda wave, member: 20 if member == wave % 8 else 5))
    story.finish()
    assert story.master.twins.started <= 2 and not story.master.twins.won


@pytest.mark.parametrize(("width", "seconds"), [(32, 35), (48, 60)])
def test_a_lost_nodes_tasks_start_at_once_if_they_are_the_last(cluster, width, seconds):
    story = cluster(8, 4)
    story.begin(waves(1, width, lambda *_: 30))
    story.at(5)
    story.world.nodes["3"].kill()
    story.at(6)
    assert max(node.node.status().busy_cores for node in story.world.nodes.values()) == (
        5 if width == 32 else 4
    )
    story.until(lambda: story.world.run.finished)
    assert round(story.world.clock.now) == seconds


@pytest.mark.parametrize("mode", ["plain", "bundled", "coupled"])
def test_the_promises_hold_while_twins_race_among_other_faults(mode, monkeypatch):
    """Any unit is overdue at once, one node is slow, and some calls have effects."""

    def play_with_a_slow_node(world, play=World.play):
        world.drags[SLOW] = 6
        return play(world)

    monkeypatch.setattr(World, "play", play_with_a_slow_node)
    going_outside(monkeypatch, lambda name, node: name == "6" and node == "1")
    monkeypatch.setattr(twins, "_OVERDUE", 0.2)
    monkeypatch.setattr(twins.Twins, "_count_worth_twins", lambda *_: 99)
    monkeypatch.setattr(twins.Laggards, "are_few", lambda *_: True)
    monkeypatch.setattr(reruns.Reruns, "on_lost", lambda self, *_: setattr(self, "_until", 1e9))
    take_over, overbook = twins.Twins._take_over, Cores._overbook
    with (
        mock.patch.object(twins.Twins, "_take_over", autospec=True, side_effect=take_over) as won,
        mock.patch.object(Cores, "_overbook", autospec=True, side_effect=overbook) as extra,
    ):
        for seed in range(10):
            simulate(seed, 4, FAULTS, bundled=mode == "bundled", coupled=mode == "coupled")
    assert won.call_count > 3 and (extra.call_count or mode == "bundled")


def test_a_slow_nodes_chains_get_twins_though_no_core_is_free(cluster):
    steps = []
    for member in range(32):
        first = 16 * member + 2
        steps.append(call(f"{member}.0", 2, size=20))
        steps += [call(f"{member}.{n}", 2, first + 2 * n - 2, size=20) for n in range(1, 8)]
        steps += [("drop", version) for version in range(first, first + 14, 2)]
    story = begin_slowly(cluster(8, 2), Program(steps, 10**9, True))
    story.at(12)
    assert story.master.twins.won == 2 and len(story.starts_on(SLOW)) <= 3
    assert story.finish() == 40
