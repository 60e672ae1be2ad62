"""What a scout needs of the script's files. See `script.ahead`.

A scout goes on with a copy of all this package's tables, over a private view of the disk. The
parts that must then act otherwise ask `Disk.is_private`.
"""

import os
import threading
from contextlib import suppress

from tessel.paths.describe import Describer
from tessel.paths.disk import Disk
from tessel.paths.hooks import unwatched
from tessel.paths.operands import BY_SCRIPT, GONE
from tessel.paths.publish import Publisher
from tessel.paths.showing import Shower
from tessel.paths.table import Table
from tessel.paths.undeclared.looks import Looks
from tessel.trees import tree


class ForScouts:
    def __init__(
        self,
        lock: threading.RLock,
        table: Table,
        disk: Disk,
        publisher: Publisher,
        shower: Shower,
        describer: Describer,
        looks: Looks,
    ) -> None:
        self._lock, self._table, self._disk, self._publisher = lock, table, disk, publisher
        self._shower, self._describer, self._looks = shower, describer, looks

    def enter(self) -> None:
        """This is a new fork of the script."""
        for part in self._shower, self._publisher.staging, self._disk:
            part.enter_scout()

    def pretend(self, is_pretending: bool) -> None:
        """Say whether the last wait has ended with no true results."""
        self._looks.is_pretending = is_pretending

    def forget_paths(self, ticket: int) -> list[str]:
        """Undo the declared writes of this call and later ones, and return their paths."""
        with self._lock, unwatched:
            paths = []
            for path, entry in self._table.entries.items():
                if entry.refilled >= ticket:  # The turn before had removed it, so this one will.
                    entry.mode = tree.READ | tree.WRITE | BY_SCRIPT | GONE
                elif entry.ticket >= ticket:
                    paths.append(path)
            for path in reversed(paths):
                self._table.remove(path)
                self._publisher.leave_shown(path)
                self._disk.release(path)
        self._describer.forgotten = set(paths) or self._describer.forgotten
        return paths

    def clear_away(self, path: str) -> None:
        """The script will have renamed or removed this forgotten output before the next turn."""
        self._describer.forgotten.discard(path)
        with self._lock, unwatched, suppress(OSError):
            os.unlink(path)

    def updated_paths(self) -> list[str]:
        """Return those that the call which was described last both reads and writes."""
        return [name.real for _, name, mode in self._describer.writes if mode & tree.READ]

    def are_paths(self, versions: list[int]) -> bool:
        """A call describes a path in the same way whether or not the script has synced it."""
        return any(each.version in versions[:1] for each in self._table.entries.values())
