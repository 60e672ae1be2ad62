"""What keeps the end of a toured ensemble short: gathered logs, and no chains on sick nodes."""

import math
from unittest import mock

import pytest

from tessel.core import gathering, stragglers
from tessel.node.session import Session
from tessel.node.tours import Tours
from tessel.protocol.nodes import Gather, Run
from tests.simulator import calm, masters
from tests.simulator.program import Call, Program
from tests.simulator.test_tours import story as story
from tests.simulator.touring import eagerly
from tests.simulator.world import World, scaled_down

MEMBERS, YEARS = 18, 5


def begin_with_a_sum(story, monkeypatch):
    """Return a list that gets, for each replay's unit, the inputs that its node lacked."""
    lacked, on_message, steps = [], Session.on_message, MEMBERS * YEARS

    def listen(self, message):
        story.tally["gathered"] += len(message.wants) if isinstance(message, Gather) else 0
        if isinstance(message, Run) and message.kind == 1:
            lacked.append([want for want in message.inputs if want.extent not in self.data.shelf])
        on_message(self, message)

    monkeypatch.setattr(Session, "on_message", listen)
    monkeypatch.setattr(gathering, "REPLAY", masters.KINDS[1].name)
    logs = tuple(range(2 * YEARS, 2 * steps + 1, 2 * YEARS))
    story.begin(MEMBERS, YEARS, 5000, [("call", Call(1, b"%d" % (steps + 1), logs, (20,), 0.01))])
    return lacked


def test_a_replay_finds_its_logs_on_its_node(story, monkeypatch):
    lacked = begin_with_a_sum(story, monkeypatch)
    story.finish()
    (late,) = lacked  # The last leg's are still on their way.
    assert story.tally["gathered"] > len(late) and len({want.extent.pack for want in late}) <= 1


def test_a_replay_finds_its_logs_though_the_grant_has_left_their_node(story, monkeypatch):
    lacked, world = begin_with_a_sum(story, monkeypatch), story.world
    assert world.clock.run_until(lambda: story.tally["gathered"], 1000)
    gatherer = world.run.master.dispatcher._gatherer
    host = gatherer._host
    others = {name: world.cores for name in world.nodes if name != host.member.name}
    world.run.do(lambda: world.run.take_grant(others))
    story.finish()
    (late,) = lacked
    assert gatherer._host is host and len({want.extent.pack for want in late}) <= 1


def test_a_unit_goes_to_the_logs_though_its_replay_is_not_its_first_task(story, monkeypatch):
    begin_with_a_sum(story, monkeypatch)
    assert story.world.clock.run_until(lambda: story.tally["gathered"], 1000)
    dispatcher, step = story.world.run.master.dispatcher, MEMBERS * YEARS
    gatherer, hosts = dispatcher._gatherer, dispatcher.placement.usable
    assert len(hosts) > 1 and gatherer.narrow([step], hosts) == hosts
    assert gatherer.narrow([step, step + 1], hosts).keys() == gatherer.hosts


def test_a_replay_runs_though_the_gathering_node_dies(story, monkeypatch):
    lacked, world = begin_with_a_sum(story, monkeypatch), story.world
    assert world.clock.run_until(lambda: story.tally["gathered"], 1000)
    world.nodes[world.run.master.dispatcher._gatherer._host.member.name].kill()
    story.finish()
    assert lacked


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_with_gathering_and_resting(monkeypatch, tmp_path, seed):
    monkeypatch.setattr(gathering, "REPLAY", masters.KINDS[calm.READER].name)
    monkeypatch.setattr(stragglers, "_FEW", 3)
    script, total = calm.Script(), []
    for _ in range(40):
        state = []
        for _ in range(4):
            state = script.call(calm.STEP, 0.3, state, (3000,))
        total = script.call(calm.READER, 0.001, total + state + script.call(calm.LIFTED, 0.001))
    spy = mock.patch.object(gathering, "Gather", side_effect=Gather)
    with scaled_down(), eagerly(), spy as gather:
        world = World(seed, tmp_path, nodes=5)
        world.store_bytes = 10**9
        world.program = Program([*script.steps, ("sync", total)], 10**9, varies=False)
        world.play()
    assert gather.called and world.faults.counts


@pytest.mark.parametrize("may_be_stale", [False, True])
def test_a_large_state_is_stored_if_its_reader_may_be_stale(story, monkeypatch, may_be_stale):
    def hold(self, unit, finished, hold=Tours.hold):
        finished.outcome.may_be_stale = may_be_stale
        return hold(self, unit, finished)

    monkeypatch.setattr(Tours, "hold", hold)
    story.begin(12, 12, size=100_000)
    story.finish()
    checksums = story.world.run.master.graph.versions.checksum
    assert all(checksums[2 * task] for task in range(1, 145)) == may_be_stale


def chains_on(story, name):
    return story.world.run.master.copies.hosts[name].chains


@pytest.mark.parametrize(("few", "rests"), [(3, True), (4, False)])
def test_a_node_that_keeps_dropping_out_rests_if_it_can_be_spared(story, monkeypatch, few, rests):
    monkeypatch.setattr(stragglers, "_FEW", few)
    story.begin(MEMBERS, 18)
    for when, has_chains in (20, True), (70, not rests):
        story.at(when)
        story.world.nodes["1"].kill()
        story.at(when + 8)
        story.world.start_node("1")
        story.at(when + 45)
        assert bool(chains_on(story, "1")) == has_chains
    story.at(245)
    assert chains_on(story, "1")
    story.finish()


def test_a_node_that_takes_few_turns_loses_its_chains(story, monkeypatch):
    def seldom(self):
        share, free = count_cores(self)
        is_sick = self is story.world.nodes["1"].pools[-1]._session
        return share, free if not is_sick else min(free, math.floor(story.world.clock.now) % 30 < 1)

    count_cores = Session._count_cores
    monkeypatch.setattr(Session, "_count_cores", seldom)
    monkeypatch.setattr(stragglers, "_FEW", 3)
    story.begin(MEMBERS, 16)
    story.at(30)
    assert chains_on(story, "1")
    story.at(120)
    assert not chains_on(story, "1")
    story.finish()
