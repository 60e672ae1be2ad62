"""Files that the script holds open for writing while it calls tasks.

Its writes to those raise no event. So their changes are looked for at calls, and what a task called
before a change should have found is no longer known. A call of a task that names such a file waits.
So does any call while a temporary file is open, until its line is seen not to use that.
"""

import os
import threading
from collections.abc import Callable
from time import monotonic

from tessel.client.link import Link
from tessel.paths import databases
from tessel.paths.disk import Disk
from tessel.paths.hooks import unwatched
from tessel.paths.merge import open_paths
from tessel.paths.undeclared.hints import mentions, uses_databases
from tessel.paths.undeclared.past import Past
from tessel.usercode.sites import Site

_CALLS_A_LOOK = 64  # From one line.
_SECONDS_A_LOOK = 0.0002  # For each file.


class OpenFiles:
    def __init__(
        self, link: Link, disk: Disk, past: Past, is_temporary: Callable[[str], bool]
    ) -> None:
        self._is_temporary = is_temporary
        self._link, self._disk, self._past = link, disk, past
        #: Those that may be open, with the line that opened each. If any, tell of each call.
        self.paths: dict[str, str] = {}
        self._site: Site | None = None
        self._calls_left = self._looks = 0
        self._due = 0.0
        self._names: dict[tuple[Site, str], bool] = {}  # Whether its calls wait for that file.

    def saw_open(self, path: str, line: str) -> None:
        if self._disk.is_private:  # A scout checks no reads, and looking would cost it a tenth.
            return
        self._disk.opened.listed = None
        if len(self.paths) >= _CALLS_A_LOOK * 64:
            self._forget_closed(self._link.next_ticket)
        self.paths[path], self._site, self._looks = line, None, 0

    def saw_lock(self, descriptor: int) -> None:
        if path := self._past.locks.saw_request(descriptor):
            self.paths.setdefault(path, "the one that locked it")

    def before_call(self) -> None:
        """A change that comes before a call must not be dated after it."""
        ticket, self._disk.opened.listed = self._link.next_ticket, None
        if self._past.locks.paths:
            with unwatched:
                self._past.locks.before_call()
        if self._site is None or self._link.settled >= ticket or monotonic() > self._due:
            with unwatched:
                for path, line in self.paths.copy().items():
                    self._past.watch(path, ticket, line)
            self._due = monotonic() + _SECONDS_A_LOOK * len(self.paths)

    def after_call(self, site: Site, ticket: int) -> None:
        if site is self._site and self._calls_left:
            self._calls_left -= 1
            return
        self._site, self._calls_left = site, _CALLS_A_LOOK
        with unwatched:
            if not self._looks % _CALLS_A_LOOK:
                self._forget_closed(ticket)
            self._looks += 1
            for path, line in (paths := self.paths.copy()).items():
                self._past.watch(path, ticket, line)
            for path in paths:  # Only now, since a task that is waited for may read any of them.
                if (site, path) not in self._names:
                    is_named = self._is_temporary(path) or mentions(site.function, path)
                    self._names[site, path] = is_named or (
                        uses_databases(site.function) and _is_database(path)
                    )
                if self._names[site, path]:
                    self._await(site, path)

    def _await(self, site: Site, path: str) -> None:
        if path in open_paths(to_write=True):
            self._past.asked_for.discard(path)
            self._link.wait()
            self._names[site, path], self._site = path in self._past.asked_for, None
        else:
            self._looks, self._site = 0, None

    def _forget_closed(self, ticket: int) -> None:
        locked = set(self._past.locks.paths.values())
        with self._disk.lock:
            # Another thread may have been opening one as that list was made.
            listed = None if threading.active_count() > 1 else self._disk.opened.listed
            written = open_paths(to_write=True) if listed is None else listed
            for path in self.paths.keys() - written - locked:
                self._past.stop_watching(path, ticket)
                del self.paths[path]
            self._names = {key: waits for key, waits in self._names.items() if key[1] in self.paths}


def _is_database(path: str) -> bool:
    return os.path.isfile(path) and os.access(path, os.R_OK) and databases.is_database(path)
