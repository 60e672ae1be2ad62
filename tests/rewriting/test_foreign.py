"""Tests that nobody here wrote end the same way when their code is rewritten."""

import json
import subprocess
import sys
from importlib.machinery import PathFinder
from pathlib import Path

import pytest

from tests.support.scripts import ONE_THREAD

LANGUAGE = """augassign binop class compare contextlib coroutines copy dataclasses decorators dict
    enum exception_group fstring functools generators grammar heapq index iter itertools list
    named_expressions operator patma property raise re richcmp scope sort super traceback
    typing warnings with yield_from"""
#: The packages to rewrite, the runner, and the tests. Where a library's tests alone are rewritten,
#: their calls of the library go through the gate.
SUITES = {
    "language": ("test", "unittest", *(f"test.test_{name}" for name in LANGUAGE.split())),
    "numpy": ("numpy", "pytest", "numpy.ma.tests.test_extras", "numpy.polynomial"),
    "numpy-callers": ("numpy._core.tests", "pytest", "numpy._core.tests.test_regression"),
    "scipy": ("scipy", "pytest", "scipy.integrate.tests.test_quadpack"),
    "pandas-callers": ("pandas.tests", "pytest", "pandas.tests.frame.test_query_eval"),
}


def run(folder, packages, *words):
    command = [sys.executable, Path(__file__).with_name("foreign.py"), "ended", packages, *words]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, input="", check=True)
    return json.loads((folder / "ended").read_text()), done.stdout


@pytest.mark.parametrize("suite", SUITES)
def test_rewriting_changes_no_outcome(suite, tmp_path, monkeypatch):
    packages, *words = SUITES[suite]
    if packages == "test":
        spec = PathFinder.find_spec("test")
        if not spec or not PathFinder.find_spec("test_grammar", spec.submodule_search_locations):
            pytest.skip("this Python came without its own tests")
    for name, value in ONE_THREAD.items():
        monkeypatch.setenv(name, value)
    plain, _ = run(tmp_path, "", *words)
    gated, printed = run(tmp_path, packages, *words)
    assert list(plain["outcomes"].values()).count("passed") > 30
    assert gated["rewritten"]
    assert gated["outcomes"] == plain["outcomes"], printed[-5000:]
