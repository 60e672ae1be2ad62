"""Small disks slow a job, and don't stop one that needs only a little room at once."""

import re

import pytest

from tests.simulator.cramped import hoard, simulate_cramped


# Third copies fill the reserves in 16, 22 and 287. In 872 two nodes fill, and packs must move.
@pytest.mark.parametrize("seed", [*range(10), 16, 22, 287, 872])
def test_a_job_many_times_the_size_of_the_disks_finishes(seed):
    run = simulate_cramped(seed).run
    assert run.finished, run.error


def test_a_job_that_needs_more_than_the_disks_hold_is_told_which_line_took_the_room():
    run = simulate_cramped(0, [hoard]).run
    assert re.search(r"disks are full.* take [\d.]+ [kM]B from a \(script.py:1\)", str(run.error))
