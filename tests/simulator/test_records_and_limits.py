"""Heads that go back in time, damaged marks, lasting cuts and store limits.

Each has its mend undone too, to show that the simulator would find it missing.
"""

from collections import Counter
from dataclasses import replace

import pytest

from tessel.core.copies import Copies
from tessel.core.reach import Reach
from tessel.node.room import Room
from tessel.store import disk
from tessel.store.mark import Mark
from tessel.wire.nodes import Position
from tests.simulator import program
from tests.simulator.world import simulate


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

    def play():
        for seed in range(15):
            simulate(seed, faults=["old_records"])

    monkeypatch.setattr(program, "generate", hoarding)
    play()
    monkeypatch.setattr(Copies, "announce", lambda self, new: setattr(self, "_position", new))
    with pytest.raises(AssertionError, match=r"out of date|last copy"):
        play()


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
    with pytest.raises(AssertionError, match=complaint):
        for seed in range(300):
            simulate(seed, faults=[fault])
