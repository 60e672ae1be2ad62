"""The end of a large job: backups against a death, and members that have all begun in time."""

from collections import Counter
from unittest import mock

import pytest

from tessel.core import backups, tours, twins
from tessel.core.laggards import _Record
from tessel.core.master import Master
from tessel.core.sessions import Sessions
from tessel.master.observer.losses import Losses
from tessel.node.tours import Tours
from tessel.node.turns import Chain, Rota
from tessel.protocol.insight import Doing
from tessel.protocol.work import Call
from tests.simulator import calm
from tests.simulator.test_laggards import cluster as cluster
from tests.simulator.test_laggards import waves
from tests.simulator.test_tours import story as story
from tests.simulator.test_twins import FAULTS, going_outside
from tests.simulator.touring import eagerly, simulate_ensemble, touring

LAST = "1.0"  # It takes 25 s, and all others 10.


def drain(cluster, monkeypatch, *, has_lost_a_node):
    """Two waves on 28 slots. The long task's node dies when that has 3 s to go."""
    monkeypatch.setattr(tours, "LEAST_CORES", 16)
    story = cluster(8, 4)
    story.begin(waves(2, 28, lambda wave, member: 25 if not member else 10))
    if has_lost_a_node:
        story.at(1)
        story.world.nodes[max(story.places)[1]].kill()
    story.until(lambda: story.starts[LAST])
    began = story.world.clock.now
    story.at(began + 22)
    story.world.nodes[dict(reversed(story.places))[LAST]].kill()
    story.until(lambda: story.world.run.finished)
    return story, story.world.clock.now - began


def test_a_death_in_the_drain_costs_about_a_usual_task(cluster, monkeypatch):
    story, seconds = drain(cluster, monkeypatch, has_lost_a_node=True)
    assert seconds < 25 + 14 and story.master.twins.won == 1
    assert story.master.dispatcher.placement.load == 0


def test_a_job_that_has_lost_no_node_gets_no_backups(cluster, monkeypatch):
    story, seconds = drain(cluster, monkeypatch, has_lost_a_node=False)
    assert seconds >= 22 + 25 and story.repeated == {LAST}


def test_nor_does_a_task_that_has_been_outside(cluster, monkeypatch):
    going_outside(monkeypatch, lambda name, node: True)
    story, seconds = drain(cluster, monkeypatch, has_lost_a_node=True)
    assert seconds >= 22 + 25 and not story.master.twins.started


def test_a_tours_last_turn_gets_a_backup_and_no_earlier_one_does(story):
    lengths = iter([5.0] * (12 * 10 - 1) + [12.0])
    story.begin(12, 10, seconds=lambda: next(lengths))
    story.at(30)
    story.world.nodes["1"].kill()
    story.world.start_node("1")
    story.at(60)
    before = Counter(story.starts)
    story.finish()
    assert story.starts[120] == 2
    assert all(n == 1 for task, n in (story.starts - before).items() if task % 10)


@pytest.mark.parametrize("first", [0, 10])
def test_the_promises_hold_while_backups_race_among_faults(first, monkeypatch):
    """Every turn gets one as soon as a core is free, and some have effects."""

    def find(self, free, may_race, now):
        found = {}
        for unit in filter(may_race, self._units.values()) if free > 0 else ():
            found.setdefault(unit.host, {})[unit.number] = 0.05
        return found

    going_outside(monkeypatch, lambda name, node: name == "6" and node == "1")
    monkeypatch.setattr(backups.Backups, "find", find)
    take_over = twins.Twins._take_over
    with (
        mock.patch.object(twins.Twins, "_take_over", autospec=True, side_effect=take_over) as won,
        eagerly() as tally,
    ):
        for seed in range(first, first + 10):
            simulate_ensemble(seed, FAULTS, seconds=0.5)
    assert won.called and tally["toured"]


def test_a_node_that_is_wrongly_found_slow_is_soon_cleared(story):
    story.begin(24, 20)
    story.at(20)
    master = story.world.run.master
    host = master.copies.hosts["1"]
    master._laggards._records[host], host.slow = _Record(0, 20.0, 1e9), True
    master.roster.refresh(host, 20.0)
    story.at(50)
    assert not host.slow and host.chains > 2
    assert story.finish() < 24 * 20 * 5 / 6 + 20


def test_a_node_that_is_slow_indeed_holds_two_chains_at_most(story):
    story.begin(24, 20)
    story.at(20)
    story.world.drags["1"] = 10
    host = story.world.run.master.copies.hosts["1"]
    assert story.world.clock.run_until(lambda: host.slow and not host.chains, 200)
    assert not story.world.clock.run_until(lambda: host.chains > 2, 400)
    story.finish()


@pytest.mark.parametrize(("cluster_cores", "have_begun"), [(6, False), (60, True)])
def test_all_members_begin_early_if_other_jobs_may_leave_their_cores(
    story, cluster_cores, have_begun
):
    story.begin(72, 6)
    story.at(2)
    story.world.run.master.dispatcher.tours.cluster_cores = cluster_cores
    story.at(90)
    assert all(story.starts[6 * member + 1] for member in range(72)) == have_begun
    story.finish()


def blamed(monkeypatch, count, other_cores=0):
    """Return what `tessel why` says of so many members, whose steps each have a quick reader."""
    watching = {}

    def tick(master, tick=Master.tick):
        tick(master)
        losses = watching.get(master) or watching.setdefault(master, Losses(master))
        losses.doing = Doing(activity="results")
        losses.review()
        losses.sample()

    def lengths(luck, member):
        return lambda: min(luck.paretovariate(2), 4)

    monkeypatch.setattr(Master, "tick", tick)
    monkeypatch.setattr(Sessions, "other_cores", other_cores)
    with touring():
        master = calm.play(calm.members(0, count, 8, lengths, reader=0.01))[1]
    limits = watching[master].limits(0, 0.0)
    worst = max(limits, key=lambda limit: limit.overall)
    assert not any("reader()" in limit.problem for limit in limits)
    return worst.cause, "step()" in worst.problem


@pytest.mark.parametrize(
    ("count", "other_cores", "truth"),
    [
        (8, 0, ("result_chain", True)),
        (48, 0, ("few_tasks", True)),
        (200, 900, ("fair_share", False)),
    ],
)
def test_why_tells_too_few_members_from_a_drain_and_from_a_small_share(
    monkeypatch, count, other_cores, truth
):
    cause, names_step = blamed(monkeypatch, count, other_cores)
    assert (cause, names_step) == truth


def chain_of(number, links, price):
    calls = [Call(0, 100 * number + at, 0, b"", []) for at in range(links)]
    return Chain.of(number, 0, calls, {0: price}, {})


def test_a_chain_that_came_while_steps_seemed_short_is_not_starved():
    rota = Rota()
    rota.add(early := chain_of(1, 6, rota.adopt_prices({0: 5.0})[0]))
    rota.add(chain_of(2, 4, rota.adopt_prices({0: 12.0})[0]))
    assert rota.take_next(4) is early and rota.work == 10 * 12


def test_a_joined_turn_brings_forward_a_leg_that_was_planned_a_moment_ago():
    waits = []
    node = Tours(None, None, lambda seconds, _: waits.append(seconds), None, lambda: (1, 0))
    node._rota.add(chain := chain_of(1, 100, 5.0))
    for chain.lag in 0.0, 15.0:
        node._plan_leg(chain, is_wanted=False)
    assert waits == [45, 30]
