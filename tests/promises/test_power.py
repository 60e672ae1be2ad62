"""A loss of power on the disk of the script's folder."""

import subprocess

import pytest

from tests.support.scripts import PYTHON, write_files
from tests.support.stores import kill_with_watcher
from tests.undo.test_disks import disk  # noqa: F401 (a fixture)

SCRIPT = """
    import os, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def save(folder: tessel.WriteDir):
        os.makedirs(folder, exist_ok=True)
        Path(folder, "drawn").write_text(os.urandom(8).hex())

    @tessel.task
    def load(folder: tessel.ReadDir):
        return Path(folder, "drawn").read_text()

    save(sys.argv[1])
    print(tessel.sync(load(sys.argv[1])), flush=True)
    orders = sys.stdin.read()
    if "publish" in orders:
        tessel.sync(sys.argv[1])
    if "cut" in orders:
        print("ready for the cut", file=sys.stderr)
        time.sleep(600)
"""


@pytest.mark.parametrize("path", ["folder", "new/folder"])
@pytest.mark.parametrize("second_run", ["cut", "publish, cut"])
def test_a_published_folder_is_still_the_jobs_own_after_two_cuts(path, second_run, disk, tmp_path):  # noqa: F811
    work = disk.top / "work"
    write_files(work, {"script.py": SCRIPT})
    subprocess.run(["sync", "-f", work], check=True)
    how = {"args": [path], "env": {"TESSEL_HOME": str(tmp_path / "home"), "TESSEL_SLOTS": "2"}}
    printed = []
    for orders in "publish, cut", second_run:
        with PYTHON.start(work, **how, stdin=orders) as running:
            running.wait_for(lambda: "ready for the cut" in running.stderr, "the cut")
            with disk.power_cut():
                kill_with_watcher(running)
            printed.append(running.stdout)
    last = PYTHON.run(work, **how)
    assert last.status == 0, str(last)
    assert printed == [last.stdout] * 2, last.stderr
    assert (work / path / "drawn").read_text() == last.stdout.strip()
