"""A loss of power on the script's machine, modelled: renames stay, and unsynced log lines go."""

import os

import pytest

from tests.support.scripts import PYTHON, write_files

SCRIPT = """
    import os, posix, signal, sys
    from pathlib import Path
    import psutil

    def fdatasync(descriptor):
        # A variable would count as part of the tasks' code, so the size goes in a file.
        posix.fdatasync(descriptor)
        name = os.path.basename(posix.readlink(f"/proc/self/fd/{descriptor}"))
        note = posix.open(f"{os.environ['DURABLE']}/{name}", os.O_WRONLY | os.O_CREAT)
        posix.ftruncate(note, posix.fstat(descriptor).st_size)
        posix.close(note)

    os.fdatasync = fdatasync  # First, because importing Tessel recovers the last run.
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
        for child in psutil.Process().children():
            if child.name() == "sh":  # It would seal the log.
                child.kill()
        os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize("path", ["folder", "new/folder"])
@pytest.mark.parametrize("second_run", ["cut", "publish, cut"])
def test_a_published_folder_is_still_the_jobs_own_after_two_cuts(path, second_run, tmp_path):
    work, home, durable = (tmp_path / name for name in ("work", "home", "durable"))
    write_files(work, {"script.py": SCRIPT})
    durable.mkdir()
    env = {"TESSEL_HOME": str(home), "DURABLE": str(durable), "TESSEL_SLOTS": "2"}
    outcomes = []
    for orders in "publish, cut", second_run:
        outcomes.append(PYTHON.run(work, args=[path], env=env, stdin=orders))
        [log] = home.glob("originals/*/*.log")
        note = durable / log.name
        os.truncate(log, note.stat().st_size if note.exists() else 0)
    last = PYTHON.run(work, args=[path], env=env)
    assert last.status == 0, str(last)
    assert [outcome.stdout for outcome in outcomes] == [last.stdout] * 2, last.stderr
