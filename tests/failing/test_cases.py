"""Scripts that map, or whose tasks fail, do what they do line by line."""

from pathlib import Path

import pytest

from tests.support.cases import check_case, read_table, runs_of
from tests.support.scripts import CHECK, SEQUENTIAL, assert_same, run_with_oracle

CASES = Path(__file__).with_name("cases")


@pytest.mark.parametrize(("case", "way"), runs_of(CASES))
def test_script_matches_the_oracle(case, way, tmp_path, request):
    check_case(case, way, tmp_path, request)


@pytest.mark.parametrize("runner", [SEQUENTIAL, CHECK], ids=["sequential", "check"])
@pytest.mark.parametrize("case", [*read_table(CASES / "map.txt")], ids=lambda case: case.name)
def test_map_works_line_by_line(case, runner, tmp_path):
    assert_same(*run_with_oracle(runner, tmp_path, case.files))
