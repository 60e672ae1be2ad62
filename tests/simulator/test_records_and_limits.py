"""Heads that go back in time, damaged marks, lasting cuts and store limits.

Each has its mend undone too, to show that the simulator would find it missing.
"""

from collections import Counter
from dataclasses import replace

import pytest

from tessel.core.copies import Copies
from tessel.core.reach import Reach
from tessel.node.room import Room
from tessel.protocol.nodes import Position
from tessel.store import disk
from tessel.store.mark import Mark
from tests.simulator import program
from tests.simulator.world import World, draw_complaint, scaled_down, simulate


@pytest.mark.parametrize(
    ("fault", "sign"),
    [
        ("old_records", "records_lost"),
        ("empty_records", "empty_records"),
        ("flipped_mark", "flipped_mark"),
        ("long_cut_from_peers", "long_cut_from_peers"),
        ("store_limit", "store_limit"),
    ],
)
def test_the_promises_hold(fault, sign):
    worlds = [simulate(seed, faults=[fault]) for seed in range(15)]
    assert {world.outcome for world in worlds} == {"finished"}
    assert sum((world.faults.counts for world in worlds), Counter())[sign]


def test_positions_reach_the_nodes_of_a_script_that_frees_nothing(monkeypatch):
    """Otherwise they come with the frees, and few seeds would miss the announcements."""
    generate = program.generate

    def hoarding(*shape):
        made = generate(*shape)
        return replace(made, steps=[step for step in made.steps if step[0] != "drop"])

    monkeypatch.setattr(program, "generate", hoarding)
    for seed in range(15):
        simulate(seed, faults=["old_records"])


def resume_from_old_records(seed, folder):
    """Nothing is freed, and nothing is sent after the entry that the old records lack."""
    with scaled_down():
        world = World(seed, folder, nodes=3, cores=4)
        world.store_bytes = 10**9
        calls = [program.Call(0, b"%d" % at, (), (100,), at) for at in (1, 10, 1000)]
        steps = [("call", call) for call in calls] + [("sync", [2, 4, 6])]
        world.program = program.Program(steps, 10**9, varies=False)
        world.start_run()
        world.clock.run_until(lambda: False, 5)
        old, done = dict(world.heads.store.data), world.run.master.commits.executed
        world.clock.run_until(lambda: False, 15)
        assert (done, world.run.master.commits.executed) == (1, 2)
        world.run.kill()
        world.heads.store.data, world.heads.are_old = old, True
        world.start_run()
        world.clock.run_until(lambda: False, 40)
        assert not world.run.alive, "a job went on from records that are out of date"


@pytest.mark.parametrize("seed", range(3))
def test_old_records_are_told_by_the_announcements_alone(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(Copies, "_mark_new_copy", lambda self, host: None)  # It would tell too.
    resume_from_old_records(seed, tmp_path / "with")
    monkeypatch.setattr(Copies, "announce", lambda self, new: setattr(self, "_position", new))
    with pytest.raises(AssertionError, match=r"out of date|last copy"):
        resume_from_old_records(seed, tmp_path / "without")


def believe_any_mark(patch):
    def decode(data):
        try:
            epoch, length, digest = map(int, data.split()[:3])
        except ValueError:
            return Mark()
        return Mark(epoch, Position(length, digest))

    patch.setattr(disk, "decode_mark", decode)


def only_bench_a_node_that_fails(patch):
    patch.setattr(Reach, "suspect", lambda *_: None)


def let_the_oldest_task_pass_the_limit(patch):
    patch.setattr(Room, "take", lambda *_, **__: None)


@pytest.mark.parametrize(
    ("undo", "fault", "complaint"),
    [
        (believe_any_mark, "flipped_mark", "keeps stopping"),
        (only_bench_a_node_that_fails, "long_cut_from_peers", "holds the job up"),
        (let_the_oldest_task_pass_the_limit, "store_limit", "over its limit"),
    ],
)
def test_the_lack_of_a_mend_is_caught(undo, fault, complaint, monkeypatch):
    undo(monkeypatch)
    draw_complaint(complaint, 300, [fault])
