"""Random programs match the oracle.

    TESSEL_TEST_SEEDS=100:600 pytest tests/programs -n 8

runs other seeds. A failing program is left as `work/script.py` in the test's temporary folder.
"""

import os

import pytest

from tests.programs.rich import RichProgram
from tests.programs.simple import SimpleProgram
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

SEEDS = range(*map(int, os.environ.get("TESSEL_TEST_SEEDS", "0:6").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("program", [SimpleProgram, RichProgram])
def test_random_program_matches_the_oracle(program, seed, cluster, tmp_path):
    files = {SCRIPT: program(seed).source(length=200)}
    # A window this small makes submission block, and versions die while the script runs.
    options = ["--window", "16kB"] if seed % 3 == 0 else []
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, options=options)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)
