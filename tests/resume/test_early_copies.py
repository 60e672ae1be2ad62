"""A plain copy of a job's folder is known from the moment of its first update."""

import pytest

from tests.support.scripts import EMBEDDED, SCRIPT, write_files

SOURCE = """
import os, shutil, tessel
from pathlib import Path
from tessel.intercept.observer import paused

@tessel.task
def write(path: tessel.WriteFile):
    Path(path).write_text("2")

if Path.cwd().name == "job":
    {change}
    with paused():
        os.system("cp -r . ../../there/copy")
"""
CHANGES = {
    "a write": "Path('state').write_text('2')",
    "an append": "print(2, file=open('state', 'a'))",
    "a rename": "os.rename('state', 'old')",
    "a removal": "os.remove('state')",
    "a task's output": "write('state'), tessel.barrier()",
    "no update": "Path('new').write_text('2')",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_copy_starts_no_job_on_updated_files(change, tmp_path):
    files = {SCRIPT: SOURCE.format(change=CHANGES[change]), "state": "1"}
    write_files(job := tmp_path / "here/job", files)
    (tmp_path / "there").mkdir()
    first = EMBEDDED.run(job)
    assert first.status == 0 and not any(name[0] == "." for name in first.files), str(first)
    outcome, is_updated = EMBEDDED.run(tmp_path / "there/copy"), change != "no update"
    assert (outcome.status, "is a copy of" in outcome.stderr) == (is_updated,) * 2, str(outcome)
