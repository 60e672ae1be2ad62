"""Calls that have been long before start first. Twelve tasks of 10 s, and a last one of 40 s."""

import pytest

from tests.simulator import masters
from tests.simulator.program import Program
from tests.simulator.test_adoption import Story, call
from tests.simulator.world import World

IN_PROGRAM_ORDER, LONG_ONE_FIRST = 3 * 10 + 40, 40


def wave(name="member {}".format, first=0):
    calls = [call(name(number), 40 if number == 12 else 10, size=20) for number in range(13)]
    return [*calls, ("sync", list(range(first + 2, first + 28, 2)))]


@pytest.fixture
def run(tmp_path):
    world = World(0, tmp_path, nodes=2, cores=2)
    world.store_bytes, world.tick_seconds = 10**9, 0.5
    world.checker.appended = world.checker.inspect = lambda *_: None  # It knows of no such edits.

    def run(steps):
        began, story = world.clock.now, Story(world)
        if world.run:
            world.run.kill()
        story.begin(Program(steps, 10**9, False))
        world.random.random = lambda: 0.5  # The script sends a wave in one batch.
        story.until(lambda: world.run.finished)
        assert not world.run.master.graph.skipped
        return round(world.clock.now - began, -1)

    return run


def test_an_earlier_call_with_the_same_arguments(run):
    assert run(wave() + wave(first=26)) == IN_PROGRAM_ORDER + LONG_ONE_FIRST


def test_an_earlier_run_with_other_code_and_a_call_inserted(run, monkeypatch):
    assert run(wave()) == IN_PROGRAM_ORDER
    monkeypatch.setattr(masters.KINDS[0], "digest", 99)
    assert run([call("new", 0.001, size=20), *wave(first=2)]) == LONG_ONE_FIRST


def test_an_earlier_run_with_other_arguments(run):
    assert run(wave()) == IN_PROGRAM_ORDER
    assert run(wave("edited {}".format)) == LONG_ONE_FIRST


def test_calls_that_all_have_the_same_arguments_go_by_their_places(run, monkeypatch):
    assert run(wave(lambda _: "alike")) == IN_PROGRAM_ORDER
    monkeypatch.setattr(masters.KINDS[0], "digest", 99)
    assert run(wave(lambda _: "alike")) == LONG_ONE_FIRST
