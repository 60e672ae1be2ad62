"""Scripts that are edited between runs, and proof that the checks of those can fail."""

import pytest

from tessel.core.fingerprints import Fingerprints
from tessel.core.lineage import Lineage
from tessel.core.resume import Resume
from tests.simulator.world import draw_complaint, simulate

FAULTS = "edit_script", "kill_master"


@pytest.mark.parametrize("first", range(0, 60, 10))
@pytest.mark.parametrize("coupled", [False, True])
def test_edited_scripts_skip_what_is_done_and_mix_no_attempts(first, coupled):
    worlds = (simulate(seed, faults=FAULTS, coupled=coupled) for seed in range(first, first + 5))
    assert any([world.checker.edited and world.run.master.graph.skipped for world in worlds])  # noqa: C419


def skip_whatever_the_inputs(patch):
    patch.setattr(Resume, "_read_the_same", lambda self, found, _: all(found))


def know_calls_by_position(patch):
    original = Fingerprints.derive

    def derive(self, rows, digests, arguments, *rest):
        placed = [b"%d %s" % pair for pair in zip(rows, arguments, strict=True)]
        original(self, rows, digests, placed, *rest)

    patch.setattr(Fingerprints, "derive", derive)


def ignore_arguments(patch):
    original = Fingerprints.derive

    def derive(self, rows, digests, arguments, *rest):
        original(self, rows, digests, [b""] * len(arguments), *rest)

    patch.setattr(Fingerprints, "derive", derive)


def remake_more_than_is_wanted(patch):
    original = Lineage.redo

    def redo(self, first):
        for task in first, max(first - 1, 1):
            original(self, task)

    patch.setattr(Lineage, "redo", redo)


def accept_a_different_result(patch):
    patch.setattr(Lineage, "check", lambda *_: None)


@pytest.mark.parametrize(
    ("plant", "complaint"),
    [
        (skip_whatever_the_inputs, "a sync saw what is not done|done before its input"),
        (know_calls_by_position, "a task is done twice"),
        (ignore_arguments, "differs from the sequential run"),
        (remake_more_than_is_wanted, "a done task ran again"),
        (accept_a_different_result, "two attempts of one task are mixed"),
    ],
)
def test_a_planted_bug_is_caught(plant, complaint, monkeypatch):
    plant(monkeypatch)
    draw_complaint(complaint, 100, FAULTS)
