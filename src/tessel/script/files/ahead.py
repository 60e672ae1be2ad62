"""The script changes files ahead of its tasks. This keeps the disk as it would be line by line.

- If a task fails and ends the run, what the script changed since that call goes back. So each call
  sets a *mark* in the undo log: twice its ticket. Its task's own files are published just under it.
  What runs line by line as well, such as a `finally` block or an exit handler, is spared.
- Under `--keep` nothing goes back on a resume, so a change waits for the files of earlier tasks.
"""

import ast
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from traceback import walk_stack

from tessel.script.files.disk import Disk
from tessel.script.files.hooks import unwatched
from tessel.script.files.merge import open_paths
from tessel.script.gating import loader, sources
from tessel.script.link import Link
from tessel.values.untracked import is_untracked


@sources.of_text
def _final_lines(file: str) -> set[int]:
    tries = (n for n in ast.walk(sources.tree_of(file)) if isinstance(n, ast.Try | ast.TryStar))
    blocks = (statement for each in tries for statement in each.finalbody)
    return {line for s in blocks for line in range(s.lineno, (s.end_lineno or 0) + 1)}


def _is_cleaning_up() -> bool:
    """Whether an exception from an earlier line could have led here too."""
    return any(
        (code := frame.f_code).co_name == "__exit__"
        or (sources.is_users(code.co_filename) and line in _final_lines(code.co_filename))
        for frame, line in walk_stack(sys._getframe())
    )


class Ahead:
    def __init__(
        self, link: Link, disk: Disk, is_behind: Callable[[], bool], catch_up: Callable[[], None]
    ) -> None:
        """`is_behind` says whether tasks may owe the disk a file, and `catch_up` waits for all."""
        self._link, self._disk, self._run = link, disk, disk.run
        self._is_behind, self._catch_up = is_behind, catch_up
        self._has_run_ahead = False
        self._released = 1  # No call before this one can be gone back to.
        self._opened: set[str] = set()  # For writing, since the last call.
        self._held: dict[str, int] = {}  # Those that were open at it, and the first such call.
        # A path stays as it is if a call from the first of these up to the second fails.
        self._spared: deque[tuple[str, int, int]] = deque()
        self._failed: set[int] = set()  # Those that may yet end the run.
        self._raised: dict[int, int] = {}  # By ticket: the next, as the script got its error.
        self._ended = 0  # The next ticket at the script's last line.

    def before_change(self, path: str = "") -> None:
        """The script changes this path, or starts a program that may change any."""
        is_device = path.startswith(("/dev/", "/proc/")) and not path.startswith("/dev/shm/")
        if is_device or is_untracked(path):
            return
        self._disk.before_change()
        if os.path.isfile(path):
            self._disk.siblings.before_update(path)
        self._wait_if_keeping()
        self._note_if_ahead()
        if self._released >= (ticket := self._link.next_ticket):
            self._run.mark(0)  # Until the next call, there is nothing to go back to.
        elif _is_cleaning_up():
            self._spared.append((path, 0, ticket))

    @contextmanager
    def keeping_step(self) -> Iterator[None]:
        """The block puts some tasks' files on disk, which may get ahead of earlier tasks'."""
        self._wait_if_keeping()
        yield
        self._note_if_ahead()

    def saw_open(self, path: str) -> None:
        if not is_untracked(path):
            self._opened.add(path)

    def before_call(self) -> None:
        ticket = self._link.next_ticket
        if self._opened:
            self._note_held(ticket)
        if self._held and not self._has_run_ahead:  # A write to an open file raises no event.
            self._set_ahead(True)
        if loader.has_script:  # A notebook or a test runner goes on after a failure.
            self._run.mark(2 * ticket)

    def saw_raise(self, ticket: int) -> None:
        self._raised.setdefault(ticket, self._close_stretch())

    def saw_last_line(self) -> None:
        self._ended = self._ended or self._close_stretch()

    def release(self, settled: int, failed: list[int]) -> None:
        """The tasks before `settled` are done, or have failed."""
        self._failed.update(failed)
        for raised, then in self._raised.copy().items():
            if then < self._link.next_ticket and raised < settled:  # The script has gone on.
                del self._raised[raised]
                self._failed.discard(raised)
        first = min([settled, *self._failed, *self._raised.copy()])
        self._disk.first_unsafe = self._released = max(self._released, first)
        self._run.release(2 * self._released - 1)
        while self._spared and self._spared[0][2] <= self._released:
            self._spared.popleft()

    def go_back(self, ticket: int) -> None:
        """This task's failure ends the run."""
        # What an open file had in its buffer at the call has been written since.
        spared = {path for path, first in self._held.items() if first <= ticket}
        spared |= {path for path, first, end in self._spared.copy() if first <= ticket < end}
        if loader.has_script and ticket >= self._released and "" not in spared:
            end = self._raised.get(ticket) or self._ended or self._link.next_ticket
            self._run.undo_to(2 * ticket, until=2 * end - 1, spare=spared)

    def saw_all_published(self) -> None:
        self._set_ahead(False)

    def _wait_if_keeping(self) -> None:
        if self._run.keeps and self._is_behind():
            self._catch_up()

    def _note_if_ahead(self) -> None:
        if not self._has_run_ahead and self._is_behind():
            self._set_ahead(True)

    def _set_ahead(self, is_ahead: bool) -> None:
        self._has_run_ahead = is_ahead
        self._run.set_pending(is_ahead)

    def _close_stretch(self) -> int:
        """What the script does from now on, it does line by line too. Return the next ticket."""
        ticket = self._link.next_ticket
        if loader.has_script:
            self._run.mark(2 * ticket - 1)
        return ticket

    def _note_held(self, ticket: int) -> None:
        opened, self._opened = self._opened, set()
        with unwatched:
            held = open_paths(to_write=True)
            for path in self._held.keys() - held:
                self._spared.append((path, self._held.pop(path), ticket))
            for path in filter(os.path.isfile, opened & held):
                self._held.setdefault(path, ticket)
