"""One user's folder and TESSEL_HOME, and the commands that they give there."""

import json

from tests.support.commands import TESSEL, Command, wait_until
from tests.support.scripts import SCRIPT, write_files


class Desk:
    def __init__(self, root, runner):
        self.runner, self.folder, self.home = runner, root / "work", root / "home"
        self.signs = root / "signs"  # For scripts to untrack.
        self.env = {"TESSEL_HOME": str(self.home), "TESSEL_SLOTS": "4", "SIGNS": str(self.signs)}
        self.folder.mkdir()
        self.signs.mkdir()

    def write(self, script, files=None):
        write_files(self.folder, {SCRIPT: script, **(files or {})})

    def edit(self, old, new, name=SCRIPT):
        text = (self.folder / name).read_text()
        assert old in text
        (self.folder / name).write_text(text.replace(old, new))

    def start(self, *options, args=()):
        options = ["--quiet", *options]
        return self.runner.start(self.folder, options=options, args=args, env=self.env)

    def run(self, *options, args=(), status=0):
        with self.start(*options, args=args) as running:
            outcome = running.finish()
        assert outcome.status == status and "fault in Tessel" not in outcome.stderr, str(outcome)
        return outcome

    def ask(self, *words, status=0):
        """Return what a command prints. `said` has its standard error."""
        words = [TESSEL, *words, *self.runner.words[2:]]
        with Command(words, folder=self.folder, env=self.env) as command:
            assert command.wait() == status and "Traceback" not in command.stderr, str(command)
            self.said = command.stderr
            return command.stdout

    def json(self, *words):
        return json.loads(self.ask(*words, "--json"))

    def jobs_at_rest(self):
        """Return this folder's jobs, once the heads have heard that their runs have ended."""
        jobs = []

        def are_at_rest():
            jobs[:] = (job for job in self.json("jobs") if job["folder"] == str(self.folder))
            return all(job["state"] != "running" for job in jobs)

        wait_until(are_at_rest, "the runs to end")
        return jobs

    def refusal(self, *words):
        self.ask(*words, status=1)
        return self.said
