"""A call that adds to an accumulator and then raises, inside a `try`, leaves what it had added."""

import pytest

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

SOURCE = """
import numpy as np
from tessel import *

class Tally:
    def __init__(self):
        self.count, self.fields = 0, []

@task
def add(total: Accumulate[object], other: Accumulate[list], member, given):
    {update}
    if member % 3 == 2:
        raise ValueError(member)
    other.append(member)

total, other, given = {start}, [], [1.0]
for member in range(2):
    add(total, other, 3 * member, given)
for member in range(6):
    try:
        add(total, other, member, given)
    except ValueError as error:
        print("caught", error)
add(total, other, 0, given)
print({shown}, sync(other))
"""


@pytest.mark.parametrize(
    ("start", "update", "shown"),
    [
        ("np.zeros(2)", "total += member", "sync(total)"),
        ("np.zeros(500_000)", "total += np.full(500_000, member)", "sync(total).sum()"),
        ("{}", "total[member] = [member]", "sync(total)"),
        ("Tally()", "total.count += 1; total.fields.append(member)", "vars(sync(total))"),
        ("[]", "total.append(given)", "[each is given for each in sync(total)]"),
    ],
)
def test_the_updates_stand_and_the_error_stays_caught(start, update, shown, cluster, tmp_path):
    source = SOURCE.format(start=start, update=update, shown=shown)
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source})
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)
