"""Random programs whose tasks call tasks match the oracle. See `test_programs` for other seeds."""

import pytest

from tests.programs.nested import NestedProgram, RichNestedProgram
from tests.programs.test_programs import DIE_ONCE, SEEDS, run_until_it_lives
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.usefixtures("one_go")
def test_inner_calls_match_the_oracle(seed, cluster, tmp_path):
    files = {SCRIPT: NestedProgram(seed).source()}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)
    print({k:v for k,v in actual.report.items() if 'nested' in k}, actual.stderr)


@pytest.mark.parametrize("seed", SEEDS[::3])
@pytest.mark.usefixtures("one_go")
def test_tasks_of_every_mode_may_call_tasks(seed, cluster, tmp_path):
    files = {SCRIPT: RichNestedProgram(seed).source(length=25)}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)
    print({k:v for k,v in actual.report.items() if 'nested' in k}, actual.stderr)
