"""A folder is moved or copied as soon as its run has stopped, before the watcher has sealed it."""

import os
import signal
import subprocess

import pytest

from tessel.system.renames import identity_of
from tests.support.scripts import EMBEDDED, SCRIPT, write_files
from tests.support.stores import watcher_of

SOURCE = """
    import os, sys, time, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    step("state")
    tessel.barrier()
    if gate := sys.stdin.read():
        print("waiting", file=sys.stderr)
        while not os.path.exists(tessel.untracked(gate)):
            time.sleep(0.01)
        sys.exit(1)
"""


def stop_and(command, top, has_noticed):
    write_files(top / "study", {SCRIPT: SOURCE, "state": "0"})
    with EMBEDDED.start(top / "study", stdin=str(top / "gate")) as running:
        running.wait_for(lambda: "waiting" in running.stderr, "the update")
        run, watcher = watcher_of(running)
        os.kill(watcher, signal.SIGSTOP)
        try:
            (top / "gate").touch()
            assert running.wait() == 1
            if has_noticed:  # A link keeps its time when the watcher touches it.
                os.symlink("clock", f"{run}/ended")
            subprocess.run(command, shell=True, cwd=top, check=True)
        finally:
            os.kill(watcher, signal.SIGCONT)


@pytest.mark.parametrize(
    ("command", "copy", "source", "has_noticed"),
    [
        ("mv study old && cp -r old study", "study", ".", True),
        ("cp -r study copy", "copy", "../study", False),
    ],
)
def test_a_copy_is_known_and_resumes_unasked(command, copy, source, has_noticed, tmp_path):
    if not identity_of(str(tmp_path)):
        pytest.skip("this file system keeps no times of birth")
    stop_and(command, tmp_path, has_noticed)
    refusal = EMBEDDED.run(tmp_path / copy)
    assert refusal.status and "--moved-from" in refusal.stderr, str(refusal)
    outcome = EMBEDDED.run(tmp_path / copy, options=["--moved-from", source])
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0+"), str(outcome)
