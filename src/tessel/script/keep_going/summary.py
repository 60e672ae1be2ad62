"""What a run that has kept going tells the user at its end."""

import os
import shlex
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from tessel.logbook import storage
from tessel.logbook.failures import failed_calls
from tessel.protocol.script import Ready
from tessel.protocol.wording import harmless, plural

TEXT = "stdout.txt"
_MOST_ERRORS = 10  # Of the script's own.


@dataclass
class Account:
    folder: str  #: With the other calls' outputs.
    skipped: Counter[str]  #: Turns, by their loop's line.
    has_begun: bool = False
    failed: set[int] = field(default_factory=set)  #: Tickets.
    #: The script's own after the first failure, by line and text.
    errors: Counter[tuple[str, str]] = field(default_factory=Counter)
    #: The line that the script did not get past. If a loop there could not go on, then also why.
    left: tuple[str, str] | None = None
    files: int = 0  #: In the folder,
    has_text: bool = False  #: beside what was printed,
    trouble: str = ""  #: or else what went wrong with that.

    def text(self, ready: Ready) -> str:
        lines = [*self._failures(ready), *self._gaps(), *self._advice()]
        return "\n".join(map(harmless, lines)).replace(f" {os.getcwd()}/", " ")

    def _failures(self, ready: Ready) -> Iterator[str]:
        run = storage.latest_run(ready.job_id)
        calls = failed_calls(run) if run and run.number == ready.epoch else {}
        yield f"{plural(len(self.failed), 'call')} failed:"
        for call in (calls[ticket] for ticket in sorted(self.failed & calls.keys())):
            yield f"  {call.site}: {call.call}: {call.error.partition(chr(10))[0]}"
        if lacking := len(self.failed - calls.keys()):
            yield f"  The logbook lacks {lacking:,} of them."

    def _gaps(self) -> Iterator[str]:
        yield "Every other call that the script made is done and stored, or needed one of those."
        for line, count in self.skipped.items():
            yield f"The loop at {line} left out the rest of {plural(count, 'turn')}, and went on."
        for (line, error), count in self.errors.most_common(_MOST_ERRORS):
            yield f"After the first failure, {line} raised this {plural(count, 'time')}: {error}"
        if self.left and self.left[1]:
            yield f"Not run: the later turns of the loop at {self.left[0]}, since {self.left[1]}."
        if self.left:
            yield f"Not run: the rest of the script, after {self.left[0]}."

    def _advice(self) -> Iterator[str]:
        if self.trouble:
            yield f"The other calls' outputs could not all be put in {self.folder}: {self.trouble}"
        elif self.files or self.has_text:
            parts = [plural(self.files, "file")] * bool(self.files) + ["text"] * self.has_text
            yield (
                "The folder and the output end at the first failure. To get what came after it"
                f" ({' and '.join(parts)}):"
            )
            yield f"  cp -RT {shlex.quote(self.folder)} others"
        yield (
            "`tessel failed` shows the tracebacks. After a fix, the same command runs only the"
            " calls that failed, or whose code or inputs have changed."
        )
