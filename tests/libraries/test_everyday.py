"""Plain scripts finish, and none of their calls has to run in the script."""

import re
from pathlib import Path

import pytest

from tests.support.cases import read_table
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

CASES = list(read_table(Path(__file__).with_name("everyday.txt")))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_calls_run_on_workers(case, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, case.files)

    assert expected.status == 0, str(expected)
    assert_same(expected, actual)
    (sent,) = re.findall(r"# sent: (\d+)", case.files[SCRIPT])
    assert actual.report["submitted"] == int(sent), str(actual)
