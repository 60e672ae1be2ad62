"""`tessel run --check` fails wrong scripts, and passes correct ones."""

from pathlib import Path

import pytest

from tests.support.cases import lines_named, read_table
from tests.support.scripts import CHECK, assert_same, run_with_oracle

TESTS = Path(__file__).parents[1]
CASES = list(read_table(Path(__file__).with_name("check.txt")))
CORRECT = [
    case
    for table in ("libraries/cases/projects", "conformance/cases/caches", "ambient/cases/compiled")
    for case in read_table(TESTS / f"{table}.txt")
    if not case.is_refused
]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_check_names_the_marked_lines(case, tmp_path):
    expected, actual = run_with_oracle(CHECK, tmp_path, case.files)
    assert expected.status == 0, f"Broken case: {expected}"
    lines = actual.stderr.splitlines()
    notes = "\n".join(line for line in lines if ": note: " in line)
    faults = "\n".join(line for line in lines if ": note: " not in line)
    assert lines_named(notes) == case.marked("noted"), str(actual)
    assert lines_named(faults) == case.marked("reported"), str(actual)
    if case.marked("reported"):
        assert actual.status != 0
    else:
        assert_same(expected, actual)


@pytest.mark.parametrize("case", CORRECT, ids=lambda case: case.name)
def test_check_passes_a_correct_script(case, tmp_path):
    assert_same(*run_with_oracle(CHECK, tmp_path, case.files))
