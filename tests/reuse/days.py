"""Runs with `--reuse`, each compared with a line-by-line run in a twin folder."""

import json
from collections import Counter

from tests.resume.jobs import CONTROL
from tests.support.commands import tessel
from tests.support.scripts import ORACLE, assert_same, write_files


class Day:
    def __init__(self, root, runner, files):
        self.runner, self.files = runner, {}
        self.folder, self.twin = self.folders = root / "real/work", root / "twin/work"
        self.control = root / "real/control"
        for folder in self.folders:
            folder.with_name("control").mkdir(parents=True)
        self.write(files | {"control.py": CONTROL})

    def write(self, files):
        self.files |= files
        for folder in self.folders:
            write_files(folder, files)

    def edit(self, name, old, new):
        assert old in self.files[name]
        self.write({name: self.files[name].replace(old, new)})

    def run(self, *args, options=("--reuse",), env=None):
        """Return a count of the tasks that ran. `called` has the twin's, and `said` stderr."""
        notes = [folder.with_name("control") / "ran" for folder in self.folders]
        for note in notes:
            note.write_text("")
        outcome = self.runner.run(self.folder, args=args, options=["--quiet", *options], env=env)
        assert_same(ORACLE.run(self.twin, args=args, env={"PYTHONDONTWRITEBYTECODE": "1"}), outcome)
        assert outcome.status == 0, str(outcome)
        ran, self.called = (Counter(note.read_text().split()) for note in notes)
        self.said = outcome.stderr.splitlines()
        return ran

    def command(self, *words, env=None):
        return tessel(*words, *self.runner.words[2:], env=env)

    def jobs(self, env=None):
        found = json.loads(self.command("jobs", "--json", env=env))
        return [job for job in found if job["folder"] == str(self.folder)]
