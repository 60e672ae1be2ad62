"""Attempts outlive their master: one story for each race, and then all of them at random."""

from collections import Counter
from dataclasses import replace
from unittest import mock

import pytest

from tessel.core import adoptions
from tessel.node import orphans
from tessel.wire.nodes import Stop
from tessel.wire.offers import Adopt
from tests.simulator.neighbour import Neighbour
from tests.simulator.nodes import Workers
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down, simulate

FAULTS = "kill_master", "pause_master", "zombie_master", "cut_from_master", "edit_script"


def call(name, seconds, *inputs, kind=0, size=2 * LARGE_BYTES, **more):
    """Each has one output, so the nth call of a script, counting from 1, makes version 2n."""
    return "call", Call(kind, name.encode(), inputs, (size,), seconds, **more)


def script(*steps, varies=True, before=None):
    made = range(2, 2 * sum(step == "call" for step, _ in steps) + 1, 2)
    kept = [version for version in made if ("drop", version) not in steps]
    return Program([*steps, ("sync", kept)], 10**9, varies, before)


def members(count, seconds=100):
    return [call(f"member {number}", seconds, prints=True) for number in range(count)]


class Story:
    """Three nodes of two cores. The checker judges every step, as it does for any seed."""

    def __init__(self, world):
        self.world, self.starts = world, Counter()

    def begin(self, program):
        self.world.program = program
        self.world.start_run()

    def edit(self, *steps):
        self.world.checker.edited = True
        self.begin(script(*steps, before=self.world.program))

    def at(self, seconds):
        self.world.clock.after(seconds - self.world.clock.now, lambda: None)
        self.world.clock.run_until(lambda: False, seconds)

    def until(self, condition):
        assert self.world.clock.run_until(condition, self.world.clock.now + 1000)

    def finish(self):
        """Return when the job finished, to the nearest five seconds."""
        world = self.world
        self.until(lambda: world.run.finished)
        ended = 5 * round(world.clock.now / 5)
        world.checker.finished(world.run)
        self.at(world.clock.now + 20)
        world.checker.settled(world.run)
        return ended

    @property
    def repeated(self):
        return {name for name, count in self.starts.items() if count > 1}

    @property
    def busy_cores(self):
        return sum(node.node.status().busy_cores for node in self.world.nodes.values())

    @property
    def held_files(self):
        return [path for node in self.world.nodes.values() for path in node.work.iterdir()]

    @property
    def busy_node(self):
        return next(node for node in self.world.nodes.values() if node.node.status().busy_cores)


@pytest.fixture
def story(tmp_path):
    def count(self, call):
        story.starts[call.arguments.decode()] += 1

    with scaled_down(), mock.patch.object(Workers, "on_start", count):
        world = World(0, tmp_path, nodes=3, cores=2)
        world.store_bytes = 10**9
        yield (story := Story(world))


def test_a_master_that_is_back_from_a_pause_finds_its_tasks_running(story):
    story.begin(script(*members(6)))
    story.at(10)
    story.world.run.paused = True
    story.at(60)
    story.world.run.resume()
    assert story.finish() == 100 and not story.repeated


@pytest.mark.parametrize("silently", [False, True], ids=["killed", "its machine is lost"])
@pytest.mark.parametrize("back_at", [31, 60, 500])
def test_the_next_run_takes_them_running_or_finished(story, silently, back_at):
    story.begin(script(*members(6)))
    story.at(30)
    story.world.run.kill(silently)
    story.at(back_at)
    story.world.start_run()
    assert story.finish() == max(100, back_at) and not story.repeated


def test_an_attempt_can_outlive_one_master_after_another(story):
    story.begin(script(*members(6)))
    for moment in 20, 40, 60:
        story.at(moment)
        story.world.run.kill()
        story.edit(call(f"new at {moment}", 0.1), *members(6))
    assert story.finish() == 100 and not story.repeated


def test_what_is_stored_and_not_recorded_is_kept_and_so_is_its_running_reader(story):
    story.begin(script(call("first", 50), call("second", 50, 2, kind=2)))
    story.at(1)
    story.world.heads.down = True
    story.at(70)
    assert story.world.run.master.commits.undone()
    story.world.run.kill()
    story.at(71)
    story.world.heads.down = False
    story.world.start_run()
    assert story.finish() == 100 and not story.repeated


def test_an_outcome_whose_record_landed_as_the_master_died_is_not_done_twice(story):
    story.begin(script(call("only", 50)))
    story.until(lambda: story.world.checker.live)
    story.world.run.kill()
    story.at(60)
    assert story.held_files
    story.world.start_run()
    assert story.finish() == 60 and not story.repeated and not story.held_files


def lose_what_a_running_task_has_read(story, kind):
    """In a script of three steps, calls of kind 0 give the same result again, and others don't."""
    story.begin(script(call("first", 50, kind=kind), call("second", 200, 2, kind=2)))
    story.at(1)
    story.world.heads.down = True
    story.at(70)
    with mock.patch.object(orphans.Orphans, "take_unrecorded"):
        story.world.run.kill()
        story.at(71)
    story.world.heads.down = False
    story.world.start_run()
    return story.finish()


def test_a_reader_is_kept_if_its_lost_input_comes_out_the_same(story):
    assert lose_what_a_running_task_has_read(story, 0) == 250 and story.repeated == {"first"}


def test_a_reader_runs_again_if_it_does_not(story):
    assert lose_what_a_running_task_has_read(story, 1) == 320 and "second" in story.repeated


def test_an_edit_keeps_the_calls_that_it_moves_and_ends_those_that_it_changes(story):
    story.begin(script(*members(6)))
    story.at(30)
    story.world.run.kill()
    story.edit(call("changed", 50), call("inserted", 50), *members(4))
    story.at(35)
    assert story.starts["changed"] == story.starts["inserted"] == 1
    assert story.finish() == 100 and not story.repeated


def chain(drops=(2, 4, 6)):
    """The first link shows them to be short, so the others are fused. Two of those are not."""
    links = [call("link 0", 0.1), call("link 1", 0.1, 2, size=20)]
    links += [call("link 2", 100, 4, size=20), call("link 3", 100, 6)]
    return [*links, *(("drop", version) for version in drops)]


@pytest.mark.parametrize("drops", [(2, 4, 6), (2, 6)], ids=["whole", "in two parts"])
@pytest.mark.parametrize("killed_at", [0.15, 50], ids=["before it is cut short", "after"])
def test_a_chain_is_adopted_under_new_numbers(story, drops, killed_at):
    story.begin(script(*chain(drops)))
    story.at(0.15)
    assert all(len(unit.tasks) > 1 for unit in story.world.run.master.dispatcher.units.values())
    story.at(killed_at)
    story.world.run.kill()
    story.at(60)
    story.edit(call("inserted", 0.1), *_shifted(chain(drops)))
    assert story.finish() == 200 and not story.repeated


def test_a_chain_whose_middle_the_script_now_wants_runs_again(story):
    story.begin(script(*chain()))
    story.at(50)
    story.world.run.kill()
    story.edit(*chain(drops=(2, 6)))
    story.finish()
    assert "link 1" in story.repeated


def test_half_a_chain_waits_no_more_than_half_a_minute_for_the_rest(story):
    story.begin(script(*chain()))
    story.at(50)
    story.world.run.kill()
    story.edit(*chain()[:2])
    assert story.finish() == 80


def test_a_node_that_returns_gets_its_task_back_from_one_that_has_just_begun_it(story):
    story.begin(script(call("only", 100)))
    story.at(60)
    story.world.cuts[story.busy_node.name, story.world.run.name] += 1
    story.at(80)
    assert story.busy_cores == 2
    story.world.cuts.clear()
    story.at(85)
    assert story.busy_cores == 1 and story.finish() == 100


def test_a_master_that_wakes_after_the_next_has_come_changes_nothing(story):
    story.begin(script(*members(6)))
    story.at(30)
    old = story.world.run
    old.paused = True
    story.world.start_run()
    story.at(32)
    for end in list(old.ends):
        end.send(Stop())
    old.resume()
    assert story.finish() == 100 and not story.repeated


def test_an_offer_that_lapses_as_it_is_adopted_runs_again(story):
    story.begin(script(call("only", 100)))
    story.at(30)
    story.world.run.kill()
    node, adopt = story.busy_node.node, orphans.Orphans.adopt

    def lapse_first(self, order: Adopt):
        node.on_stopped({story.world.run.job.id: 1})
        adopt(self, order)

    with mock.patch.object(orphans.Orphans, "adopt", lapse_first):
        story.world.start_run()
        assert story.finish() == 130


def test_an_attempt_that_fails_is_tried_again_by_the_next_run(story):
    story.begin(script(call("failing", 100, raises=True)))
    story.at(30)
    story.world.run.kill()
    story.world.start_run()
    assert story.finish() == 200 and story.starts["failing"] == 2


def test_ctrl_c_ends_everything_at_once(story):
    story.begin(script(*members(6)))
    story.at(30)
    story.world.run.interrupt()
    story.at(30.1)
    assert story.busy_cores == 0


def test_nothing_is_kept_beyond_the_grace(story):
    story.begin(script(call("short", 100), call("endless", 10**6)))
    story.at(30)
    story.world.run.kill()
    story.at(29 + orphans.GRACE_SECONDS)
    assert story.busy_cores == 1 and story.held_files
    story.at(31 + orphans.GRACE_SECONDS)
    assert story.busy_cores == 0 and not story.held_files


def test_held_files_go_when_the_disk_runs_low(story):
    story.begin(script(call("only", 50)))
    story.at(30)
    story.world.run.kill()
    story.at(60)
    assert story.held_files
    story.world.store_bytes = -1
    story.at(61)
    assert not story.held_files


def test_another_job_gets_the_cores_once_they_were_kept_for_as_long_as_they_had_run(story):
    story.begin(script(*members(6, 1000)))
    story.at(30)
    story.world.run.kill()
    neighbour = story.world.neighbour = Neighbour(story.world)
    story.at(59)
    assert not neighbour.run.master.commits.executed
    story.at(65)
    assert neighbour.run.master.commits.executed


@pytest.mark.parametrize("mode", ["plain", "bundled", "coupled"])
def test_the_promises_hold_while_masters_come_and_go(mode):
    adopt = adoptions.Adoptions._adopt
    with mock.patch.object(adoptions.Adoptions, "_adopt", autospec=True, side_effect=adopt) as spy:
        for seed in range(12):
            simulate(seed, faults=FAULTS, bundled=mode == "bundled", coupled=mode == "coupled")
    assert spy.call_count > 10


def test_adopting_whatever_an_attempt_has_read_is_caught(story, monkeypatch):
    monkeypatch.setattr("tessel.core.adoptions.digest", lambda *_: 0)
    monkeypatch.setattr("tessel.node.attempts.digest", lambda *_: 0)
    with pytest.raises(AssertionError, match="two attempts of one task are mixed"):
        lose_what_a_running_task_has_read(story, 1)


def _shifted(steps):
    """Return the steps as they are with one more call before them."""
    return [
        (step, item + 2 if step == "drop" else replace(item, inputs=[v + 2 for v in item.inputs]))
        for step, item in steps
    ]
