"""Split accumulators have the bits of the line-by-line run. SUM_SEEDS=200 tries more scripts."""

import os

import pytest

from tests.programs import sums
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle


@pytest.mark.parametrize("seed", range(int(os.environ.get("SUM_SEEDS", "6"))))
def test_a_random_sum_has_the_sequential_bits(seed, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: sums.generate(seed)})
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)
