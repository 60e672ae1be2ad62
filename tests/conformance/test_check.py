"""`tessel run --check` reports every wrong declaration and missing sync, and nothing else."""

from pathlib import Path

import pytest

from tests.support.cases import lines_named, read_table
from tests.support.scripts import CHECK, assert_same, run_with_oracle

CASES = list(read_table(Path(__file__).with_name("check.txt")))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_check_names_the_marked_lines(case, tmp_path):
    expected, actual = run_with_oracle(CHECK, tmp_path, case.files)
    assert expected.status == 0, f"Broken case: {expected}"
    if faults := case.marked("reported"):
        assert faults <= lines_named(actual.stderr), str(actual)
        assert actual.status != 0
    else:
        assert_same(expected, actual)
        assert not lines_named(actual.stderr), str(actual)
