"""What run-ahead gains, and how little it may take from the script's own calls."""

from dataclasses import replace

import pytest

from tessel.master.observer import Observer
from tessel.master.observer.meter import Meter
from tessel.protocol import ahead, script
from tessel.protocol.nodes import Ran
from tessel.protocol.work import REPLACING, Define, Kind
from tests.simulator.ahead import programs
from tests.simulator.ahead.scouts import Habits
from tests.simulator.ahead.world import AheadWorld, Behaviour
from tests.simulator.masters import KINDS, Run
from tests.simulator.neighbour import Neighbour

REPLACING_TEXT = REPLACING.decode()
NODES, CORES = 4, 4
SLOTS = NODES * CORES


def begin(folder, program, habits=None, store_bytes=10**10, nodes=NODES, cores=CORES):
    """Without habits, the script starts no scout."""
    world = AheadWorld(0, folder, nodes, cores=cores)
    world.program, world.store_bytes, world.habits = program, store_bytes, habits
    world.start_run()
    return world


def finish(world):
    assert world.clock.run_until(lambda: world.run.finished, world.clock.now + 10**4)
    world.checker.finished(world.run)
    return world.counted[-1]


def pass_time(world, seconds):
    world.clock.run_until(lambda: False, world.clock.now + seconds)


class Puppet:
    """A scout that says what the test tells it to."""

    def __init__(self, world, number=10**6, parent=None):
        self.number, self.heard, self._run = number, [], world.run
        self.next_ticket = parent.next_ticket if parent else world.run.master.graph.next_ticket
        world.run.scouts[number] = self
        (parent.say if parent else world.run.master.on_script)(ahead.Forked(number))

    def hear(self, message):
        self.heard.append(message)

    def say(self, *messages):
        for message in messages:
            self._run.do(lambda m=message: self._run.master.on_scout(self.number, m))

    def call(self, place, call, *, kind=None, doubt=0):
        fields = call.arguments, list(call.inputs), len(call.sizes)
        submit = script.Submit([(call.kind if kind is None else kind, 0, *fields)], [])
        self.say(ahead.Places(0, [(place,)], [doubt]), submit)
        self.next_ticket += 1 + len(call.sizes)
        return self.next_ticket - len(call.sizes)


def waiting_script(*later, seconds=5.0):
    """It waits for one long call, and then makes these."""
    own = programs.Script()
    own.sync(*own.call(0, "first", seconds=seconds))
    own.sync(*(own.call(*args, **how)[0] for args, how in later))
    return own.program(varies=True)


@pytest.mark.parametrize("are_equal", [False, True])
def test_members_that_wait_at_every_step_fill_the_slots(tmp_path, are_equal):
    members, years = 4 * SLOTS, 6
    program = programs.members(members, years, are_equal=are_equal).program(varies=True)
    counted = finish(world := begin(tmp_path, program, Habits(turn=years)))
    assert members * years / SLOTS / world.clock.now > 0.8
    assert len(world.checker.executions) == members * years
    assert counted["adopted"] > 0.95 * members * years
    assert bool(counted["renamed"]) == are_equal
    assert counted["promised"] > 0.5 * members * years


def test_members_start_in_program_order(tmp_path):
    world = begin(tmp_path, programs.members(4 * SLOTS, 6).program(), Habits(turn=6))
    finish(world)
    labels = [call.arguments.split()[0].split(b".") for call, *_ in world.checker.executions]
    last_steps = [int(member) for year, member in labels if year == b"5"]
    assert all(abs(at - member) < SLOTS for at, member in enumerate(last_steps))


def test_a_resume_shows_scouts_the_steps_that_were_done(tmp_path):
    members, years = SLOTS, 10
    world = begin(tmp_path, programs.members(members, years).program(varies=True), Habits(years))
    pass_time(world, 6.5)
    world.run.kill()
    world.start_run()
    finish(world)
    assert world.clock.now < years + 4
    assert len(world.checker.executions) <= members * (years + 1)


def test_a_skipped_call_has_not_run_ahead_though_a_scout_was_shown_its_record(tmp_path):
    """Or the script would doubt its reads of files that the resume has written anew."""
    later = [((0, number), {"prints": True}) for number in range(8)]
    world = begin(tmp_path, waiting_script(*later))
    for is_resume in False, True:
        if is_resume:
            world.run.kill()
            world.start_run()
        pass_time(world, 0.5)
        scout = Puppet(world)
        for place, (args, how) in enumerate(later, 2):
            scout.call(place, programs.call(*args, seconds=0.1, **how))
        pass_time(world, 1)
    finish(world)
    graph, reports = world.run.master.graph, world.run.reports
    assert graph.skipped == len(later) and all(graph.tasks.attempt[2 : graph.count])
    assert [(each.floor, each.is_ahead) for each in reports] == [(-1, False)] * len(later)


@pytest.mark.parametrize(("guess", "is_taken"), [(b"0", False), (b"2", True)])
def test_a_resume_takes_no_attempt_that_was_wrong_about_an_old_file(tmp_path, guess, is_taken):
    world = begin(tmp_path, waiting_script(((0, REPLACING_TEXT % "2"), {})))
    pass_time(world, 1)
    Puppet(world).call(2, programs.call(0, REPLACING_TEXT % guess.decode()))
    pass_time(world, 1)
    world.run.kill()
    world.start_run()
    finish(world)
    assert world.run.master.graph.skipped == is_taken


def test_thousands_of_scouts_cost_each_event_little(tmp_path):
    world = begin(tmp_path, waiting_script(seconds=100.0))
    pass_time(world, 1)
    spine, finishers = Puppet(world, 1), []
    for number in range(2, 2502):
        version = spine.call(number, programs.call(0, number, seconds=0.01))
        finishers.append(Puppet(world, number, spine))
        finishers[-1].say(script.Fetch(0, [version], False))
        pass_time(world, 0.002)
    pass_time(world, 5)
    assert world.counted[0]["scouts at once"] == 2501
    assert all([*map(type, each.heard)] == [script.Values, script.Answer] for each in finishers)


@pytest.mark.parametrize("calls", [1, SLOTS])
@pytest.mark.parametrize(("doubt", "delay"), [(1, 0.5), (0, 1.5)])
def test_a_call_takes_the_core_of_an_attempt_that_never_ends(tmp_path, doubt, delay, calls):
    later = [((0, number), {"seconds": 3.0}) for number in range(calls)]
    world = begin(tmp_path, waiting_script(*later))
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(2 * SLOTS):
        scout.call(100 + number, programs.call(1, number, seconds=10**6), doubt=doubt)
    pass_time(world, 1)
    assert world.run.master.dispatcher.placement.load == SLOTS
    finish(world)
    assert world.clock.now < 5 + 3 + 2 * delay


def test_endless_attempts_of_a_brief_function_cannot_fill_the_nodes_queues(tmp_path):
    own = programs.Script()
    own.sync(*(own.call(0, number, seconds=0.001)[0] for number in range(200)))
    own.sync(*own.call(1, "wait", seconds=5.0))
    own.sync(*own.call(1, "last"))
    world = begin(tmp_path, own.program())
    pass_time(world, 2)
    scout = Puppet(world)
    for number in range(8 * SLOTS):
        scout.call(1000 + number, programs.call(0, f"endless{number}", seconds=10**6))
    finish(world)
    assert world.clock.now < 10 and world.counted[0]["stopped for a call"]


def test_a_call_on_several_nodes_gets_them_from_attempts(tmp_path, monkeypatch):
    monkeypatch.setattr(KINDS[2], "nodes", 2)
    world = begin(tmp_path, waiting_script(((2, "wide"), {})))
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(2 * SLOTS):
        scout.call(100 + number, programs.call(1, number, seconds=10**6))
    finish(world)
    assert world.clock.now < 8


def test_doubtful_attempts_get_only_the_slots_that_others_leave(tmp_path):
    world = begin(tmp_path, waiting_script(seconds=50.0))
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(4 * SLOTS):
        doubt = number < 2 * SLOTS
        scout.call(
            100 + number, programs.call(0, int(doubt), seconds=1 + number / 100), doubt=doubt
        )
    pass_time(world, 20)
    doubts = [call.arguments[:1] for call, *_ in world.checker.executions]
    assert len(doubts) == 4 * SLOTS and set(doubts[: 2 * (SLOTS - 1)]) == {b"0"}


def test_a_wrong_attempt_is_cancelled_with_its_readers(tmp_path):
    world = begin(tmp_path, waiting_script(((0, "right"), {"seconds": 1.0})))
    pass_time(world, 1)
    scout = Puppet(world)
    wrong = scout.call(2, programs.call(0, "wrong", seconds=100.0))
    scout.say(script.Fetch(7, [scout.call(50, programs.call(0, "reader", [wrong]))], False))
    pass_time(world, 4.5)
    assert scout.heard == [ahead.Stalled(7, 1, SLOTS)]
    assert world.run.master.dispatcher.placement.load == 1
    assert world.counted[0]["abandoned: it reads from one that was"] == 1


def test_attempts_keep_to_the_share_that_is_left_to_the_job(tmp_path):
    world = begin(tmp_path, waiting_script(seconds=100.0))
    pass_time(world, 1)
    scout, placement = Puppet(world), world.run.master.dispatcher.placement
    for number in range(8 * SLOTS):
        scout.call(100 + number, programs.call(0, number, seconds=2.0))
    pass_time(world, 1)
    assert placement.load == SLOTS
    other, own = Neighbour(world), programs.Script()
    other.run.kill()
    own.sync(*(own.call(0, number, seconds=1.0)[0] for number in range(20 * SLOTS)))
    other.checker.inspect, other.run = lambda master: None, Run(other, own.program())
    for run, cores in (world.run, 1), (other.run, CORES - 1):
        run.do(lambda run=run, cores=cores: run.take_grant(dict.fromkeys(world.nodes, cores)))
    pass_time(world, 5)
    before = len(world.checker.executions)
    pass_time(world, 10)
    due = 10 * NODES / 2  # It also gets the cores that the other job leaves for a moment.
    assert due <= len(world.checker.executions) - before <= 1.5 * due


@pytest.mark.parametrize("seconds", [3.0, 10**6], ids=["ended", "cut off"])
def test_wrong_attempts_count_as_lost_time(tmp_path, seconds):
    world, snapshots = begin(tmp_path, waiting_script(((0, "last"), {}))), []
    master = world.run.master
    observer, meter = Observer(master, snapshots.append), Meter(master)
    advance, on_node = master.advance, master.on_node

    def watched_advance():
        observer.on_step(step := advance())
        for unit in step.done:
            if unit.tasks[0] < ahead.FAR:
                meter.on_done(unit)
        return step

    def watched_news(host, message):
        if isinstance(message, Ran):
            meter.on_ran(message)
        on_node(host, message)

    master.advance, master.on_node = watched_advance, watched_news
    world.run.every(0.1, lambda: (observer.tick(), meter.tick()))
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(SLOTS - 1):
        scout.call(100 + number, programs.call(0, number, seconds=seconds))
    finish(world)
    pass_time(world, 1)
    wasted, insight = (SLOTS - 1) * min(seconds, 4), snapshots[-1].insight
    (share,) = [limit.overall for limit in insight.limits if limit.cause == "guesses"]
    assert share * insight.seconds * SLOTS == pytest.approx(wasted, rel=0.1)
    assert insight.ideal_seconds * SLOTS == pytest.approx(5.1, rel=0.1)
    (cost,) = meter.costs().values()
    assert cost.calls == 2
    assert cost.core_seconds - cost.useful_seconds == pytest.approx(wasted, rel=0.15)


def test_a_call_gives_up_an_attempt_that_a_wrong_file_has_made_endless(tmp_path, monkeypatch):
    def call_at(self, ticket):
        call = usual(self, ticket)
        return replace(call, seconds=10**6) if ticket >= ahead.FAR else call

    usual = Behaviour.__getitem__
    monkeypatch.setattr(Behaviour, "__getitem__", call_at)
    world = begin(tmp_path, waiting_script(((1, "last"), {})))
    pass_time(world, 1)
    Puppet(world).call(2, programs.call(1, "last"))
    assert finish(world)["declined: it is long overdue"] == 1
    assert world.clock.now < 5 + 30 + 1


def test_a_spine_may_fill_half_of_the_queue_without_asking_again(tmp_path):
    world = begin(tmp_path, waiting_script(seconds=100.0), cores=64)
    pass_time(world, 1)
    scout = Puppet(world)
    version = scout.call(2, programs.call(0, "long", seconds=50.0))
    scout.say(ahead.Await(3, [version - 1], is_patient=False))
    pass_time(world, 1)
    assert scout.heard[0].credit == pytest.approx(NODES * 64 / 4, abs=1)


def test_attempts_leave_the_disks_to_the_script(tmp_path):
    world = begin(tmp_path, waiting_script(seconds=100.0), store_bytes=250_000)
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(200):
        scout.call(100 + number, programs.call(0, number, sizes=[8000]))
    pass_time(world, 50)
    stored = world.run.master.dispatcher.space.stored_peak_bytes
    assert 0.2 < stored / (NODES * 250_000) < 0.75
    scout.say(ahead.Await(3, [scout.next_ticket - 2], is_patient=False))
    pass_time(world, 10)
    assert not scout.heard  # It is held back.


def test_attempts_count_against_the_window(tmp_path):
    program = waiting_script(seconds=100.0)
    program.window = 10**6
    world = begin(tmp_path, program)
    pass_time(world, 1)
    scout = Puppet(world)
    for number in range(100):
        scout.call(100 + number, programs.call(0, str(number) * 10_000))
    pass_time(world, 1)
    assert scout.heard == [None]
    assert 0.4 < world.run.master.ahead.attempts.window_bytes / program.window < 0.55


def test_kinds_that_only_a_scout_has_defined_shift_none_of_the_scripts(tmp_path):
    world = begin(tmp_path, waiting_script(((0, "last"), {"prints": True})))
    pass_time(world, 1)
    master, scout = world.run.master, Puppet(world)
    scout.say(Define(3, Kind("other", 1, b"other")), Define(4, new := Kind("new", 1, b"new")))
    scout.call(2, call := programs.call(0, "last", prints=True), kind=4)
    pass_time(world, 1)
    master.on_script(Define(len(KINDS), new))
    master.on_script(script.Submit([(len(KINDS), 0, call.arguments, [], 1)], []))
    world.clock.run_until(lambda: world.run.reports, 10)
    assert [(each.kind, each.is_ahead) for each in world.run.reports] == [(len(KINDS), True)]


@pytest.mark.parametrize("limits", [{"gpus": 1}, {"nodes": 2}, {"cores": 999}, {"memory": 2**50}])
def test_a_call_that_no_single_node_can_run_gets_no_attempt(tmp_path, limits):
    world = begin(tmp_path, waiting_script())
    pass_time(world, 1)
    scout = Puppet(world)
    scout.say(Define(3, Kind("wide", 1, b"", **limits)))
    scout.say(script.Fetch(0, [scout.call(2, programs.call(0, "wide"), kind=3)], False))
    assert not finish(world)["attempts"]
    assert isinstance(scout.heard[0], ahead.Stalled)


def test_a_scout_that_reads_from_a_failure_is_told_of_it_in_its_own_numbers(tmp_path):
    world = begin(tmp_path, waiting_script())
    pass_time(world, 1)
    scout = Puppet(world)
    failed = scout.call(2, programs.call(0, 7, raises=True))
    last = scout.call(4, programs.call(0, 2, [scout.call(3, programs.call(0, 1, [failed]))]))
    scout.say(script.Fetch(0, [last], False))
    pass_time(world, 1)
    (report,) = scout.heard[0].values
    assert report.failed and report.ticket == failed - 1
    assert not world.run.reports and not world.run.master.graph.failed
