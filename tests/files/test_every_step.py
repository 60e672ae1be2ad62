"""The script's machine is lost between any two steps of changing files, perhaps twice.

The suite tries a sample of the steps. Set EVERY_STEP=1 for all.
"""

import os
import shutil
import signal
from random import Random

import pytest

from tests.support.folders import shared_folder
from tests.support.scripts import PYTHON, read_files, write_files

SCRIPT = """
    import os, signal, sys, threading, time
    from pathlib import Path
    import psutil

    CHANGES = "write", "fdatasync", "rename", "link", "unlink", "mkdir"

    def count_steps(frame, event, function, left=[int(sys.stdin.read())]):
        if event == "c_return" and function.__name__ in CHANGES and function.__module__ == "posix":
            left[0] -= 1
            if not left[0]:
                for child in psutil.Process().children():
                    child.kill()
                os.kill(os.getpid(), signal.SIGKILL)

    sys.setprofile(count_steps)  # First, because importing Tessel recovers the last run.
    threading.setprofile(count_steps)  # Files are shown on a thread.
    from tessel import *

    def draw():
        return os.urandom(4).hex()

    @task
    def extend(path: ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")
        return draw()

    @task
    def write(path: WriteFile):
        os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
        Path(path).write_text("written")
        return draw()

    @task
    def fill(folder: WriteDir):
        os.makedirs(folder, exist_ok=True)
        Path(folder, "filled").write_text("filled")
        return draw()

    @task
    def grow(folder: ReadWriteDir):
        Path(folder, str(len(os.listdir(folder)))).write_text("grown")
        return draw()

    def step(call, path):
        print(sync(call(path)), flush=True)
        sync(path)

    for call, path in [
        (extend, "large"), (write, "old"), (fill, "new/made"), (write, "new/made/inner"),
        (extend, "large"), (grow, "data"), (extend, "data/0"), (write, "new/other"),
    ]:
        step(call, path)
    if not os.path.exists("cache"):
        step(write, "cache")
    fresh = [path for path in ("one", "two", "three") if not os.path.exists(path)]
    sync([write(path) for path in fresh])
    while not os.access.__wrapped__("three", os.F_OK):  # With no sync, and in one batch.
        time.sleep(0.01)
    count_steps.__defaults__[0][0] = -1
    sys.setprofile(None)  # Once the job has ended, the same command starts another.
"""
BEFORE = {"script.py": SCRIPT, "large": "0" * 300_000, "old": "old", "data/0": "0"}
AFTER = {
    "large": b"0" * 300_000 + b"++",
    **dict.fromkeys(["old", "cache", "new/other", "new/made/inner"], b"written"),
    **dict.fromkeys(["one", "two", "three"], b"written"),
    **dict.fromkeys(["data", "new", "new/made"]),
    **{"new/made/filled": b"filled", "data/0": b"0+", "data/1": b"grown"},
}


def draw_losses(seed):
    """Return two runs' last steps, their homes, and whether each home is lost with its machine."""
    random = Random(seed)
    return [
        (random.randint(1, last), random.choice("ab"), random.random() < 0.4) for last in (115, 50)
    ]


ALL = bool(os.environ.get("EVERY_STEP"))
STORIES = [
    *([(step, "a", lost)] for step in range(1, 140, 1 if ALL else 27) for lost in (False, True)),
    *map(draw_losses, range(300 if ALL else 2)),
    [(46, "b", True), (12, "b", False)],
    [(103, "b", False), (14, "b", False)],
]


@pytest.mark.parametrize("losses", STORIES, ids=str)
def test_a_resume_gives_the_same_values_and_files(losses, cluster, tmp_path):
    seen = []
    with shared_folder() as work:
        write_files(work, BEFORE)
        for step, home, is_lost in [*losses, (0, "a", False)]:
            env = {"TESSEL_HOME": str(tmp_path / home), "TESSEL_CLUSTER": str(cluster.folder)}
            outcome = PYTHON.run(work, env=env, stdin=str(step))
            seen.append(outcome.stdout)
            if outcome.status != -signal.SIGKILL:
                break
            if is_lost:
                shutil.rmtree(tmp_path / home, ignore_errors=True)
        files = {name: data for name, (_, data) in read_files(work).items() if name != "script.py"}
    assert (outcome.status, len(outcome.stdout.split())) == (0, 9), str(outcome)
    assert files == AFTER
    assert all(map(outcome.stdout.startswith, seen)), str(outcome)
