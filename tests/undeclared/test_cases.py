"""Scripts whose tasks use files that they do not declare."""

from pathlib import Path

import pytest

from tests.support.cases import check_case, read_table, runs_of
from tests.support.scripts import assert_same, run_with_oracle


@pytest.mark.parametrize(("case", "way"), runs_of(Path(__file__).with_name("cases")))
def test_script_matches_the_oracle(case, way, tmp_path, request):
    check_case(case, way, tmp_path, request)


def test_a_librarys_kept_socket_makes_no_call_run_again(cluster, tmp_path):
    table = read_table(Path(__file__).with_name("cases") / "nothing-unwatched.txt")
    (case,) = (case for case in table if case.name.endswith("temporary-folders-and-sockets"))
    expected, actual = run_with_oracle(cluster.runner, tmp_path, case.files)
    assert_same(expected, actual)
    assert "runs again" not in actual.stderr, str(actual)
