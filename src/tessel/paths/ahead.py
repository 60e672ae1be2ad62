"""The script changes files ahead of its tasks. This keeps the disk as it would be line by line.

- If a task fails and ends the run, what the script changed since that call goes back. So each call
  sets a *mark* in the undo log: twice its ticket. Its task's own files are published just under it.
  What runs line by line as well stays: the `cleanups` around that call, and all that follows the
  exception or the script's last line. For files that are open, see `held`.
- Under `--keep` nothing goes back on a resume, so a change waits for the files of earlier tasks.
  So does one whose original may not be read, and every change after an original could not be kept.
"""

import io
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from os import access  # By name, because the one in `os` gets wrapped.

from tessel.client.link import Link
from tessel.cpython._calling import nearest_is_true
from tessel.intercept.observer import next_step
from tessel.paths import deeds, hooks
from tessel.paths.cleanups import Around, Cleanups
from tessel.paths.disk import Disk
from tessel.paths.held import Handle, Held
from tessel.undo import Unwritten
from tessel.undo.choices import named
from tessel.undo.files import is_within, outputs
from tessel.values import origin
from tessel.values.untracked import is_untracked

_NO_CLEANUPS: Around = []


@dataclass
class _Tidying:
    """The changes that one clean-up has made, between two places in the log."""

    calls: list[range]  # They stay if one of these fails.
    start: int
    stop: int = sys.maxsize
    paths: set[str] = field(default_factory=set)  # With "" if it has started a program.

    def has(self, place: int, path: str) -> bool:
        return self.start < place <= self.stop and ("" in self.paths or is_within(path, self.paths))


@dataclass
class _Ending:
    """What the script does from here on, it does line by line too."""

    ticket: int  # The next.
    unwritten: dict[Handle, int]  # The open files, and how many bytes each has yet to write.
    is_at_call: bool = False  # No line has run since the call that failed.
    place: int = 0  # In the log.
    stamps: dict[Handle, tuple[int, ...]] = field(default_factory=dict)  # Of the open files.
    reopened: dict[str, int] = field(default_factory=dict)  # Their paths' next uses, in the log.


class Ahead:
    def __init__(
        self, link: Link, disk: Disk, is_behind: Callable[[], bool], catch_up: Callable[[], None]
    ) -> None:
        """`is_behind` says whether tasks may owe the disk a file, and `catch_up` waits for all."""
        self._link, self._disk, self._run = link, disk, disk.run
        self._is_behind, self._catch_up = is_behind, catch_up
        self._has_run_ahead = False
        self._released = 1  # No call before this one can be gone back to.
        self._held = Held(disk.programs.are_running, disk.opened.list_written)
        self._cleanups = Cleanups()
        self._tidyings: deque[_Tidying] = deque()
        self._tidying: _Tidying | None = None  # The last of those, while it goes on.
        self._failed: set[int] = set()  # Those that may yet end the run.
        self._raised: dict[int, _Ending] = {}  # By ticket: as the script got its error.
        self._ended: _Ending | None = None  # At the script's last line.
        self._latest: _Ending | None = None
        self._went_on = 0  # The ticket of the last call that was made in no handler or clean-up.
        self._last_call = 0, 0  # Its ticket and its line, if any file was open.
        self._marked = 0  # The last call's ticket, from just before it is submitted.
        self._is_past = False  # See `go_past`.
        self._cell_has_calls = self._has_overtaken = False
        self._open_at_call: dict[Handle, tuple[int, ...]] = {}  # At the cell's first call with it.
        self._shells_own: set[str] = set()
        self._run.has_lines_ahead = self._has_lines_ahead

    def before_change(self, path: str = "") -> None:
        """The script changes this path, or starts a program that may change any."""
        is_device = path.startswith(("/dev/", "/proc/")) and not path.startswith("/dev/shm/")
        if is_device or is_untracked(path) or "/__pycache__" in path:
            return
        self._disk.before_change()
        if os.path.isfile(path):
            self._disk.siblings.before_update(path)
            if origin.has_script and (self._run.has_given_up or not access(path, os.R_OK)):
                self._before_loss(path)
        self._wait_if_keeping()
        self._note_if_ahead()
        if self._cell_has_calls and self._has_run_ahead and not is_within(path, self._shells_own):
            self._has_overtaken = True
        if path:
            deeds.note_change(self._link, path)
        self._held.has_changed = bool(self._held.open)
        if self.is_shells(path):
            return
        if self._released >= self._link.next_ticket > (marked := self._marked):
            self._run.mark(0)  # Until the next call, there is nothing to go back to.
            if self._marked != marked:  # Another thread has just begun one.
                self._run.mark(2 * self._marked)
        elif self._has_marks:
            self._note_tidying(self._cleanups.calls_served(sys._getframe()), path)
            for ending in filter(None, (self._latest, self._ended)):
                if any(each.path == path for each in ending.unwritten):
                    ending.reopened.setdefault(path, next_step())

    @contextmanager
    def keeping_step(self) -> Iterator[None]:
        """The block puts some tasks' files on disk, which may get ahead of earlier tasks'."""
        self._wait_if_keeping()
        yield
        self._note_if_ahead()
        self._has_overtaken |= self._cell_has_calls and self._has_run_ahead

    def saw_open(self, path: str, *, has_object: bool) -> None:
        """`has_object` says that it is by Python's `open`."""
        if not (is_untracked(path) or self._disk.is_private):  # A scout never goes back.
            self._held.opened[path] = has_object

    def before_call(self) -> None:
        ticket, held = self._link.next_ticket, self._held
        if nearest_is_true(self._cleanups.bare):
            around, self._cleanups.latest = _NO_CLEANUPS, ticket
        else:
            around = self._cleanups.before_call(ticket, sys._getframe(1))
        if self._ended and origin.has_shell and sys.exception() is None:
            self._ended = None  # The cell has caught an interrupt.
        if sys.exception() is None and not self._ended:
            self._went_on = ticket
        if held.earlier and origin.has_script:
            held.take_over_earlier()
        if held.open or held.opened:
            held.before_call(ticket, around)
            self._last_call = ticket, self._cleanups.line_of(sys._getframe(1))
            if held.open and not self._has_run_ahead:  # A write to one raises no event.
                self._set_ahead(True)
            for handle in () if origin.has_script else held.open.values():
                if not (handle in self._open_at_call or is_within(handle.path, self._shells_own)):
                    self._open_at_call[handle] = handle.stamp()
                    # A write to a mapping, or to a library's cache, would not show.
                    is_plain = type(handle.file) is io.TextIOWrapper and not handle.is_shared
                    self._has_overtaken |= not is_plain
        self._cell_has_calls = True
        if self._tidying:
            self._note_tidying([], "")
        if origin.has_script or self._has_marks:
            self._marked = ticket
            self._run.mark(2 * ticket)

    def saw_raise(self, ticket: int) -> None:
        if self._is_past:
            return
        self._latest = self._raised.setdefault(ticket, self._begin_ending())
        self._latest.is_at_call = self._last_call == (
            ticket,
            self._cleanups.line_of(sys._getframe()),
        )

    def obstacle(self, ticket: int) -> str:
        """Say why not all that the script does from now on could go back to this failure."""
        if self._run.keeps:
            return "under --keep, what they write would stay after a kill"
        if self._run.has_given_up or ticket < self._released:
            return "their changes of files could not be undone"
        self._held.look(self._link.next_ticket, [])
        ending = self._raised.get(ticket)
        for handle in self._held.open.values():
            if ticket not in handle.calls or handle.path in hooks.ordered_paths:
                continue
            is_touched = ending and ending.stamps.get(handle) != handle.stamp()  # By a handler.
            if is_touched or not handle.at(ticket)[1]:
                return f"{handle.path} is open, and could not go back. Open it inside the loop"
        return ""

    def go_past(self, ticket: int) -> None:
        """This failure will end the run. What handlers have done for it stays, and no more."""
        self._is_past, self._latest = True, None
        self._failed.add(ticket)
        self._note_tidying([], "")
        if ending := self._raised.get(ticket):
            calls = [range(ticket, ticket + 1)]
            self._tidyings.append(_Tidying(calls, ending.place, next_step(), {""}))
        self._raised.clear()
        self._run.mark(2 * self._link.next_ticket - 2)  # As if no error had come since that call.

    def saw_last_line(self) -> None:
        self._ended = self._ended or self._begin_ending()

    def release(self, settled: int, failed: list[int]) -> None:
        """The tasks before `settled` are done, or have failed."""
        self._failed.update(failed)
        for raised, then in self._raised.copy().items():
            if then.ticket <= self._went_on and raised < settled:
                del self._raised[raised]
                self._failed.discard(raised)
        first = min([settled, *self._failed, *self._raised.copy()])
        self._disk.first_unsafe = self._released = max(self._released, first)
        self._run.release(2 * self._released - 1)
        self._held.release(self._released)
        while self._tidyings and all(c.stop <= self._released for c in self._tidyings[0].calls):
            self._tidyings.popleft()

    def go_back(self, ticket: int) -> set[str] | None:
        """This task's failure ends the run. Return what keeps a later change: None for all."""
        if not self._has_marks:
            return None
        if ticket < self._released:
            if self._has_run_ahead:
                self._link.on_notice("the script's changes after the call that failed stay")
            return None
        interrupted = self._ended if origin.has_shell else None
        ending = interrupted or self._raised.get(ticket) or self._ended or self._begin_ending()
        self._held.look(self._link.next_ticket, [])
        texts = {h: h.file for h in self._held.open.values() if type(h.file) is io.TextIOWrapper}
        spared = {handle.path for handle in self._held.open.values() if handle not in texts}
        spared |= self._shells_own
        unwritten, unsure = dict[str, Unwritten](), set[str]()
        for each in self._tidyings.copy():
            if max((calls.start for calls in each.calls if ticket in calls), default=1) == 0:
                unsure |= each.paths
        for handle in self._held.at(ticket):
            path, text = handle.at(ticket)
            if text:
                unwritten[path] = text._replace(carried=ending.unwritten.get(handle, 0))
            else:
                spared.add(path)
                unsure.update(() if ending.is_at_call else [path])
        with _flushed([file for h, file in texts.items() if h.path not in hooks.ordered_paths]):
            stays = self._staying(ticket, ending, kept := set[str]())
            mixed = self._run.undo_to(2 * ticket, stays, spared | hooks.ordered_paths, unwritten)
        mixed = {path for path in mixed if not is_within(path, self._shells_own)}
        if mixed := {*mixed, *filter(os.path.exists, unsure)} - hooks.ordered_paths:
            self._link.on_notice(
                f"{named(mixed)} may hold what the script wrote after the call that failed"
            )
        return kept | mixed | spared | hooks.ordered_paths

    def saw_all_published(self) -> None:
        self._set_ahead(False)
        self._has_overtaken, self._open_at_call = False, {}

    def saw_cell_begin(self, profile: str) -> None:
        """Line by line, an interrupted cell's calls are over. So no later cell is ahead of them.

        `profile` is the folder in which the shell's own thread writes its history.
        """
        if not self._shells_own:  # The first call. Cells may have opened files since the import.
            self._held.take_over_all(but={profile, *outputs(), *self._run.exempt_paths})
        self._has_overtaken, self._shells_own = self._has_lines_ahead(), {profile}
        self._cell_has_calls, self._open_at_call = False, {}

    def may_go_back(self, ticket: int) -> bool:
        return ticket >= self._released and not self._run.has_given_up

    def forget_failures(self) -> None:
        """A cell has ended, and no later one goes back to any of its calls."""
        self._raised.clear()
        self._failed.clear()
        self._ended = self._latest = None
        self._note_tidying([], "")
        with hooks.unwatched:
            self.release(self._link.settled, [])

    def is_shells(self, path: str) -> bool:
        return is_within(path, self._shells_own)

    def saw_cell_end(self) -> None:
        """Its own calls' files are about to be published, all together."""
        self._cell_has_calls = False

    @property
    def _has_marks(self) -> bool:
        """At a plain prompt or under a test runner, no line runs ahead of a call."""
        return origin.has_script or origin.has_shell

    def _has_lines_ahead(self) -> bool:
        """Whether a cell has changed files after a call of its own, whose files may be missing."""
        then = self._open_at_call.copy()
        return self._has_overtaken or any(each.stamp() != then[each] for each in then)

    def _staying(
        self, ticket: int, ending: _Ending, kept: set[str]
    ) -> Callable[[int, int, str], bool]:
        """The function adds the path of each change that stays to `kept`."""
        tidyings = [t for t in self._tidyings.copy() if any(ticket in each for each in t.calls)]
        # Line by line these were never opened, so they are not flushed or closed either.
        needless = {each.path for each in ending.unwritten if each.calls.start > ticket}

        def stays(place: int, mark: int, path: str) -> bool:
            # With no call between, a later call's error that was caught has set the same mark.
            if mark < 2 * ending.ticket - 1 or place <= ending.place:
                is_kept = any(each.has(place, path) for each in tidyings)
            else:
                is_kept = path not in needless or place > ending.reopened.get(path, place)
            kept.update([path] * is_kept)
            return is_kept

        return stays

    def _note_tidying(self, calls: list[range], path: str) -> None:
        if self._tidying and self._tidying.calls != calls:
            self._tidying.stop, self._tidying = next_step(), None
        if calls:
            if not self._tidying:
                self._tidying = _Tidying(calls, next_step())
                self._tidyings.append(self._tidying)
            self._tidying.paths.add(path)

    def _before_loss(self, path: str) -> None:
        if self._is_behind():
            self._catch_up()
        if self._failed and not (self._raised or self._ended):
            raise RuntimeError(f"an earlier task has failed, and {path} could not be put back")

    def _wait_if_keeping(self) -> None:
        if (self._run.keeps or self._run.has_given_up) and self._is_behind():
            self._catch_up()

    def _note_if_ahead(self) -> None:
        if not self._has_run_ahead and self._is_behind():
            self._set_ahead(True)

    def _set_ahead(self, is_ahead: bool) -> None:
        self._has_run_ahead = is_ahead
        self._run.set_pending(is_ahead)

    def _begin_ending(self) -> _Ending:
        ticket, held = self._link.next_ticket, self._held
        if self._has_marks:
            self._run.mark(2 * ticket - 1)
        if held.open or held.opened:
            held.look(ticket, [])
        unwritten = {each: each.count_unwritten() for each in held.open.values()}
        stamps = {each: each.stamp() for each in unwritten}
        return _Ending(ticket, unwritten, place=next_step(), stamps=stamps)


@contextmanager
def _flushed(files: list[io.TextIOWrapper]) -> Iterator[None]:
    """They stay open as they go back, and a finalizer may yet add to one."""
    for file in files:
        with suppress(OSError):
            file.flush()
    yield
    for file in files:
        with suppress(OSError):
            file.seek(0, os.SEEK_END)
