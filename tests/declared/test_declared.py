"""Modes that are declared somewhere other than on the task's own parameters."""

from pathlib import Path

import pytest

from tests.support.cases import runs_of
from tests.support.scripts import CHECK, assert_same, run_with_oracle

CASES = [each.values[0] for each in runs_of(Path(__file__).with_name("cases"))]
every_case = pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)


@every_case
def test_result_is_right_at_the_first_attempt(case, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, case.files)
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)
    assert "runs again" not in actual.stderr


@every_case
def test_check_finds_no_fault(case, tmp_path):
    expected, actual = run_with_oracle(CHECK, tmp_path, case.files)
    assert_same(expected, actual)
