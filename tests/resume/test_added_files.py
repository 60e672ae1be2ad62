"""Between runs, the user puts a file into a folder that the job has made and filled."""

import pytest

from tests.support.scripts import SCRIPT, write_files
from tests.support.stores import await_seals

SOURCE = """
import os, sys, tessel
from pathlib import Path
{making}
Path("data/output").write_text(str(tessel.task(abs)(1)))
assert not sys.stdin.read()
"""
ENSURE = 'os.makedirs("data", exist_ok=True)'


@pytest.mark.parametrize(
    ("making", "asks"),
    [
        (ENSURE, False),
        ('tessel.task(abs)(0); Path("data").mkdir(exist_ok=True)', False),
        ('Path("data").mkdir()', True),
        (f'if not os.path.exists("data"): {ENSURE}', True),
        (f'if "data" not in os.listdir(): {ENSURE}', True),
        (f'{ENSURE}; print(os.listdir("data"))', True),
    ],
)
def test_it_stays_unasked_if_the_job_would_not_have_noticed(making, asks, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE.format(making=making)})
    assert cluster.runner.run(tmp_path, stdin="stop").status == 1
    await_seals(tmp_path)
    (tmp_path / "data/notes").write_text("mine")
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, "has added" in outcome.stderr) == (asks, asks), str(outcome)
    assert [outcome.files[f"data/{name}"][1] for name in ("notes", "output")] == [b"mine", b"1"]
