"""A master that has far more to do than it can is slower, and still commits promptly."""

import math
from functools import partial
from unittest import mock

import pytest

from tessel.core import dispatch, inbox, ledger, master
from tessel.core.commits import Commits
from tessel.core.ledger import read_batches
from tessel.protocol.heads import ANYONE
from tests.simulator.checker import Checker
from tests.simulator.program import Call, Program
from tests.simulator.world import World, draw_complaint, scaled_down, simulate

NODES, CORES, TASKS, DEATHS_APART = 6, 32, 600, 7.0
MOST_WAIT_SECONDS = 5.0


class Timing(Checker):
    """Notes how long each extent is on two disks before the ledger has it."""

    def __init__(self, world):
        super().__init__(world)
        self.waits, self._since = [], {}

    def inspect(self, master):
        """It is slow, and other tests are for it."""

    def synced(self, drive, extents):
        before = {extent: len(self._holders[extent]) for extent in extents}
        super().synced(drive, extents)
        for extent in extents:
            if 2 <= len(self._holders[extent]) > before[extent]:  # A repair begins the wait anew.
                self._since[extent] = self._world.clock.now

    def _recorded(self, unit):
        super()._recorded(unit)
        self.waits.append(self._world.clock.now - max(map(self._since.get, unit.extents)))


def prepare(folder, message_seconds=0.0):
    world = World(0, folder, NODES, cores=CORES)
    world.checker = world.checkers[0] = Timing(world)
    calls = [Call(0, b"%d" % number, (), (20,), 0.2) for number in range(TASKS)]
    world.program = Program([("call", call) for call in calls], 10**9, varies=False)
    world.store_bytes, world.message_seconds = 10**9, message_seconds
    return world


def finish(world):
    world.start_run()
    assert world.clock.run_until(lambda: world.run.finished, 1000), world.run.error
    assert world.run.master.commits.executed == TASKS


def longest_wait(folder):
    """The master can deal with a fortieth of the tasks that the nodes could run."""

    def kill_one(number=0):
        name = str(number % NODES)
        world.nodes[name].kill()
        world.clock.after(1.0, lambda: world.start_node(name))
        world.clock.after(DEATHS_APART, lambda: kill_one(number + 1))

    world = prepare(folder, message_seconds=0.015)
    world.clock.after(DEATHS_APART, kill_one)
    finish(world)
    assert world.clock.now > 3 * DEATHS_APART
    return max(world.checker.waits)


def test_a_unit_on_two_nodes_is_soon_done_while_nodes_die(tmp_path):
    with scaled_down():
        assert longest_wait(tmp_path) < MOST_WAIT_SECONDS


@pytest.mark.parametrize("bound", [(dispatch, "_ROUND_TASKS"), (master, "_MOST_LAG_SECONDS")])
def test_it_is_not_if_a_bound_is_taken_away(bound, tmp_path):
    with scaled_down(), mock.patch.object(*bound, math.inf):
        assert longest_wait(tmp_path) > MOST_WAIT_SECONDS


def test_a_turn_takes_a_slice_of_a_burst_of_news_in_order():
    news, taken = inbox.Inbox(), []
    for number in range(100):
        news.put(partial(taken.append, number), now=number)
    news.take_turn(lambda: len(taken) * inbox.TURN_SECONDS / 9.5)
    assert taken == list(range(10)) and len(news) == 90 and news.lag(now=110) == 100


def test_while_the_heads_are_down_neither_a_batch_nor_the_backlog_grows(tmp_path):
    def bring_back():
        backlog.append(len(world.run.master.commits.undone()))
        world.heads.down = False

    with scaled_down():
        world, backlog = prepare(tmp_path), []
        world.heads.down = True
        world.clock.after(30, bring_back)
        finish(world)
        batches = list(read_batches(world.heads.read(world.run.job.id)))
        assert max(len(batch.units) for batch in batches) <= ledger.BATCH_ROWS / 2
    assert 0 < backlog[0] < TASKS


def test_a_node_that_keeps_leaving_holds_up_no_unit_of_the_others(tmp_path):
    def flap():
        world.heads.count_departure("elsewhere")
        world.clock.after(0.001, flap)

    with scaled_down(), mock.patch.object(Commits, "take_back") as take_back:
        world = prepare(tmp_path)
        flap()
        finish(world)
    assert not take_back.called and max(world.checker.waits) < 1


@pytest.mark.parametrize("name", ["0", ANYONE])
def test_a_silent_node_holds_up_no_unit_of_the_others(name, tmp_path):
    def go_silent():
        world.nodes["0"].paused = True
        world.heads.count_departure(name)

    with scaled_down():
        world = prepare(tmp_path)
        world.clock.after(0.3, go_silent)
        world.start_run()
        world.clock.run_until(lambda: False, 2.0)
        assert len(world.run.master.copies.hosts) == NODES, "the master has already missed it"
        assert world.run.master.commits.executed > TASKS / 2


@pytest.mark.parametrize("first", [0, 10])
def test_the_promises_hold_through_random_faults_while_the_master_lags(first):
    with mock.patch.object(World, "message_seconds", 0.004):
        outcomes = [simulate(seed).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes


def test_a_master_that_takes_no_notice_of_who_has_left_is_caught(monkeypatch):
    monkeypatch.setattr(Commits, "doubt", lambda self, names: None)
    draw_complaint("known to have gone before done", 300, ["lose_disks_behind_the_master"])
