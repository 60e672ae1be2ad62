"""Writes that cannot wait for a call's ticket, and so go straight to the script.

While a call runs, a helper's new files are that call's. But if a timer may have woken it, the
next attempt would not make them again, so the script is told. So it is of what a helper adds to a
log, of any other write between units, and of a polling call's files, which it may be waiting for.
"""

import os
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from stat import S_ISREG

from tessel.protocol.files import Late, LateWrite
from tessel.trees.sights import SMALL_FILE_BYTES
from tessel.worker.files.footprint import How
from tessel.worker.files.open_files import Log
from tessel.worker.files.table import DECLARED, REMOVED, WRITTEN, Entry
from tessel.worker.files.view import View
from tessel.worker.processes import has_timer, is_running, open_for_writing, threads_of

_POLL_SECONDS = 0.05
#: A call's files are offered once it has polled in so many of those, and then ever more rarely.
_FIRST_OFFER, _LONGEST_PAUSE, _MAX_OFFERS = 4, 128, 64


@dataclass
class _Followed:
    """A file that a call has handed over, and that a helper still has open."""

    path: str
    descriptor: int
    status: os.stat_result
    start: bytes


class LateWrites:
    """It is also the context in which a unit runs."""

    def __init__(self) -> None:
        self.send: Callable[[LateWrite], None] = lambda _: None
        self.logs: list[Log] = []  #: Those that this process has open.
        self._lock = threading.Lock()
        self._view: View | None = None
        self._helpers: dict[int, tuple[str, int]] = {}  # By id: a name, and a call's ticket.
        self._programs: set[int] = set()
        self._followed: list[_Followed] = []
        self._sent: dict[str, int] = {}  # Sizes, of files that were opened between units.
        self._ticket = self._polls = self._polling = 0
        self._is_idle = self._offers = False

    def watch(self, view: View, name: str, number: int, *, is_program: bool) -> None:
        """A task ends, and this program or thread goes on."""
        self._start(view)
        with self._lock:
            self._helpers.setdefault(number, (name, self._ticket))
            self._programs.update([number] * is_program)

    def offer_signals(self, view: View) -> None:
        """The script has a thread, which may be waiting for a running task's file."""
        self._start(view)
        self._offers = True

    def begin_call(self, ticket: int) -> None:
        if self._view and self._helpers:
            with self._lock, self._view.table:
                self._send_additions()
                self._view.table.set_timed(self._timed())
        self._ticket, self._polling = ticket, 0

    def hand_over(self, path: str, private: str, start: int | None, *, is_timed: bool) -> None:
        """A call's ticket gets a file, or what was added to it from `start` on."""
        if is_timed:
            self._tell(Late.TIMED, path, b"" if start is None else _read(private, start))
        is_own = any(log.path == path for log in self.logs)
        if self._programs and not is_own and self._is_held(status := os.lstat(private)):
            descriptor = os.open(private, os.O_RDONLY)
            start_bytes = os.pread(descriptor, min(status.st_size, SMALL_FILE_BYTES), 0)
            self._followed.append(_Followed(path, descriptor, status, start_bytes))

    def __enter__(self) -> None:
        if self._view and self._helpers:
            with self._lock, self._view.table:
                self._check(self._view)
                if self._sent:
                    for path, size in self._sent.items():
                        self.hand_over(path, self._view.root + path, size, is_timed=False)
                    self._view.mirror.clear()
                    self._view.clear()
                self._is_idle, self._sent = False, {}
        self._is_idle = False

    def __exit__(self, *_: object) -> None:
        if self._view and self._helpers:
            with self._lock, self._view.table:
                self._send_additions()
                for each in [each for each in self._followed if not self._is_held(each.status)]:
                    self._followed.remove(each)
                    os.close(each.descriptor)
        self._is_idle = True

    def _start(self, view: View) -> None:
        if self._view is None:
            self._view = view
            threading.Thread(target=self._run, args=[view], name="tessel", daemon=True).start()

    def _run(self, view: View) -> None:
        with view.table:
            while True:
                time.sleep(_POLL_SECONDS)
                with self._lock, suppress(OSError):  # A file may go at any time.
                    self._check(view)

    def _check(self, view: View) -> None:
        if self._is_idle:
            self._send_additions()
            self._send_idle_writes(view)
        elif self._offers and self._polls != view.table.polls:
            self._polls, self._polling = view.table.polls, self._polling + 1
            is_due = self._polling.bit_count() == 1 or self._polling % _LONGEST_PAUSE == 0
            if is_due and self._polling >= _FIRST_OFFER:
                self._send_signals(view)

    def _send_additions(self) -> None:
        for each in self._followed:
            old, each.status = each.status, os.fstat(each.descriptor)
            if (old.st_size, old.st_mtime_ns) == (each.status.st_size, each.status.st_mtime_ns):
                continue
            if os.pread(each.descriptor, len(each.start), 0) != each.start:
                self._tell(Late.LOST, each.path)
            link = f"/proc/self/fd/{each.descriptor}"
            self._send_range(each.path, link, old.st_size, each.status.st_size)

    def _send_idle_writes(self, view: View) -> None:
        for log in self.logs:
            old, log.status = log.status, os.stat(log.place)
            self._send_range(log.path, log.place, old.st_size, log.status.st_size)
        for path, entry in _written(view):
            if entry.flags & (REMOVED | (WRITTEN - 1) - How.LOOKED) != How.APPENDED:
                self._tell(Late.LOST, path)
                continue
            start = self._sent.get(path, entry.found.size if entry.found else 0)
            self._sent[path] = os.stat(view.root + path).st_size
            self._send_range(path, view.root + path, start, self._sent[path])

    def _send_signals(self, view: View) -> None:
        new = [path for path, entry in _written(view) if not entry.found]
        for path in new[-_MAX_OFFERS:]:
            status = os.lstat(private := view.root + path)
            if S_ISREG(status.st_mode) and status.st_size <= SMALL_FILE_BYTES and self._polling:
                self._tell(Late.SIGNAL, path, _read(private, 0))

    def _send_range(self, path: str, place: str, start: int, end: int) -> None:
        if end < start:
            self._tell(Late.LOST, path)
        for at in range(start, end, SMALL_FILE_BYTES):
            self._tell(Late.ADDED, path, _read(place, at)[: end - at])

    def _tell(self, how: Late, path: str, data: bytes = b"") -> None:
        name, starter = next(reversed(self._helpers.values()), ("", self._ticket))
        starter = self._ticket if how is Late.SIGNAL else starter
        self.send(LateWrite(how, self._ticket, os.fsencode(path), data, name, starter))

    def _is_held(self, status: os.stat_result) -> bool:
        for link, _ in (each for pid in self._programs for each in open_for_writing(pid)):
            with suppress(OSError):
                if os.path.samestat(os.stat(link), status):
                    return True
        return False

    def _timed(self) -> list[int]:
        """A timer of any of a program's threads or children may wake the others."""
        for number in [each for each in self._helpers if not is_running(each)][:-1]:
            del self._helpers[number]
        self._programs &= self._helpers.keys()
        groups = [[*threads_of(pid)] for pid in self._programs]
        groups += ([f"/proc/self/task/{each}"] for each in self._helpers.keys() - self._programs)
        timed = (each for group in groups if any(map(has_timer, group)) for each in group)
        return [int(os.path.basename(each)) for each in timed]


def _written(view: View) -> Iterable[tuple[str, Entry]]:
    for path, entry in view.table.entries():
        if entry.flags & (WRITTEN | DECLARED) == WRITTEN and os.path.lexists(view.root + path):
            yield path, entry


def _read(place: str, start: int) -> bytes:
    with open(place, "rb", buffering=0) as file:
        return os.pread(file.fileno(), SMALL_FILE_BYTES, start)


LATE_WRITES = LateWrites()
