"""Run a script in a folder, in any of the ways that a user can, and record what it did.

write_files(folder, {"script.py": source})
outcome = cluster.runner.run(folder, options=["--window", "1MB"])
with EMBEDDED.start(folder) as running:
    running.wait_for(marker.exists, "the first task")
    running.kill()
"""

import errno
import json
import os
import stat
import sys
import tempfile
import textwrap
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.commands import TESSEL, TIMEOUT_SECONDS, Command

SCRIPT = "script.py"

# A task gets one math-library thread by default, and float results depend on the number.
ONE_THREAD = {f"{name}_NUM_THREADS": "1" for name in ("OMP", "OPENBLAS", "MKL", "NUMBA")}
#: Only for a test that is about a serial loop, or about counts that speculation rightly changes.
NO_SCOUTS = {"TESSEL_AHEAD": "0"}


@dataclass(frozen=True)
class Outcome:
    status: int
    stdout: str
    stderr: str
    files: dict = field(repr=False)
    report: dict | None  # The JSON of `--report`, if the run wrote any.

    def __str__(self):
        return f"exit status {self.status}\n--- stdout\n{self.stdout}\n--- stderr\n{self.stderr}"


@dataclass(frozen=True)
class Runner:
    """One way to run a script."""

    words: tuple
    env: dict = field(default_factory=dict)
    reports: bool = False

    def start(self, folder, script=SCRIPT, *, args=(), options=(), env=None, stdin=""):
        """Start `script` in `folder`. `options` go before its name, and `args` after."""
        return RunningScript(self, Path(folder), [*options, script, *args], env or {}, stdin)

    def run(self, folder, script=SCRIPT, *, timeout=TIMEOUT_SECONDS, **how):
        with self.start(folder, script, **how) as running:
            return running.finish(timeout)


ORACLE = Runner(
    (sys.executable,), {"PYTHONPATH": str(Path(__file__).parents[1] / "oracle"), **ONE_THREAD}
)
SEQUENTIAL = Runner((TESSEL, "run", "--sequential"))
CHECK = Runner((TESSEL, "run", "--check"))
PYTHON = Runner((sys.executable,))  # Plain `python script.py`, on an embedded cluster.
EMBEDDED = Runner((TESSEL, "run"), reports=True)


class RunningScript(Command):
    def __init__(self, runner, folder, words, env, stdin):
        self._folder = folder
        reports = tempfile.TemporaryDirectory()
        self._report = Path(reports.name, "report.json")
        reporting = ["--report", self._report] if runner.reports else []
        words = [*runner.words, *reporting, *words]
        super().__init__(words, folder=folder, env=runner.env | env, stdin=stdin)
        self._files.enter_context(reports)

    def finish(self, timeout=TIMEOUT_SECONDS):
        """Wait for the script's end, and return its `Outcome`."""
        status = self.wait(timeout)
        report = json.loads(self._report.read_text()) if self._report.exists() else None
        return Outcome(status, self.stdout, self.stderr, read_files(self._folder), report)


def write_files(folder, files):
    """Create `files`, a dict from relative path to bytes or to text, which is dedented."""
    for name, content in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, str):
            content = textwrap.dedent(content).lstrip("\n").encode()
        path.write_bytes(content)


def read_files(folder):
    """Describe all that is under `folder`: a dict from relative path to (mode, content)."""
    for tries_left in reversed(range(100)):
        paths = sorted(path for path in Path(folder).rglob("*") if "__pycache__" not in path.parts)
        try:
            return {str(path.relative_to(folder)): _describe(path) for path in paths}
        except OSError as error:
            # A killed run's watcher is removing its drafts, or putting a file in place of a link.
            if error.errno not in (errno.ENOENT, errno.EINVAL) or not tries_left:
                raise


def _describe(path):
    mode = path.lstat().st_mode
    content = path.read_bytes() if stat.S_ISREG(mode) else None
    return stat.filemode(mode), os.readlink(path) if stat.S_ISLNK(mode) else content


def run_with_oracle(runner, tmp_path, files, *, options=(), **how):
    """Run the script in `files` under the oracle, then under `runner`. Return both outcomes.

    Both runs happen at one path, so that a script may print absolute paths.
    """
    folder = Path(tmp_path, "work")
    write_files(folder, files)
    expected = ORACLE.run(folder, **how)
    folder.rename(folder.with_name("expected"))
    write_files(folder, files)
    return expected, runner.run(folder, options=options, **how)


def assert_same(expected, actual):
    """Check that two runs agree in exit status, standard output and files."""
    assert actual.status == expected.status, str(actual)
    assert actual.stdout == expected.stdout, actual.stderr
    assert actual.files == expected.files, actual.stderr
