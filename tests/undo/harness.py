"""A folder in which a script is run, stopped and resumed by `driver.py`."""

import fcntl
import os
import stat
import subprocess
import sys
import textwrap
from pathlib import Path

from tessel.undo import survivors

DRIVER = str(Path(__file__).with_name("driver.py"))
KILLED, REFUSED = -9, 3
MARKER = ".tessel-undo-marker-"
#: As if it had died with its machine, before its first beat.
NO_WATCHER = "from tessel.undo import watcher; watcher.start = lambda run: None"


class Project:
    def __init__(self, top):
        """The stores go into `top`, which is to be the highest private folder."""
        self.top, self.work, self.control = top, top / "work", top / "control"
        self.work.mkdir(parents=True)
        self.control.mkdir()
        self.flags = []

    def __truediv__(self, name):
        return self.work / name

    def write(self, script=None, **contents):
        if script is not None:
            (self / "s.py").write_text(textwrap.dedent(script))
        for name, text in contents.items():
            (self / name).write_text(text)

    def read(self, name):
        return (self / name).read_text()

    def start(self, *flags):
        variables = {"CONTROL": str(self.control), "TESSEL_HOME": str(self.top / "home")}
        return subprocess.Popen(
            [sys.executable, DRIVER, *self.flags, *map(str, flags)],
            cwd=self.work,
            env=os.environ | variables,
            text=True,
            **dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE),
        )

    def attempt(self, *flags):
        with self.start(*flags) as process:
            out, err = process.communicate()
        self.await_watchers()
        return subprocess.CompletedProcess(flags, process.returncode, out, err)

    def run(self, *flags, status=0):
        done = self.attempt(*flags)
        assert done.returncode == status, done.stderr
        return done

    def stop(self, *flags):
        return self.run("--stop", *flags, status=KILLED)

    def refusal(self, *flags):
        """Return the text of one, after checking that it has changed nothing."""
        before = snapshot(self.work)
        text = self.run(*flags, status=REFUSED).stderr
        assert snapshot(self.work) == before
        return text

    def runs(self):
        return sorted(self.top.glob(".tessel-undo-*/*/run-*"))

    def await_watchers(self):
        for run in self.runs():
            alive = str(run / "alive")
            if (run / "ended").exists() or not (
                survivors.is_held(alive) and survivors.holders(alive)
            ):
                _wait_for_lock(run / "watch")

    def lose_seal(self):
        """As if the watcher had died with the run."""
        for name in "seal", "ended":
            (self.runs()[-1] / name).unlink()

    def files(self, *, times=False):
        """Return the script's. `refusal` and `is_tidy` mind a stopped job's marker too."""
        found = snapshot(self.work, times=times)
        return {name: found[name] for name in found if not name.startswith(MARKER)}

    def saved(self):
        """Return each saved file's name and content."""
        found = [
            *self.top.glob("home/rolled-back/**/*"),
            *self.top.glob(".tessel-rolled-back/**/*"),
        ]
        return sorted((path.name, path.read_text()) for path in found if path.is_file())

    def is_tidy(self):
        return not list(self.top.glob(".tessel-undo-*/*")) and not [
            name for name in (*_attributes(self.work), *os.listdir(self.work)) if "tessel" in name
        ]


def snapshot(folder, *, times=False):
    """Return all that an undo is to put back."""
    found = {}
    for path in sorted(Path(folder).rglob("*")):
        status = path.lstat()
        if stat.S_ISREG(status.st_mode):
            content = path.read_bytes(), status.st_nlink, status.st_mtime_ns * times
        else:
            content = os.readlink(path) if path.is_symlink() else None
        owner = status.st_uid, status.st_gid
        found[str(path.relative_to(folder))] = status.st_mode, owner, _attributes(path), content
    return found


def _attributes(path):
    try:
        names = os.listxattr(path, follow_symlinks=False)
    except OSError:
        return {}
    return {name: os.getxattr(path, name, follow_symlinks=False) for name in names}


def _wait_for_lock(path):
    try:
        with open(path) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
    except FileNotFoundError:
        pass
