"""A loss of power, or of all room, on the disk of the script's folder."""

import subprocess

import pytest

from tests.files.test_stopped_runs import finish, start_paused
from tests.support.scripts import PYTHON, write_files
from tests.support.stores import await_seals, kill_with_watcher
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


@pytest.mark.parametrize("flush", ["", 'os.fsync(os.open(".", 0))'])
@pytest.mark.parametrize(("first", "text"), [("", "02"), ('append("state", "1")', "012")])
def test_a_file_that_awaits_its_update_survives_a_cut(first, text, flush, disk, cluster):  # noqa: F811
    """With a flush, its placeholder reaches the disk."""
    lines = ['os.system("sync -f .")', first, 'barrier(); stall(); append("state", "2")', flush]
    work = disk.top / "work"
    with start_paused(cluster, work, "\n".join([*lines, "pause()"])) as running, disk.power_cut():
        kill_with_watcher(running)
    assert finish(cluster, work).files["state"][1] == text.encode()


def test_it_comes_back_after_a_kill_on_a_full_disk(disk, cluster):  # noqa: F811
    work = disk.top / "work"
    with start_paused(cluster, work, 'stall(); append("state", "1"); pause()') as running:
        assert not (work / "state").exists()
        disk.fill()
        running.kill()
        running.wait()
    await_seals(work)
    assert (work / "state").read_text() == "0"
    (disk.top / "filler").unlink()
    assert finish(cluster, work).files["state"][1] == b"01"
