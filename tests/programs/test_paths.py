"""Random programs of operations on paths match the oracle. `test_programs` has the seeds."""

import pytest

from tests.programs.paths import FILES, path_program
from tests.programs.test_programs import SEEDS
from tests.support.scripts import ORACLE, SCRIPT, assert_same, run_with_oracle, write_files


@pytest.mark.parametrize("seed", SEEDS)
def test_program_matches_the_oracle(seed, cluster, tmp_path):
    files = {SCRIPT: path_program(seed), **FILES}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS)
def test_files_are_as_they_were_at_the_error(seed, cluster, tmp_path):
    files = {SCRIPT: path_program(seed, length=30, fails=True), **FILES}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert expected.status == 1, f"Broken program: {expected}"
    assert_same(expected, actual)
    assert expected.stderr.splitlines()[-1] in actual.stderr


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("edit", ["", "print('edited')\n"], ids=["same", "edited"])
def test_killed_program_resumes(seed, edit, cluster, tmp_path):
    source = path_program(seed, pending=True)
    source += "Path(tessel.untracked('../ended')).touch()\n"
    source += "while os.path.exists(tessel.untracked('../hold')): time.sleep(0.05)\n"
    folder, slow = tmp_path / "work", {"PAUSE": "0.02"}
    write_files(folder, {SCRIPT: source, **FILES})
    write_files(tmp_path / "expected", {SCRIPT: source + edit, **FILES})
    expected = ORACLE.run(tmp_path / "expected")
    (tmp_path / "ended").unlink()
    (hold := tmp_path / "hold").touch()
    with cluster.runner.start(folder, env=slow) as running:
        running.wait_for((tmp_path / "ended").exists, "the last line")
        running.kill()
    hold.unlink()
    write_files(folder, {SCRIPT: source + edit})
    assert_same(expected, cluster.runner.run(folder, env=slow))
