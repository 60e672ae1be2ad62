"""A Python or NumPy that Tessel has not been tested on is refused, or passes a self-test first."""

import pytest

from tests.support.environments import install_numpy_as
from tests.support.scripts import EMBEDDED, PYTHON, SEQUENTIAL, write_files

SCRIPT = """
    import tessel

    @tessel.task
    def one():
        return 1

    print(tessel.sync(one()))
"""


@pytest.fixture
def env(tmp_path):
    write_files(tmp_path, {"work/script.py": SCRIPT})
    return {"PYTHONPATH": str(tmp_path / "site-packages"), "TESSEL_HOME": str(tmp_path / "home")}


@pytest.mark.parametrize("runner", [EMBEDDED, PYTHON], ids=["tessel run", "python"])
def test_a_later_python_is_refused_by_name(runner, env, tmp_path):
    pretence = "import sys; sys.hexversion = 0x030F01F0"
    write_files(tmp_path, {"site-packages/sitecustomize.py": pretence})
    refused = runner.run(tmp_path / "work", env=env)
    assert (refused.status, refused.stdout) == (1, ""), str(refused)
    assert "not been tested on Python 3.15" in refused.stderr
    assert SEQUENTIAL.run(tmp_path / "work", env=env).stdout == "1\n"


def test_a_later_numpy_is_tested_once(env, tmp_path):
    install_numpy_as(tmp_path / "site-packages", "2.99.0")
    runs = [PYTHON.run(tmp_path / "work", env=env) for _ in range(2)]
    assert [run.stdout for run in runs] == ["1\n"] * 2, runs
    assert ["self-test on NumPy 2.99.0" in run.stderr for run in runs] == [True, False]


def test_a_numpy_that_would_give_wrong_results_is_refused_by_name(env, tmp_path):
    install_numpy_as(tmp_path / "site-packages", "2.99.0", "\ndef seterr(**settings): pass\n")
    for _ in range(2):
        refused = PYTHON.run(tmp_path / "work", env=env)
        assert (refused.status, refused.stdout) == (1, ""), str(refused)
        assert "fails its self-test on NumPy 2.99.0 (settings)" in refused.stderr
