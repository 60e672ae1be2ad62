"""The files as they were when a task failed.

A failed run should leave at each path the last version from before the failure. But the script has
usually run ahead and written the path again, which freed that version. Keeping replaced versions
until every earlier task is done would fill the store with whole histories, so only their numbers
are kept, and the master makes the few that are needed again. That delays the error, so it gets a
limited time.
"""

import threading
import time
from array import array
from bisect import bisect_left
from contextlib import suppress

from tessel.script.files.disk import Disk
from tessel.script.files.table import Entry, Table
from tessel.script.link import JobStopped, Link
from tessel.values.tree import WRITE

_TRIM_STEP = 65536
_MIN_SECONDS, _SHARE_OF_RUN = 20.0, 0.1


class History:
    """Versions that were replaced by tasks which may yet turn out to follow a failure."""

    def __init__(self, link: Link, table: Table, disk: Disk, caught: set[int]) -> None:
        self._link, self._table, self._disk, self._caught = link, table, disk, caught
        self.failed: list[int] = []
        self._tickets, self._versions = array("q"), array("q")
        self._paths: list[str] = []
        self._trim_at = _TRIM_STEP
        self._began = time.monotonic()

    def add(self, ticket: int, path: str, version: int) -> None:
        """The task `ticket` replaces this version of a path."""
        self._tickets.append(ticket)
        self._versions.append(version)
        self._paths.append(path)
        if len(self._paths) > self._trim_at:
            count = bisect_left(self._tickets, self.safe_until())
            del self._tickets[:count], self._versions[:count], self._paths[:count]
            self._trim_at = len(self._paths) + _TRIM_STEP

    def safe_until(self) -> int:
        """Return a ticket before which no failure can end the script."""
        settled = self._link.settled
        return min([settled, *(ticket for ticket in self.failed if ticket not in self._caught)])

    def rewind(self, failure: int, scratch_root: str) -> tuple[list[str], bool]:
        """Set the table back to before `failure`. Return the paths that need it, and success."""
        table, wanted = self._table, {}
        for ticket, version, path in zip(self._tickets, self._versions, self._paths, strict=True):
            if not version < failure <= ticket or path.startswith(scratch_root):
                continue
            # Otherwise a sync has put something newer on disk since.
            if any(table.entries[each].first <= ticket for each in table.above(path)):
                wanted[path] = version
        if not wanted or not self._arrives(list(wanted.values())):
            return list(wanted), False
        for path in [path for path, entry in table.entries.items() if entry.ticket >= failure]:
            if path not in wanted:
                table.remove(path)
                self._disk.unguard(path)
        for path, version in wanted.items():
            if path not in table.entries:
                table.add(path, Entry(version, failure, WRITE, guarded=False))
            entry = table.entries[path]
            entry.version, entry.ticket = version, entry.first
        return list(wanted), True

    def _arrives(self, versions: list[int]) -> bool:
        arrived: list[bool] = []

        def fetch() -> None:
            with suppress(JobStopped):
                for start in range(0, len(versions), 256):
                    values = self._link.fetch(versions[start : start + 256])
                    if not all(isinstance(value, bytes | memoryview) for value in values):
                        return
                arrived.append(True)

        thread = threading.Thread(target=fetch, name="tessel-history", daemon=True)
        thread.start()
        thread.join(max(_MIN_SECONDS, _SHARE_OF_RUN * (time.monotonic() - self._began)))
        return bool(arrived)
