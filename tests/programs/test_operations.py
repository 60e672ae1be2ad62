"""Random programs full of uses of pending values match the oracle. See `test_programs`."""

import pytest

from tests.programs.operations import operating_program
from tests.programs.test_programs import SEEDS
from tests.support.scripts import ORACLE, SCRIPT, assert_same, run_with_oracle, write_files


@pytest.mark.parametrize("seed", SEEDS)
def test_program_matches_the_oracle(seed, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: operating_program(seed)})
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)


@pytest.mark.parametrize("seed", SEEDS)
def test_output_ends_at_the_error(seed, cluster, tmp_path):
    files = {SCRIPT: operating_program(seed, fails=True)}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert (actual.status, actual.stdout) == (1, expected.stdout), actual.stderr
    assert expected.stderr.splitlines()[-1] in actual.stderr


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_killed_program_resumes(seed, cluster, tmp_path):
    source = operating_program(seed, length=120).replace("print(", "print('#', ", 1)
    folder, slow = tmp_path / "work", {"PAUSE": "0.02"}
    for each in folder, tmp_path / "expected":
        write_files(each, {SCRIPT: source + "while os.path.exists('../hold'): time.sleep(0.05)\n"})
    expected = ORACLE.run(tmp_path / "expected")
    (hold := tmp_path / "hold").touch()
    with cluster.runner.start(folder, env=slow | {"PYTHONUNBUFFERED": "1"}) as running:
        running.wait_for(lambda: "#" in running.stdout, "the first line")
        running.kill()
    hold.unlink()
    assert_same(expected, cluster.runner.run(folder, env=slow | {"PYTHONUNBUFFERED": "1"}))
