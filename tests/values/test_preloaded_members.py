"""A template loads what `from library import name` does, only if no line of the user's is first."""

import pytest

from tessel.values import setup

STATS = "from scipy import stats"


@pytest.mark.parametrize(
    ("text", "members"),
    [
        (f'"""A study."""\nimport os, numpy as np\n{STATS}\nprint(1)', ["scipy:stats"]),
        (f"def configure(): pass\nconfigure()\n{STATS}", []),
        (f"import settings_of_mine\n{STATS}", []),
        (f"from settings_of_mine import name\n{STATS}", []),
        (f"from scipy import linalg\nx = f()\n{STATS}", ["scipy:linalg"]),
    ],
)
def test_only_the_opening_imports_count(text, members, tmp_path, monkeypatch):
    (script := tmp_path / "script.py").write_text(text)
    (tmp_path / "settings_of_mine.py").write_text("name = 1")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(setup, "_script", lambda: script)
    assert list(setup._members()) == members
