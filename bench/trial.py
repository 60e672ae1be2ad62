"""One run of one workload's script, and what it printed."""

import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.clusters import TESSEL, BenchmarkFailed

Figures = dict[str, float]

HERE = Path(__file__).resolve().parent
_ORACLE = HERE.parent / "tests" / "oracle"
_POLL_SECONDS = 0.02


class Script:
    """A running workload. Its output goes to files, which no slow reader can hold up."""

    def __init__(self, process: subprocess.Popen[bytes], folder: Path, timeout: float) -> None:
        self.process = process
        self._folder, self._timeout = folder, timeout
        self._deadline = time.monotonic() + timeout

    def running(self) -> bool:
        if time.monotonic() > self._deadline:
            raise self.failure(f"not finished after {self._timeout:g} s")
        return self.process.poll() is None

    def announced(self, event: str) -> Figures | None:
        """Return the figures that came with an event of `stopwatch.Run`, if it has happened."""
        found = re.search(rf"^@ {event} (.*)\n", self._read("stderr"), re.MULTILINE)
        return json.loads(found[1]) if found else None

    def wait_for(self, event: str) -> Figures:
        while self.running() and self.announced(event) is None:
            time.sleep(_POLL_SECONDS)
        figures = self.announced(event)
        if figures is None:
            raise self.failure(f"exit status {self.process.returncode} before it {event}")
        return figures

    def answer(self) -> str:
        """Wait for a clean exit, and return the standard output."""
        while self.running():
            time.sleep(_POLL_SECONDS / 10)
        if self.process.returncode:
            raise self.failure(f"exit status {self.process.returncode}")
        return self._read("stdout")

    def failure(self, reason: str) -> BenchmarkFailed:
        return BenchmarkFailed(f"{reason}\n{self._read('stderr')[-4000:]}".strip())

    def _read(self, name: str) -> str:
        return (self._folder / name).read_text(errors="replace")


@dataclass(frozen=True)
class Trial:
    """All that it takes to run a workload once."""

    script: str
    settings: dict[str, Any]
    folder: Path  #: Empty, and removed afterwards.
    timeout: float
    expected: str = ""
    cluster: Path | None = None
    options: Sequence[str] = ()  #: For `tessel run`.

    def sequential_answer(self) -> str:
        """Run the script with no runtime behind it, and without its sleeps."""
        settings = self.settings | {"seconds": 0, "warm_up": False}
        with self._start([sys.executable], settings, PYTHONPATH=str(_ORACLE)) as script:
            return script.answer()

    @contextmanager
    def start(self, *, hold: bool = False) -> Iterator[Script]:
        """Start the script. With `hold`, it stays alive after its last line, to be killed."""
        command = [sys.executable]
        if self.cluster:
            places = "--cluster", str(self.cluster), "--report", str(self._report)
            command = [*TESSEL, "run", *places, "--job", self.folder.name, *self.options]
        with self._start(command, self.settings, hold=hold) as script:
            yield script

    def check(self, script: Script) -> None:
        if script.answer() != self.expected:
            raise script.failure("WRONG ANSWER: the output differs from the sequential run's")

    def finish(self, script: Script) -> Figures:
        """Check the answer, and return the script's figures and the runtime's own."""
        self.check(script)
        report = self.report()
        return script.wait_for("finished") | {
            "master_peak_mb": report["master_peak_bytes"] / 1e6,
            "stored_peak_mb": report["stored_peak_bytes"] / 1e6,
        }

    def report(self) -> Figures:
        return dict(json.loads(self._report.read_text()))

    @property
    def _report(self) -> Path:
        return self.folder / "report.json"

    @contextmanager
    def _start(
        self, command: list[str], settings: dict[str, Any], *, hold: bool = False, **variables: str
    ) -> Iterator[Script]:
        script = HERE / "workloads" / f"{self.script}.py"
        work = self.folder / "work"
        work.mkdir(exist_ok=True)
        # A task gets one math-library thread, and float results depend on the number.
        variables |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        variables |= {"TESSEL_HOME": str(self.folder / "home"), "TESSEL_CLUSTER": ""}
        if not settings.get("runs_ahead", True):
            variables["TESSEL_AHEAD"] = "0"
        with (
            (self.folder / "stdout").open("wb") as stdout,
            (self.folder / "stderr").open("wb") as stderr,
            subprocess.Popen(
                [*command, str(script), json.dumps(settings)],
                cwd=work,
                env=os.environ | variables,
                stdin=subprocess.PIPE if hold else subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
            ) as process,
        ):
            try:
                yield Script(process, self.folder, self.timeout)
            finally:
                process.kill()
