"""A value whose nodes are away is made again at once, and whichever comes first counts."""

from itertools import zip_longest
from unittest import mock

import pytest

from tessel.core import anchors
from tessel.core.hosts import ring_rank
from tessel.core.lineage import ABSENCE_SECONDS
from tessel.core.remakes import Remakes
from tests.simulator.faults import Faults
from tests.simulator.program import Program
from tests.simulator.test_adoption import call
from tests.simulator.test_laggards import cluster
from tests.simulator.test_twins import going_outside
from tests.simulator.world import simulate

__all__ = ["cluster"]
FAULTS = "kill_node", "kill_worker", "empty_disk", "kill_master"


@pytest.fixture
def story(cluster):
    story = cluster(6)
    del story.world.checker.inspect  # That is how it learns what has been out of reach.
    return story


def finish(story):
    """Return when the job ended. All nodes are then started, for the checker to look at."""
    story.until(lambda: story.world.run.finished)
    for name in story.world.nodes:
        story.world.start_node(name)
    return story.finish()


def chain(links, seconds, varies=False):
    steps = [call("link 0", seconds)]
    for link in range(1, links):
        steps += [call(f"link {link}", seconds, 2 * link), ("drop", 2 * link)]
    program = Program([*steps, ("sync", [2 * links])], 10**9, varies)
    program._some_repeat = False
    return program


def lose_the_state(story, link):
    """Kill both holders of a link's output, just after it is done. Return their names."""
    story.until(lambda: story.master.commits.executed > link)
    holders = story.master.copies.holders(story.master.graph.versions.extent[2 * link + 2])
    assert len(holders) == 2
    for host in holders:
        story.world.nodes[host.member.name].kill()
    return [host.member.name for host in holders]


def test_a_lost_state_is_made_again_with_no_wait(story):
    story.begin(chain(6, 5))
    lose_the_state(story, 3)
    assert finish(story) == 50
    assert story.repeated >= {"link 0", "link 1", "link 2", "link 3"}
    assert story.master.dispatcher.placement.load == 0


def test_a_node_that_returns_first_ends_the_remake(story):
    story.begin(chain(6, 10))
    names = lose_the_state(story, 3)
    story.at(55)
    assert story.starts["link 1"] == 2
    story.world.start_node(names[0])
    assert finish(story) == 75 and story.starts["link 2"] == 1


def test_a_remake_that_outlasts_the_wait_is_not_begun_again(story):
    story.begin(chain(5, 25))
    lose_the_state(story, 3)
    assert finish(story) == 225 and max(story.starts.values()) == 2


def test_a_remake_that_differs_does_not_stop_the_job(story):
    story.begin(chain(6, 2, varies=True))
    names = lose_the_state(story, 3)
    story.at(50)
    assert story.starts["link 3"] == 2 and not story.master.dispatcher.placement.load
    story.world.start_node(names[0])
    assert finish(story) == 55 and story.starts["link 3"] == 2


def test_a_remake_repeats_no_effect(story, monkeypatch):
    effects = going_outside(monkeypatch, lambda name, node: name == "link 1")
    story.begin(chain(6, 2))
    names = lose_the_state(story, 3)
    story.at(ABSENCE_SECONDS)
    assert story.starts["link 1"] == 2
    story.world.start_node(names[0])
    finish(story)
    assert list(effects.values()) == [1]


def test_a_remake_whose_node_dies_is_sent_again(story):
    story.begin(chain(6, 5))
    lose_the_state(story, 3)
    story.at(25)
    story.world.nodes[story.places[-1][1]].kill()
    assert finish(story) == 55


@pytest.mark.parametrize("has_room", [True, False])
def test_a_long_chain_goes_back_only_to_its_anchor(story, monkeypatch, has_room):
    monkeypatch.setattr(anchors, "SECONDS", 10.0)  # As the time until a third copy is here.
    monkeypatch.setattr(anchors, "_PART_OF_STORES", anchors._PART_OF_STORES * has_room)
    story.begin(chain(60, 2))
    lose_the_state(story, 49)
    finish(story)
    assert ("link 0" in story.repeated) != has_room
    assert len(story.repeated) < 20 or not has_room


@pytest.mark.parametrize("mode", ["plain", "bundled"])
def test_the_promises_hold_while_values_are_remade_among_other_faults(mode, monkeypatch):
    """Deaths come in pairs of partners."""

    def kill_partners(faults, name, alone=Faults.fault_kill_node):
        ring = sorted(faults._world.nodes, key=ring_rank)
        other = ring[ring.index(name) - 1]
        if other in faults._busy:
            return
        faults._busy.add(other)
        for spells in zip_longest(alone(faults, name), alone(faults, other), fillvalue=0):
            yield sum(spells)
        faults._busy.discard(other)

    monkeypatch.setattr(Faults, "fault_kill_node", kill_partners)
    monkeypatch.setattr(anchors, "SECONDS", 0.3)
    with mock.patch.object(Remakes, "_adopt", autospec=True, side_effect=Remakes._adopt) as spy:
        for seed in range(10):
            simulate(seed, 6, FAULTS, bundled=mode == "bundled")
    assert spy.call_count


def test_what_a_later_task_will_read_is_remade_before_that_asks(story):
    steps = [call("early", 20), call("long", 100), call("reader", 1, 2, 4), ("sync", [6])]
    story.begin(Program(steps, 10**9, varies=False))
    lose_the_state(story, 0)
    story.at(45)
    assert story.starts["early"] == 2 and not story.master.lineage.absences
    finish(story)
    assert story.starts["early"] == 2
