"""Tasks' exceptions, on their way to the script.

A failure is *seen* once it has been raised in the script. The earliest one that has not comes out
of the next barrier, or ends the run.
"""

import threading
from collections.abc import Callable
from typing import NoReturn

from tessel.script.gating import loader
from tessel.script.sites import Sites
from tessel.values.errors import TaskMisuse
from tessel.values.report import read_report
from tessel.wire.script import Report

_ADVICE = (
    "No sync saw this exception. To catch it, put `try` straight around the call, inside any loop,"
    " or around a tessel.sync of its result."
)
_MISSING_FILE = "If a task writes or reads this file undeclared, `tessel run --check` will say."


class TaskCrashed(RuntimeError):
    """A task's process ended under it: it crashed, or went over its memory or its timeout."""


class Failures:
    def __init__(self, sites: Sites, on_raise: Callable[[int], None]) -> None:
        self.raised: list[int] = []  #: Tickets that the script may or may not have caught.
        self._sites, self._on_raise = sites, on_raise
        self._unseen: dict[int, Report] = {}
        self._errors: dict[int, BaseException] = {}
        self._fatal: set[int] = set()  # These end the run, even if the script gets past them.
        self._lock = threading.Lock()

    def add(self, report: Report) -> None:
        with self._lock:
            if report.ticket not in self._errors:
                self._unseen[report.ticket] = report

    def raise_error(self, report: Report, *, implicit: bool = False) -> NoReturn:
        """`implicit` is whether it comes out of an ordinary use of a value."""
        ticket = report.ticket
        if ticket not in self._errors:
            error = self._rebuild(report)
            with self._lock:
                self._errors[ticket] = error
                self._unseen.pop(ticket, None)
            self._on_raise(ticket)
            # Python or a library may swallow it, as `hasattr` and `for` do with some kinds.
            is_stray = implicit and loader.has_script and not self._sites.may_be_caught()
            if is_stray or isinstance(error, TaskMisuse):
                self._fatal.add(ticket)
            else:
                self.raised.append(ticket)
        raise self._errors[ticket].with_traceback(None)

    def earliest_unseen(self) -> Report | None:
        with self._lock:
            return next(iter(self._unseen.values()), None)

    def ticket_of(self, error: BaseException | None) -> int | None:
        return next((ticket for ticket, known in self._errors.items() if known is error), None)

    def earliest_fatal(self, ending: BaseException | None) -> tuple[int, BaseException] | None:
        """Return the first failure that a sequential run would not have got past."""
        found = [
            (ticket, error)
            for ticket, error in self._errors.items()
            if error is ending or ticket in self._fatal
        ]
        if (report := self.earliest_unseen()) is not None:
            error = self._rebuild(report)
            if not isinstance(error, TaskMisuse | TaskCrashed):
                _add_note(error, _ADVICE)
            found.append((report.ticket, error))
        return min(found, key=lambda pair: pair[0], default=None)

    def _rebuild(self, report: Report) -> BaseException:
        error = read_report(report.data).error if report.data else None
        log = vars(error).pop("tessel_log", 0) if error is not None else 0
        site = self._sites.by_number[
            self._sites.of_replays.get(report.ticket, [report.site] * (log + 1))[log]
        ]
        error = error if error is not None else TaskCrashed(f"task {site.name}: {report.crash}")
        if isinstance(error, FileNotFoundError):
            _add_note(error, _MISSING_FILE)
        _add_note(error, f"The task {site.name} was called here:\n{site}")
        return error


def _add_note(error: BaseException, note: str) -> None:
    # Not `add_note`, which a frozen dataclass would refuse.
    vars(error)["__notes__"] = [*vars(error).get("__notes__", ()), note]
