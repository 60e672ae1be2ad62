"""Small disks slow a job, and don't stop one that needs only a little room at once."""

import re

import pytest

from tessel.core.overdrafts import Overdrafts
from tests.simulator.cramped import hoard, latecomers, simulate_cramped, stream, swelling


# Third copies fill the reserves in 16, 22 and 287. In 872 two nodes fill, and packs must move.
@pytest.mark.parametrize("seed", [*range(10), 16, 22, 287, 872])
def test_a_job_many_times_the_size_of_the_disks_finishes(seed):
    run = simulate_cramped(seed).run
    assert run.finished, run.error


@pytest.mark.parametrize("shape", [latecomers, swelling])
@pytest.mark.parametrize("first", range(0, 45, 15))
def test_outputs_that_are_larger_than_expected_do_not_take_the_reserves(shape, first):
    for seed in range(first, first + 15):
        run = simulate_cramped(seed, [shape]).run
        assert run.finished, (seed, run.error)


def test_they_do_if_they_are_done_at_once(monkeypatch):
    monkeypatch.setattr(Overdrafts, "on_ran", lambda *_: None)
    assert not all(simulate_cramped(seed, [latecomers]).run.finished for seed in range(100))


def test_synced_values_that_fill_the_disks_stop_the_job_and_are_not_freed():
    assert "if the script has synced it" in str(simulate_cramped(0, [stream]).run.error)


def test_a_job_that_needs_more_than_the_disks_hold_is_told_which_line_took_the_room():
    run = simulate_cramped(0, [hoard]).run
    assert re.search(r"disks are full.* take [\d.]+ [kM]B from a \(script.py:1\)", str(run.error))
