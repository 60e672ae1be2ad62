"""The rule of `--check` that goes by outcome: a normal run must give what line by line does.

The script is *rehearsed* in both ways: its output is kept from the user, and its changes of files
are undone. If the two differ, both are made again. Only what each way repeats counts, so clocks and
unseeded draws do not.
"""

import hashlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from itertools import zip_longest
from pathlib import Path
from typing import Any, NamedTuple

from tessel import undo
from tessel.check import rehearsal
from tessel.check.findings import Findings
from tessel.client.link import JobStopped, print_notice
from tessel.client.options import RunOptions
from tessel.paths import transaction
from tessel.script.start.naming import wanted_by
from tessel.undo import files, rehearsals

#: Text then comes in the order in which it is printed.
_UNBUFFERED = {"PYTHONUNBUFFERED": "1", "GFORTRAN_UNBUFFERED_PRECONNECTED": "y"}
_MOST_SHOWN = 200
_FIX = "Pass each task all that it needs, and have it return all that it changes"


class _Outcome(NamedTuple):
    status: int
    lines: list[bytes]
    files: dict[str, str]  #: What each changed path holds.
    places: dict[int | str, str]  #: Of the code that printed at a position, or wrote a path.

    def printer_of(self, position: int) -> str:
        starts = (at for at in range(position, -1, -1) if at in self.places)
        return self.places.get(next(starts, 0), "")


class _NotCompared(Exception):
    pass


class Outcomes:
    def __init__(self, options: RunOptions) -> None:
        """Come before the script's first line."""
        self._options, self._title = options, wanted_by(options).title
        self._script = f"tessel: {options.script}: "
        self._faults: list[tuple[str, str]] = []
        self._obstacle = ""
        self._varying: set[str] = set()  # Places of lines that only line by line repeats.
        try:
            if transaction.current:
                raise _NotCompared("this command has an unfinished job")
            first = self._rehearse_both()
            if any(self._differences(*first, *first)):
                self._faults = [*self._differences(*first, *self._rehearse_both())]
        except _NotCompared as obstacle:
            self._obstacle = str(obstacle)
        except undo.Refused as refusal:
            raise JobStopped(f"--check cannot undo its rehearsal: {refusal}") from None

    @property
    def has_compared(self) -> bool:
        return not self._obstacle

    def report(self, findings: Findings, stateless: set[str]) -> None:
        """`stateless` has the names of the tasks that were declared so."""
        names = " or ".join(sorted(stateless))
        doubt = f" Perhaps {names} is not stateless." * bool(names)
        if self._obstacle and names:
            findings.note(f"not checked: whether {names} is stateless in libraries", self._script)
        if self._obstacle:
            findings.note(f"not compared with a normal run: {self._obstacle}", self._script)
        for place in sorted(self._varying):
            findings.note(
                "what this prints varies between normal runs, and not line by line. Unless it is a"
                f" time, it depends on what workers keep. {_FIX}",
                place or self._script,
            )
        for problem, place in self._faults:
            findings.fault(f"{problem}.{doubt} {_FIX}", place or self._script)

    def _rehearse_both(self) -> tuple[_Outcome, _Outcome]:
        right, normal = self._rehearse(rehearsal.SEQUENTIAL), self._rehearse(rehearsal.NORMAL)
        if normal.status:
            raise _NotCompared(f"that ends with status {normal.status} here, with no input")
        return right, normal

    def _rehearse(self, way: str) -> _Outcome:
        job, options = transaction.job_here(self._options, self._title), self._options
        code = f"from {rehearsal.__name__} import main; main()"
        with tempfile.NamedTemporaryFile() as notes, tempfile.TemporaryFile("a+b") as output:
            words = [notes.name, way, self._title, str(options.script), *options.arguments]
            child = subprocess.Popen(
                [sys.executable, "-P", "-c", code, *words],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.DEVNULL,
                env=os.environ | _UNBUFFERED,
                start_new_session=True,  # It must not ask at the terminal.
            )
            try:
                status = child.wait()
            finally:
                child.send_signal(signal.SIGINT)
                child.wait()
                with rehearsals.taking_back(job, print_notice) as paths:
                    left = {path: _content(path) for path in paths if "/__pycache__" not in path}
            if status == -signal.SIGKILL:
                raise _NotCompared(
                    "it would repeat what cannot be undone, as on a server or an untracked path"
                )
            output.seek(0)
            left = {path: content for path, content in left.items() if content != _content(path)}
            return _Outcome(status, [*output], left, dict(map(json.loads, notes)))

    def _differences(self, *runs: _Outcome) -> Iterator[tuple[str, str]]:
        """Yield problems and their places. The runs are line by line and normal, in turn."""
        right, position = runs[0], 0
        for lines in zip_longest(*(run.lines for run in runs), fillvalue=b""):
            words = zip_longest(*map(bytes.split, lines))
            if _differ(*lines) or any(_differ(*each) for each in words):
                problem = f"a normal run prints {_shown(lines[1])} here, and not {_shown(lines[0])}"
                yield problem, right.printer_of(position)
                break
            if lines[0] == lines[2] and lines[0] not in lines[1::2]:
                self._varying.add(right.printer_of(position))
            position += len(lines[0])
        for path in sorted({*right.files, *runs[1].files}):
            if _differ(*(run.files.get(path) for run in runs)):
                yield f"a normal run leaves something else at {path}", right.places.get(path, "")


def _differ(right: Any, normal: Any, right_again: Any, normal_again: Any) -> bool:
    return bool(right_again == right != normal == normal_again)


def _shown(line: bytes) -> str:
    return repr(line.decode(errors="replace").rstrip("\n")[:_MOST_SHOWN]) if line else "nothing"


def _content(path: str) -> str:
    if os.path.islink(path):
        return f"a link to {os.readlink(path)}"
    if os.path.isfile(path):
        with suppress(PermissionError), Path(path).open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    return "something" if files.exists(path) else ""
