"""The copy of each run's journal that the ledger keeps, for a run on another machine.

Whenever a journal is synced, its new lines also become a note. So the loss of the script's machine
leaves what a loss of power would, and the same recovery serves for both.
"""

import itertools
import json
from collections import defaultdict
from dataclasses import dataclass

from tessel.script.link import Link

_LINES, _INHERITED = "files.1.journal.", "files.1.inherited"


@dataclass
class EarlierRun:
    file: str  #: Where its journal was.
    directory: str  #: Where it started.
    lines: bytes
    inherited: bool  #: A later run has taken over all that its journal says.


class Trail:
    def __init__(self, link: Link, directory: str) -> None:
        self._link, self._directory = link, directory
        self._numbers = itertools.count()

    def extend(self, file: str, lines: bytes) -> None:
        """Raises JobStopped if a later run has taken the job over."""
        number = next(self._numbers)
        heading = b"" if number else json.dumps([file, self._directory]).encode() + b"\n"
        self._link.note(f"{_LINES}{self._link.ready().epoch:06}.{number:012}", heading + lines)

    def earlier(self) -> list[EarlierRun]:
        """Return the runs that changed any file, latest first."""
        notes, runs = self._link.ready().notes, []
        pieces: defaultdict[int, list[bytes]] = defaultdict(list)
        for key in sorted(key for key in notes if key.startswith(_LINES)):
            pieces[int(key.split(".")[-2])].append(notes[key])
        for epoch in reversed(pieces):
            heading, _, lines = b"".join(pieces[epoch]).partition(b"\n")
            file, directory = json.loads(heading)
            runs.append(EarlierRun(file, directory, lines, epoch < int(notes.get(_INHERITED, 0))))
        return runs

    def mark_inherited(self) -> None:
        self._link.note(_INHERITED, b"%d" % self._link.ready().epoch)
