"""A slow node is avoided. See `test_twins` for what it has started."""

import random

import pytest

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


class Uneven(Story):
    def __init__(self, world):
        super().__init__(world)
        self.places = []  # Of each start: the call and the node.

    @property
    def master(self):
        return self.world.run.master

    def starts_on(self, name):
        return [started for started, node in self.places if node == name]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    def make(nodes=4, cores=1, nodes_a_machine=1):
        world = World(0, tmp_path, nodes, cores=cores, nodes_a_machine=nodes_a_machine)
        world.store_bytes, world.tick_seconds = 10**9, 0.5
        world.checker.inspect = lambda master: None
        story = Uneven(world)

        def on_start(workers, started):
            story.starts[started.arguments.decode()] += 1
            story.places.append((started.arguments.decode(), workers._process.name))

        monkeypatch.setattr(Workers, "on_start", on_start)
        return story

    with scaled_down():
        yield make


def test_a_late_task_with_effects_is_waited_for_and_then_the_node_is_avoided(cluster, monkeypatch):
    monkeypatch.setattr(Workers, "goes_outside", lambda *_: True)
    story = cluster()
    story.world.drags[SLOW] = 10
    story.begin(waves(6, 4))
    assert story.finish() == 3 * 100 + 3 * 20
    assert not story.repeated
    writing = story.master.writers._writing
    assert len(writing) == 4 and SLOW not in {w.partner.member.name for w in writing.values()}


def test_a_node_that_recovers_is_used_again(cluster):
    story = cluster(4, 2)
    story.world.drags[SLOW] = 10
    story.begin(waves(8, 8))
    story.until(lambda: any(host.slow for host in story.master.dispatcher.placement.usable))
    story.world.drags.clear()
    story.finish()
    assert {name[0] for name in story.starts_on(SLOW)} >= set("4567")
    assert not any(host.slow for host in story.master.dispatcher.placement.usable)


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
    assert len(story.repeated) <= 5 and not story.master.twins.won  # Of 320.


@pytest.mark.parametrize("seed", range(12))
def test_slow_nodes_among_other_faults(seed):
    simulate(seed, faults=FAULTS, bundled=seed % 3 == 0)
