"""Random programs whose tasks call tasks match the oracle. See `test_programs` for other seeds."""

import pytest

from tests.programs.nested import NestedProgram, RichNestedProgram
from tests.programs.test_programs import DIE_ONCE, SEEDS, run_until_it_lives
from tests.support.clusters import running_cluster
from tests.support.scripts import NO_SCOUTS, SCRIPT, assert_same, run_with_oracle


@pytest.fixture(scope="module")
def wide_cluster(tmp_path_factory, private_environment):
    """Inner calls take only idle slots."""
    with running_cluster(tmp_path_factory.mktemp("wide-cluster"), nodes=2, slots=6) as running:
        yield running


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.usefixtures("one_go")
def test_inner_calls_match_the_oracle(seed, wide_cluster, tmp_path):
    files, env = {SCRIPT: NestedProgram(seed).source()}, NO_SCOUTS if seed % 2 else {}
    expected, actual = run_with_oracle(wide_cluster.runner, tmp_path, files, env=env)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS[::3])
@pytest.mark.usefixtures("one_go")
def test_tasks_of_every_mode_may_call_tasks(seed, wide_cluster, tmp_path):
    files = {SCRIPT: RichNestedProgram(seed).source(length=25)}
    expected, actual = run_with_oracle(wide_cluster.runner, tmp_path, files)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_a_program_that_dies_among_inner_calls_resumes(seed, wide_cluster, tmp_path):
    source = NestedProgram(seed).source(between=lambda at: f"die_once('../fuses/{at}')")
    run_until_it_lives({SCRIPT: f"import os\n{DIE_ONCE}{source}"}, wide_cluster, tmp_path)
