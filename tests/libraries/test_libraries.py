"""Real libraries, unmodified, as task arguments and as readers and writers of files."""

from pathlib import Path

import pytest

from tests.support.cases import check_case, runs_of
from tests.support.scripts import SCRIPT


@pytest.mark.parametrize(("case", "way"), runs_of(Path(__file__).with_name("cases")))
def test_script_matches_the_oracle(case, way, tmp_path, request):
    if "networkx" in case.files[SCRIPT]:
        pytest.importorskip("networkx")
    check_case(case, way, tmp_path, request)
