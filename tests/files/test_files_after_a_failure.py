"""A failed run leaves the files from before the failure, however long they take to make again."""

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import os, time
from pathlib import Path
from tessel import ReadWriteFile, sync, task, untracked

untracked("../failed"), untracked("../hold"), untracked("../ahead"), untracked("../called")

@task
def run_year(restart: ReadWriteFile, year):
    while not os.path.exists("../called"):  # Or an early year could reach the disk.
        time.sleep(0.01)
    while os.path.exists("../failed") and os.path.exists("../hold"):
        time.sleep(0.01)
    Path(restart).write_text(f"year {year}" * 200_000)  # A small one would stay beside its ticket.

@task(timeout=600)  # It gets a unit of its own, so the years that it waits for are not behind it.
def check(fails):
    if not fails:
        return
    while not os.path.exists("../ahead"):
        time.sleep(0.01)
    Path("../failed").touch()
    raise FloatingPointError("the model blew up")

def checks(*fails):
    return [check(each) for each in fails]

sync(checks(*[False] * 300))  # The failure of a line with so many calls keeps no versions.
for year in range(4):
    last = run_year("restart", year)
    if year == 1:
        checks(True)
Path("../called").touch()
sync(last)
sync(checks(False))  # The script has gone on, so the versions that it has replaced are freed.
Path("../ahead").touch()
"""


@pytest.mark.parametrize("is_skipped", [False, True])
def test_the_last_version_before_a_failure_is_waited_for(cluster, tmp_path, is_skipped):
    (hold := tmp_path / "hold").touch()
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE, "restart": "last month's"})
    with cluster.runner.start(work) as running:
        running.wait_for(lambda: "Ctrl-C skips" in running.stderr, "the notice")
        running.interrupt() if is_skipped else hold.unlink()
        outcome = running.finish()
    hold.unlink(missing_ok=True)
    assert outcome.status != 0 and "the model blew up" in outcome.stderr, str(outcome)
    assert outcome.files["restart"][1] == (b"last month's" if is_skipped else b"year 1" * 200_000)
