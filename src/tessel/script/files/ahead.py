"""The script changes files ahead of its tasks. This keeps the disk as it would be line by line.

- If a task fails and ends the run, what the script changed since that call goes back. So each call
  sets a *mark* in the undo log: twice its ticket. Its task's own files are published just under it.
- Under `--keep` nothing goes back on a resume, so a change waits for the files of earlier tasks.
"""

import os
from collections.abc import Callable

from tessel.script.files.disk import Disk
from tessel.script.files.hooks import unwatched
from tessel.script.files.merge import open_paths
from tessel.script.gating import loader
from tessel.script.link import Link
from tessel.values.untracked import is_untracked


class Ahead:
    def __init__(
        self, link: Link, disk: Disk, is_behind: Callable[[], bool], catch_up: Callable[[], None]
    ) -> None:
        """`is_behind` says whether tasks may owe the disk a file, and `catch_up` waits for all."""
        self._link, self._disk, self._run = link, disk, disk.run
        self._is_behind, self._catch_up = is_behind, catch_up
        self._has_run_ahead, self._released = False, 0
        self._opened: set[str] = set()  # For writing, since the last call.
        self._held: dict[str, int] = {}  # Those that were open at it, with the mark since when.
        self._spans: list[tuple[str, int, int]] = []  # The same, and until when, for closed ones.
        self._raised: dict[int, int] = {}  # By ticket: the mark at which the script got its error.

    def before_change(self, path: str = "") -> None:
        """The script changes this path, or starts a program that may change any."""
        if path.startswith(("/dev/", "/proc/")) or is_untracked(path):
            return
        self._disk.before_change()
        if self._run.keeps and self._is_behind():
            self._catch_up()
        self._note_if_ahead()

    def saw_open(self, path: str) -> None:
        if not is_untracked(path):
            self._opened.add(path)

    def before_call(self) -> None:
        mark = 2 * self._link.next_ticket
        if self._opened:
            self._note_held(mark)
        if self._held and not self._has_run_ahead:  # A write to an open file raises no event.
            self._has_run_ahead = True
            self._run.set_pending(True)
        if loader.has_script:  # A notebook or a test runner goes on after a failure.
            self._run.mark(mark)

    def saw_raise(self, ticket: int) -> None:
        """What the script does from now on, as in a `finally`, it does line by line too."""
        if loader.has_script:
            self._run.mark(mark := 2 * self._link.next_ticket - 1)
            self._raised.setdefault(ticket, mark)

    def release(self, ticket: int) -> None:
        """Each call before this one is done, or its error has been raised in the script."""
        for raised, mark in list(self._raised.items()):
            if mark < 2 * self._link.next_ticket - 1:  # The script has gone on to other calls.
                del self._raised[raised]
        self._released = ticket = max(self._released, min([ticket, *self._raised.copy()]))
        self._run.release(2 * ticket - 1)
        if self._spans and self._spans[0][2] < 2 * ticket:
            del self._spans[: sum(end < 2 * ticket for _, _, end in self._spans)]

    def go_back(self, ticket: int) -> None:
        """This task's failure ends the run."""
        if not loader.has_script or ticket < self._released:
            return
        mark, last = 2 * ticket, 2 * self._link.next_ticket
        # What these had in their buffers at the call has been written since.
        spared = {path for path, start in self._held.items() if start <= mark}
        spared |= {path for path, start, end in self._spans if start <= mark < end}
        self._run.undo_to(mark, until=self._raised.get(ticket, last), spare=spared)

    def saw_all_published(self) -> None:
        self._has_run_ahead = False
        self._run.set_pending(False)

    def _note_if_ahead(self) -> None:
        if not self._has_run_ahead and self._is_behind():
            self._has_run_ahead = True
            self._run.set_pending(True)

    def _note_held(self, mark: int) -> None:
        opened, self._opened = self._opened, set()
        with unwatched:
            held = open_paths(to_write=True)
            for path in self._held.keys() - held:
                self._spans.append((path, self._held.pop(path), mark))
            for path in filter(os.path.isfile, opened & held):
                self._held.setdefault(path, mark)
