"""The scripts in the README and the guide run, and give the sequential result."""

import re
from pathlib import Path

import pytest

from tests.support.scripts import ORACLE, PYTHON

ROOT = Path(__file__).parents[1]


@pytest.mark.parametrize("page", ["README.md", "docs/api.md"])
def test_the_first_script_on_a_page_prints_what_plain_python_does(page, tmp_path):
    script = re.search(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)[1]
    outcomes = []
    for name, runner in ("oracle", ORACLE), ("tessel", PYTHON):
        (tmp_path / name).mkdir()
        (tmp_path / name / "script.py").write_text(script)
        outcomes.append(runner.run(tmp_path / name))
    expected, actual = outcomes
    assert float(expected.stdout)
    assert (actual.status, actual.stdout) == (0, expected.stdout), actual
