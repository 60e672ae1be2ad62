"""A folder is moved or copied as soon as its run has stopped, before the watcher has sealed it."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from tessel.system.renames import identity_of
from tessel.undo import seals, survivors, watcher
from tessel.undo.jobs import Index
from tests.support.scripts import EMBEDDED, PYTHON, SCRIPT, write_files
from tests.support.stores import kill_with_watcher, watcher_of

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


@pytest.mark.parametrize("runner", [EMBEDDED, PYTHON], ids=["run", "python"])
def test_a_stopped_run_is_sealed_before_its_command_returns(runner, tmp_path):
    write_files(tmp_path / "study", {SCRIPT: SOURCE, "state": "0"})
    with runner.start(tmp_path / "study", stdin=str(tmp_path / "gate")) as running:
        running.wait_for(lambda: "waiting" in running.stderr, "the update")
        run, _ = watcher_of(running)
        (tmp_path / "gate").touch()
        assert running.process.wait() == 1  # With a timeout this would poll, and so come late.
        assert not survivors.is_held(f"{run}/watch") and os.path.exists(f"{run}/seal")


def stop_and(command, top, has_noticed):
    write_files(top / "study", {SCRIPT: SOURCE, "state": "0"})
    with EMBEDDED.start(top / "study", stdin=str(top / "gate")) as running:
        running.wait_for(lambda: "waiting" in running.stderr, "the update")
        run, pid = watcher_of(running)
        os.kill(pid, signal.SIGSTOP)
        try:
            (top / "gate").touch()
            assert running.wait() == 1
            if has_noticed:  # A link keeps its time when the watcher touches it.
                os.symlink("clock", f"{run}/ended")
            subprocess.run(command, shell=True, cwd=top, check=True)
        finally:
            os.kill(pid, signal.SIGCONT)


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


MOVED_MEANWHILE = """
    import os, sys, time, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile, gate):
        while not os.path.exists(gate):
            time.sleep(0.01)
        with open(path, "a") as file:
            file.write("+")

    step("state", ".")
    tessel.barrier()
    print("updated", file=sys.stderr)
    step("state", tessel.untracked(sys.argv[1]))
"""


def test_files_that_the_watcher_put_back_before_the_move_are_no_strangers(tmp_path, monkeypatch):
    study, moved, gate = tmp_path / "study", tmp_path / "moved", tmp_path / "gate"
    write_files(study, {SCRIPT: MOVED_MEANWHILE, "state": "0"})
    with EMBEDDED.start(study, args=[str(gate)]) as running:
        running.wait_for(lambda: "updated" in running.stderr, "the first update")
        running.wait_for((study / "state").is_symlink, "the file to be set aside")
        folder = Path(watcher_of(running)[0])
        kill_with_watcher(running)
    (folder / "ended").touch()

    def make_and_move(*args, make=seals.make):
        seal = make(*args)
        if study.exists():
            study.rename(moved)
        return seal

    monkeypatch.setattr(seals, "make", make_and_move)
    directory = os.open(study, os.O_PATH)
    watcher._seal(Index.load(str(folder.parent)).logged()[0], f"/proc/self/fd/{directory}")
    os.close(directory)
    gate.touch()
    outcome = EMBEDDED.run(moved, args=[str(gate)])
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0++"), str(outcome)
