"""Reports that come once for each step, always the same, and need only one comparison.

A task that writes over an earlier task's file says that it has assumed that file's permissions.
Once such a report has passed every check, a later one in its batch with the same bytes needs only
that one again, and is never decoded. Those that come in a row are checked together.
See `journal/no-tail.md`.
"""

from collections.abc import Iterable
from stat import S_IWUSR
from typing import NamedTuple

from tessel.paths.history import History, Left, notes_in
from tessel.script.retirement.checks import Settled
from tessel.trees.sights import UNSTEADY
from tessel.values.report import TaskReport, read_report
from tessel.values.uses import Old, Read, Uses


class Routine(NamedTuple):
    """All that such a report says."""

    outputs: list[tuple[str, int, Left]]  #: Each path, its distance from the ticket, and its file.
    looks: frozenset[tuple[bytes, bool]]  #: The paths' names, none of them listed.

    def retire(self, tickets: list[int], history: History) -> bool:
        """Return whether these tasks have replaced the files that they assumed.

        If so, note what they have left. Hold the disk's lock.
        """
        made: dict[int, Left] = {}
        gone = []
        for path, offset, left in self.outputs:
            old, new = history.replaced_by_each(tickets, path), [t + offset for t in tickets]
            if old[1:] == new[:-1]:  # Each has replaced the file of the one before.
                old, new = old[:1], new[-1:]
            made |= dict.fromkeys(new, left)
            found = (made.get(version) or history.left.get(version) for version in old)
            if not all(each and each.mode == left.mode for each in found):
                return False
            gone += old
        history.left |= made
        for version in gone:
            history.left.pop(version, None)  # Only its replacer ever asks.
        return True


def find_repeats(batch: Iterable[Settled]) -> list[Routine | None]:
    """Return the routine of each task whose report repeats an earlier one's."""
    seen: set[bytes] = set()
    routines: dict[bytes, Routine | None] = {}
    found: list[Routine | None] = []
    for task in batch:
        data = task.report.data if task.uses is None and task.report.uses else b""
        if data and data not in routines:
            if data in seen:
                routines[data] = _routine_of(data)
            seen.add(data)
        found.append(routines.get(data))
    return found


def _routine_of(data: bytes) -> Routine | None:
    uses, rest = Uses.load(data)
    notes = notes_in(rest)
    if uses.writes or TaskReport(files=read_report(rest).files).dump() != rest:
        return None
    if not uses.reads or {kind for kind, _ in notes} - {"fates", "left"}:
        return None
    left = [subject for kind, subject in notes if kind == "left"]
    if len(left) != len(uses.reads):
        return None
    outputs = []
    for read, (offset, mode, size) in zip(uses.reads, left, strict=True):
        if read != Read(read.name, UNSTEADY, mode=mode, old=Old.PERMISSIONS) or not mode & S_IWUSR:
            return None
        outputs.append((read.path, offset, Left(mode, size)))
    return Routine(outputs, frozenset((read.name, False) for read in uses.reads))
