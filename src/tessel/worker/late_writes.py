"""Stopping the job if what a task has left running writes a file that no task can take.

While a call runs, a helper's new files are that call's. Between units they would be lost, and so
would whatever it adds to a file that an earlier call has handed over.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

from tessel.worker.files.table import WRITTEN
from tessel.worker.files.view import View
from tessel.worker.processes import open_for_writing

_POLL_SECONDS = 0.05
#: By a descriptor's link in /proc: its file's path and status.
_Held = dict[str, tuple[str, os.stat_result]]


class LateWrites:
    """It is also the context in which a unit runs."""

    def __init__(self) -> None:
        self.refuse: Callable[[str], None] = lambda _: None
        self._lock = threading.Lock()
        self._view: View | None = None
        self._suspects = ""
        self._is_idle = False
        self._programs: _Held = {}
        self._threads: _Held = {}

    def watch(self, view: View, task: str, name: str, pid: int = 0) -> None:
        """A task ends, and this program or thread goes on."""
        if self._view is None:
            threading.Thread(target=self._run, args=[view], name="tessel", daemon=True).start()
        with self._lock:
            self._view, self._suspects = view, f"the task {task} left {name} running"
            self._programs |= _held_by(pid, view) if pid else {}

    def __enter__(self) -> None:
        if self._view:
            with self._lock, self._view.table:
                self._check(self._view)
                self._is_idle, self._threads = False, {}

    def __exit__(self, *_: object) -> None:
        if self._view:
            with self._lock, self._view.table:
                self._is_idle, self._threads = True, _held_by(os.getpid(), self._view)

    def _run(self, view: View) -> None:
        with view.table:
            while True:
                time.sleep(_POLL_SECONDS)
                with self._lock:
                    self._check(view)

    def _check(self, view: View) -> None:
        for path in self._written(view):
            self.refuse(
                f"{self._suspects}, and {path} was written after that task had ended. Wait for"
                " that in the task, or pass the path through tessel.untracked"
            )
            break

    def _written(self, view: View) -> Iterator[str]:
        for path, entry in view.table.entries() if self._is_idle else ():
            if entry.flags & WRITTEN and os.path.lexists(view.root + path):
                yield path
        for link, (path, old) in (self._programs | self._threads).items():
            with suppress(OSError):
                if os.path.samestat(new := os.stat(link), old) and new.st_size != old.st_size:
                    yield path


def _held_by(pid: int, view: View) -> _Held:
    held = {}
    for link, path in open_for_writing(pid):
        with suppress(OSError):
            if view.table.is_private(link):
                held[link] = path.removesuffix(" (deleted)"), os.stat(link)
    return held


LATE_WRITES = LateWrites()
