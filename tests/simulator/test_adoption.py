"""Attempts outlast a break from their master: one story for each race, then all at random."""

from collections import Counter
from unittest import mock

import pytest

from tessel.core import adoptions
from tessel.core.repeats import Repeats
from tessel.core.step import Outbox
from tessel.node import orphans
from tessel.node.writer import PackWriter
from tessel.protocol.nodes import Stop
from tessel.protocol.offers import Adopt
from tessel.protocol.tags import USED
from tests.simulator.faults import Faults
from tests.simulator.neighbour import Neighbour
from tests.simulator.nodes import Workers
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down, simulate

FAULTS = "kill_master", "pause_master", "zombie_master", "cut_from_master", "edit_script"


def call(name, seconds, *inputs, kind=0, size=2 * LARGE_BYTES, **more):
    """Each has one output, so the nth call of a script, counting from 1, makes version 2n."""
    return "call", Call(kind, name.encode(), inputs, (size,), seconds, **more)


def slower_call(kind, arguments, inputs, sizes, seconds, **more):
    return Call(kind, arguments, inputs, sizes, 10 if arguments == b"0" else seconds, **more)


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


@pytest.mark.parametrize("loss", [None, "before", "after"])
def test_an_adopted_task_is_not_said_to_have_run_again(story, loss):
    def as_if_outside(*arguments, went_outside, on_ran=Repeats.on_ran):
        on_ran(*arguments, went_outside=True)

    with (
        mock.patch.object(Repeats, "on_ran", as_if_outside),
        mock.patch.object(Outbox, "notify") as notify,
    ):
        story.begin(script(call("only", 100)))
        story.at(10)
        if loss == "before":
            story.busy_node.kill()
        story.at(30)
        story.world.run.paused = True
        story.at(60)
        story.world.run.resume()
        story.at(70)
        if loss == "after":
            story.busy_node.node.on_stopped({story.world.run.job.id: 1})
        story.until(lambda: story.world.run.finished)
    assert story.starts["only"] == 1 + bool(loss)
    assert ("was run again" in str(notify.call_args_list)) == bool(loss)


@pytest.mark.parametrize("silently", [False, True], ids=["killed", "its machine is lost"])
@pytest.mark.parametrize("back_at", [40, 500])
def test_the_next_run_takes_them_over(story, silently, back_at):
    story.begin(script(*members(6)))
    story.at(30)
    story.world.run.kill(silently)
    story.at(back_at)
    story.world.start_run()
    assert story.finish() == max(100, back_at) and not story.repeated


def test_a_third_run_takes_them_over_too(story):
    story.begin(script(*members(6)))
    for seconds in 30, 60:
        story.at(seconds)
        story.world.run.kill()
        story.world.start_run()
    assert story.finish() == 100 and not story.repeated


def test_an_edited_script_takes_over_only_the_same_calls(story):
    story.begin(first := script(*members(6)))
    story.at(30)
    story.world.run.kill()
    story.begin(script(*members(3), *(call(f"new {n}", 100) for n in range(3)), before=first))
    assert story.finish() == 130 and not story.repeated


def test_those_whose_calls_come_later_make_way_for_what_the_script_waits_for(story):
    story.begin(first := script(call("quick", 1), ("sync", [2]), *members(6)))
    story.at(30)
    story.world.run.kill()
    story.begin(script(call("edited", 1), ("sync", [2]), *members(6), before=first))
    story.at(35)
    assert story.world.run.master.adoptions.adopted == 5
    assert story.finish() == 130 and len(story.repeated) == 1


@pytest.mark.parametrize("back_at", [40, 500])
def test_one_that_has_used_undeclared_files_is_not_passed_on(story, back_at, monkeypatch):
    monkeypatch.setattr(Workers, "has_used_files", lambda *_: True)
    monkeypatch.setattr(orphans, "tag_of", lambda size: USED)
    story.begin(script(*members(3)))
    story.at(30)
    story.world.run.kill()
    story.at(back_at)
    story.world.start_run()
    assert story.finish() == back_at + 100 and len(story.repeated) == 3


def test_one_that_is_passed_on_ends_before_an_effect(story, monkeypatch):
    effects = Counter()
    monkeypatch.setattr(Workers, "goes_outside", lambda *_: True)
    monkeypatch.setattr(Workers, "on_effect", lambda _, call: effects.update([call]))
    story.begin(script(*members(3)))
    story.at(30)
    story.world.run.kill()
    story.world.start_run()
    assert story.finish() == 150 and list(effects.values()) == [1, 1, 1]


@pytest.mark.parametrize("silently", [False, True], ids=["killed", "its machine is lost"])
@pytest.mark.parametrize("back_at", [70, 500])
def test_the_next_run_ends_those_that_have_been_outside(story, silently, back_at, monkeypatch):
    monkeypatch.setattr(Workers, "goes_outside", lambda *_: True)
    story.begin(script(*members(3)))
    story.at(30)
    story.world.run.kill(silently)
    story.at(back_at)
    story.world.start_run()
    story.at(back_at + 5)
    assert story.busy_cores == 3
    assert story.finish() == back_at + 100 and len(story.repeated) == 3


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
    story.at(10)
    story.world.run.paused = True
    story.at(30)
    node, adopt = story.busy_node.node, orphans.Orphans.adopt

    def lapse_first(self, order: Adopt):
        node.on_stopped({story.world.run.job.id: 1})
        adopt(self, order)

    with mock.patch.object(orphans.Orphans, "adopt", lapse_first):
        story.world.run.resume()
        assert story.finish() == 130


@pytest.mark.parametrize(("kind", "repeated"), [(0, {"first"}), (1, {"first", "second"})])
def test_a_reader_is_kept_only_if_its_lost_input_comes_out_the_same(story, kind, repeated):
    """In a script of three steps, calls of kind 0 give the same result again, and others don't."""
    story.begin(script(call("first", 5, kind=kind), call("second", 200, 2, kind=2)))
    story.at(1)
    with mock.patch.object(PackWriter, "_advance"):  # Nothing gets stored.
        story.at(40)
    story.world.run.paused = True
    with mock.patch.object(orphans.Orphans, "take_unrecorded"):
        story.at(60)
    story.world.run.resume()
    story.finish()
    assert story.repeated == repeated


def chain(drops):
    """The first link shows them to be short, so the others are fused. Two of those are not."""
    links = [call("link 0", 0.1), call("link 1", 0.1, 2, size=20)]
    links += [call("link 2", 100, 4, size=20), call("link 3", 100, 6)]
    return [*links, *(("drop", version) for version in drops)]


@pytest.mark.parametrize("drops", [(2, 4, 6), (2, 6)], ids=["whole", "in two parts"])
@pytest.mark.parametrize("paused_at", [0.15, 50], ids=["before it is cut short", "after"])
@pytest.mark.parametrize("back_at", [90, 300], ids=["running", "ended"])
def test_a_chain_is_adopted(story, drops, paused_at, back_at):
    story.begin(script(*chain(drops)))
    story.at(0.15)
    assert all(len(unit.tasks) > 1 for unit in story.world.run.master.dispatcher.units.values())
    story.at(paused_at)
    story.world.run.paused = True
    story.at(back_at)
    story.world.run.resume()
    story.finish()
    assert not story.repeated


def test_an_outcome_whose_record_landed_as_the_master_paused_is_not_done_twice(story):
    story.begin(script(call("only", 50)))
    story.until(lambda: story.world.checker.live)
    story.world.run.paused = True
    story.at(100)
    story.world.run.resume()
    assert story.finish() == 100 and not story.repeated and not story.held_files


def test_a_node_that_returns_gets_its_task_back_from_one_that_has_just_begun_it(story):
    story.begin(script(call("only", 100)))
    story.at(60)
    story.world.cuts[story.busy_node.name, story.world.run.name] += 1
    story.at(80)
    assert story.busy_cores == 2
    story.world.cuts.clear()
    story.at(85)
    assert story.busy_cores == 1 and story.finish() == 100


def test_a_task_that_is_always_killed_stops_the_job_and_the_next_run_finishes_it(story):
    story.begin(script(call("only", 100)))
    while story.world.run.error is None:
        story.until(lambda: story.busy_cores or story.world.run.error)
        story.world.kills.clear()  # Or the 32nd kill would be left out.
        for node in story.world.nodes:
            list(Faults(story.world).fault_kill_worker(node))
        story.at(story.world.clock.now + 0.1)
    assert "32 times in a row" in str(story.world.run.error)
    story.world.start_run()
    story.finish()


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
    add = orphans.Orphans._add
    with mock.patch.object(orphans.Orphans, "_add", autospec=True, side_effect=add) as spy:
        for seed in range(12):
            simulate(seed, faults=FAULTS, bundled=mode == "bundled", coupled=mode == "coupled")
    assert spy.call_count > 10


@pytest.mark.parametrize("mode", ["plain", "bundled", "coupled"])
def test_the_promises_hold_while_a_master_is_away_for_long(mode, monkeypatch):
    """Some tasks last for seconds, since nodes keep no short ones."""
    monkeypatch.setattr(Faults, "_spell", lambda self: self._random.uniform(5, 40))
    monkeypatch.setattr("tests.simulator.program.Call", slower_call)
    adopt, faults = adoptions.Adoptions._adopt, ("pause_master", "cut_from_master")
    with mock.patch.object(adoptions.Adoptions, "_adopt", autospec=True, side_effect=adopt) as spy:
        for seed in range(12):
            simulate(seed, faults=faults, bundled=mode == "bundled", coupled=mode == "coupled")
    assert spy.call_count > 3
