"""Random programs match the oracle.

    TESSEL_TEST_SEEDS=100:600 pytest tests/programs -n 8

runs other seeds. A failing program is left as `work/script.py` in the test's temporary folder.
"""

import os
import signal

import pytest

from tests.programs.rich import RichProgram
from tests.programs.sharing import sharing_program
from tests.programs.simple import SimpleProgram
from tests.programs.undone import undone_program
from tests.programs.views import views_program
from tests.support.cases import lines_named
from tests.support.scripts import ORACLE, SCRIPT, assert_same, run_with_oracle, write_files

SEEDS = range(*map(int, os.environ.get("TESSEL_TEST_SEEDS", "0:6").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("program", [SimpleProgram, RichProgram])
@pytest.mark.usefixtures("one_go")
def test_random_program_matches_the_oracle(program, seed, cluster, tmp_path):
    files = {SCRIPT: program(seed).source(length=200)}
    # A window this small makes submission block, and versions die while the script runs.
    options = ["--window", "16kB"] if seed % 3 == 0 else []
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, options=options)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("program", [sharing_program, undone_program, views_program])
def test_shared_objects_give_the_right_answer_or_an_error(program, seed, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: program(seed)})
    assert expected.status == 0, f"Broken program: {expected}"
    if actual.status != 0 and "TaskMisuse" in actual.stderr:
        assert SCRIPT in dict(lines_named(actual.stderr)), str(actual)
        assert expected.stdout.startswith(actual.stdout), str(actual)
    else:
        assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS[::2])
@pytest.mark.parametrize("program", [sharing_program, undone_program])
@pytest.mark.usefixtures("one_go")
def test_shared_objects_that_never_change_are_not_refused(program, seed, cluster, tmp_path):
    source = program(*range(10 * seed, 10 * seed + 20), harmless=True)
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source}))


class DyingProgram(RichProgram):
    """Kills itself at a few places, once at each."""

    def statements(self):
        return super().statements() | {self.death: 2}

    def death(self):
        return f"die_once('../fuses/{self.tag()}')"


DIE_ONCE = """
import tessel
tessel.untracked("../fuses")
def die_once(fuse):
    if os.path.isdir("../fuses") and not os.path.exists(fuse):
        os.mkdir(fuse)
        os.kill(os.getpid(), 9)
"""


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_random_program_resumes_to_the_same_answer(seed, cluster, tmp_path):
    files = {SCRIPT: DIE_ONCE + DyingProgram(seed).source(length=200)}
    run_until_it_lives(files, cluster, tmp_path)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_program_that_shares_resumes_and_repeats_no_task(seed, cluster, tmp_path):
    source = sharing_program(*range(10 * seed, 10 * seed + 20), harmless=True)
    # The last line leaves every task done.
    source = f"import os\n{DIE_ONCE}{source}barrier()\ndie_once('../fuses/end')\n"
    assert "runs again" not in run_until_it_lives({SCRIPT: source}, cluster, tmp_path).stderr


def run_until_it_lives(files, cluster, tmp_path):
    for name in "expected", "work":
        write_files(tmp_path / name, files)
    expected = ORACLE.run(tmp_path / "expected")
    (tmp_path / "fuses").mkdir()
    for _ in range(files[SCRIPT].count("die_once")):
        actual = cluster.runner.run(tmp_path / "work")
        if actual.status != -signal.SIGKILL:
            break
    assert_same(expected, actual)
    return actual
