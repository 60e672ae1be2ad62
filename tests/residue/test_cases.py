"""Scripts whose tasks leave something in their process."""

from pathlib import Path

import pytest

from tests.support.cases import check_case, runs_of


@pytest.mark.parametrize(("case", "way"), runs_of(Path(__file__).with_name("cases")))
def test_script_matches_the_oracle(case, way, tmp_path, request):
    check_case(case, way, tmp_path, request)
