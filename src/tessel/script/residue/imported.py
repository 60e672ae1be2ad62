"""The script's part in the variables that libraries set as tasks import them.

Nothing foretells those, so the script takes each on once it is known. If it has read one too early,
the job stops.
"""

import sys

from tessel.ambient.imported import MARK, parts_of
from tessel.protocol.script import Report
from tessel.values.residue import Settings


class Imported:
    def __init__(self) -> None:
        #: By key, the ticket and the site of the first call whose import has set it.
        self.first: dict[str, tuple[int, int]] = {}
        #: By key, the tickets between which the script has read it without waiting for calls.
        self.missed: dict[str, range] = {}
        self.doubted: dict[str, range] = {}  #: The same for its imports' reads.
        #: What the script's own imports have set, each with the next call's ticket.
        self.own: dict[str, tuple[str | None, int]] = {}
        self._older = set(sys.modules)

    def was_own(self, key: str, ticket: int) -> bool:
        """Say whether this is the mark of an import that the script made before a call."""
        if key[0] == MARK and key in self.own:
            return self.own[key][1] <= ticket
        return key[0] == MARK and parts_of(key)[1] in self._older

    def retire(self, report: Report, changed: Settings) -> tuple[list[str], str | None]:
        """Return the keys that the call's imports have changed, and any that came too late."""
        marks = [key for key in changed if key[0] == MARK]
        names = {parts_of(mark)[0] for mark in marks}
        keys, late = [*marks, *(key for key in changed if key[1:] in names)], None
        for key in keys:
            self.first.setdefault(key, (report.ticket, report.site))
            value, ticket = self.own.get(key, (None, 0))
            is_other = report.ticket < ticket and value != changed[key]
            reads = [self.missed.get(key)]
            reads += () if key in self.own else (self.missed.get(key[0]), self.doubted.get(key))
            if is_other or any(report.ticket in each for each in reads if each):
                late = parts_of(key)[0]
        return keys, late

    def note_own(self, settings: Settings, ticket: int) -> None:
        for key, value in settings.items():
            if key not in self.own and key[0] in self.missed:
                self.missed.setdefault(key, self.missed[key[0]])
            self.own[key] = value, ticket
