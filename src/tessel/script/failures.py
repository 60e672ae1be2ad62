"""Tasks' exceptions, on their way to the script.

A failure is *seen* once it has been raised in the script. The earliest one that has not comes out
of the next barrier, or ends the run. One that is seen *stands*, unless the run ends with it: the
resume gets it too, and so takes the same branch.

A handler gets a failure only from its own call, or from a sync or barrier that the script asked
for. One that comes out of any other use is *late*: line by line it has ended the script already.
"""

import bisect
import inspect
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import NoReturn

from tessel.client.link import JobStopped, Link
from tessel.protocol.script import Report
from tessel.usercode import unsent
from tessel.usercode.catchers import TooLateToCatch
from tessel.usercode.sites import Sites, Split
from tessel.values import origin
from tessel.values.errors import CannotTravel, TaskMisuse, Unfit, met
from tessel.values.report import read_report

_ADVICE = (
    "No sync saw this exception. To carry on after it, catch it inside the task and return it. A"
    " `try` around the call catches it too, but makes each call wait."
)
_WENT_ON = "and the task has gone on past it. Mend that, or declare the Accumulate ReadWrite"


class TaskCrashed(RuntimeError):
    """A task's process ended under it: it crashed, or went over its memory or its timeout."""


class _Unseen(BaseException):
    """Ends a sync in place of a failure that could not reach the script."""


class Failures:
    def __init__(
        self, link: Link, sites: Sites, on_raise: Callable[[int], None], is_held: Callable[[], bool]
    ) -> None:
        """`is_held` is whether no more tasks can settle until the script has survived a failure."""
        self.raised: list[int] = []  #: Tickets that the script may or may not have caught.
        self.last_raised: Report | None = None
        self._link, self._sites, self._on_raise = link, sites, on_raise
        self._is_held = is_held
        self._reports: dict[int, Report] = {}
        self._dismissed: set[int] = set()
        self._groups: dict[int, list[int]] = {}  # By id.
        self._unseen: dict[int, Report] = {}
        self._errors: dict[int, BaseException] = {}
        self._fatal: set[int] = set()  # These end the run, even if the script gets past them.
        self._stray: set[int] = set()  # So do these, which were late, and count as unseen.
        self._catchable: dict[int, int] = {}  # By thread: the first ticket that is not late.
        self._timely: dict[int, int] = {}  # Those raised at their calls, with the next ticket then.
        self.awaited: dict[int, int] = {}  #: By ticket: the thread whose call waits for it.
        self._deaf: set[int] = set()  # Threads.
        self.may_stand = True  #: False once the run is ending.
        #: The failure that ends the run, if the script is going on past it; see `keep_going`.
        self.final: tuple[int, BaseException] | None = None
        self._standing: set[int] = set()
        self._by_site: dict[int, list[int]] = {}  # Tickets that have yet to stand.
        self._lock = threading.Lock()

    def add(self, report: Report) -> bool:
        """Take in a report, in program order. Return whether it is of a new failure."""
        with self._lock:
            self._reports[report.ticket] = report
            if split := self._sites.of_parts.get(report.ticket):
                split.failures.append(report.ticket)
                if len(split.failures) > 1:  # The first stands for them all.
                    return False
            if report.ticket not in self._errors and report.ticket not in self._dismissed:
                self._unseen[report.ticket] = report
                self._by_site.setdefault(report.site, []).append(report.ticket)
        return True

    def dismiss(self, tickets: Iterable[int]) -> None:
        """Line by line these calls are never made, so whatever they raise is not the script's."""
        for ticket in tickets:
            with self._lock:
                self._dismissed.add(ticket)
                self._unseen.pop(ticket, None)
            self._on_raise(ticket)

    @contextmanager
    def grouping(self, tickets: list[int]) -> Iterator[None]:
        """Line by line, the calls that come to this list stop at the first that fails."""
        self._groups[id(tickets)] = tickets
        try:
            yield
        finally:
            del self._groups[id(tickets)]

    def is_void(self, ticket: int) -> bool:
        """Whether a call is never made line by line. All before it must have settled."""
        if not self._reports:
            return False
        for group in list(self._groups.values()):
            if _is_among(ticket, group):
                failed = (each for each in list(self._reports) if each < ticket)
                if any(_is_among(each, group) for each in failed):
                    return True
        return ticket in self._dismissed

    def was_timely(self, ticket: int) -> bool:
        return ticket in self._timely

    @contextmanager
    def left_unseen(self) -> Iterator[None]:
        """For where Python discards exceptions. A failure ends the block, and is raised later."""
        self._deaf.add(thread := threading.get_ident())
        try:
            with suppress(_Unseen):
                yield
        finally:
            self._deaf.discard(thread)

    @contextmanager
    def catchable(self, since: int = 0) -> Iterator[None]:
        """Meanwhile, handlers may have the failures of this ticket and later ones."""
        outer = self._catchable.get(thread := threading.get_ident())
        self._catchable[thread] = since if outer is None else min(since, outer)
        try:
            yield
        finally:
            if outer is None:
                del self._catchable[thread]
            else:
                self._catchable[thread] = outer

    def forgive(self) -> None:
        """A notebook's cell has shown what was raised, so none of it ends the job."""
        self._fatal.clear()

    def is_seen(self, ticket: int) -> bool:
        return ticket in self._errors

    def raise_error(self, report: Report) -> NoReturn:
        if threading.get_ident() in self._deaf:
            raise _Unseen
        ticket, self.last_raised = report.ticket, report
        if ticket not in self._errors:
            error = self._rebuild(self._unseen.get(ticket, report))  # A fetch's may lack its data.
            if isinstance(error, Unfit | CannotTravel):
                error = met(error)
            is_fatal = isinstance(error, TaskMisuse | TooLateToCatch)
            is_late = ticket < self._catchable.get(threading.get_ident(), ticket + 1)
            if is_late and not is_fatal:
                error = self._sites.catchers.for_late(error, sys._getframe())
            if not isinstance(error, TaskMisuse | TooLateToCatch):
                self._let_stand(report)
            with self._lock:
                self._errors[ticket] = error
                self._unseen.pop(ticket, None)
            self._on_raise(ticket)
            if split := self._sites.of_parts.get(ticket):
                self.dismiss(later for later in split.logs if later > ticket)
            if is_fatal:
                self._fatal.add(ticket)
            elif is_late and origin.has_script:  # Compiled code may swallow it, as `hasattr` does.
                self._stray.add(ticket)
            else:
                self.raised.append(ticket)
        raise self._errors[ticket].with_traceback(None)

    def retry_on_resume(self, ending: BaseException | None) -> None:
        """The run ends with this error. The failures that the script has got past may stand."""
        if self._reports or self._errors:
            causes = {id(each) for each in with_causes(ending, sys.exception())}
            lasting = self._errors.keys() - self._fatal - self._stray
            caught = {each for each in lasting if id(self._errors[each]) not in causes}
            with self._lock:
                first = min({*self._errors, *self._unseen} - caught, default=0)
            with suppress(JobStopped):
                self._link.retry([*caught], first)

    def sweep(self) -> None:
        """Let go of the frames of errors that the script has caught and dropped."""
        for ticket in self._errors.keys() - self._fatal - self._stray:
            _clear_own_frames(self._errors[ticket])  # Some refer to the error.
            if sys.getrefcount(self._errors[ticket]) <= 2:
                self._errors[ticket].with_traceback(None)

    def is_from_task(self, error: BaseException) -> bool:
        return isinstance(error, _Unseen) or any(error is one for one in [*self._errors.values()])

    def unwinding(self) -> int:
        """In a handler or clean-up, return the ticket of a failure that may end the run. Else 0."""
        return self.last_raised.ticket if self.last_raised and sys.exception() is not None else 0

    def of_result(self, version: int) -> Report | None:
        """Return the failure of the task whose first result this is, if that has been reported."""
        report = self._reports.get(version - 1)
        return report if report and report.failed else None

    def report_of(self, ticket: int) -> Report | None:
        return self._reports.get(ticket)

    def is_misuse(self, ticket: int) -> bool:
        report = self._reports.get(ticket)
        failure = read_report(report.data).failure if report and report.data else None
        return bool(failure and failure.type_name in (TaskMisuse.__name__, Unfit.__name__))

    def earliest_unseen(self) -> Report | None:
        with self._lock:
            return next(iter(self._unseen.values()), None)

    def is_anothers(self, ticket: int) -> bool:
        """Whether another thread's call is waiting to hand this failure to its own handlers."""
        return self.awaited.get(ticket, thread := threading.get_ident()) != thread

    def is_raised_by_its_call(self, ticket: int) -> bool:
        return self.is_anothers(ticket) or self.was_timely(ticket)

    def wait_for_first(self) -> Report | None:
        """Wait for every task so far, or only until one has an unseen failure, and return that."""
        link, end = self._link, self._link.next_ticket

        def is_over() -> bool:
            report = self.earliest_unseen()
            return link.settled > (report.ticket if report else end - 1)

        link.wait_until(is_over)
        return self.earliest_unseen()

    def ticket_of(self, error: BaseException | None) -> int | None:
        """Return the task at which this exception stops the run, if the script has not gone on."""
        ticket = next((ticket for ticket, known in self._errors.items() if known is error), None)
        is_passed = ticket in self._timely and self._timely[ticket] < self._link.next_ticket
        return None if is_passed else ticket

    def note_timely(self, ticket: int) -> None:
        """This failure is raised at its call, so any later call is made line by line too."""
        if ticket not in self._fatal:
            self._timely[ticket] = self._link.next_ticket

    def earliest_fatal(self, ending: BaseException | None) -> tuple[int, BaseException] | None:
        """Return the first failure that a sequential run would not have got past."""
        if self.final:
            return self.final
        last = self.ticket_of(ending)
        found = [
            (ticket, error)
            for ticket, error in self._errors.items()
            if ticket == last or ticket in self._fatal or ticket in self._stray
        ]
        if (report := self.earliest_unseen()) is not None:
            error = self._rebuild(report)
            if not isinstance(error, TaskMisuse | TaskCrashed):
                _add_note(error, _ADVICE)
            found.append((report.ticket, error))
        first = min(found, key=lambda pair: pair[0], default=None)
        if first and ending is None and first[0] in self._stray:
            del self._errors[first[0]]  # It counts as unseen, so nothing after its call is shown.
            self._stray.remove(first[0])
        return first

    def end_with(self, final: tuple[int, BaseException]) -> None:
        """The next run tries it again, and all later ones, even if this one is killed."""
        self.retry_on_resume(final[1])
        self.final = final

    def drop(self, error: BaseException) -> Report | None:
        """The script goes on though no handler has caught this. Return its report, if any."""
        ticket = next((ticket for ticket, known in self._errors.items() if known is error), 0)
        self._stray.update([ticket] * bool(ticket))
        return self._reports.get(ticket) or (self.last_raised if ticket else None)

    def uncaught_from(self, first: int) -> set[int]:
        """Return the tickets of this failure, and of the later ones that no handler has had."""
        last = [self.last_raised.ticket] if self.last_raised and not self.final else []
        return {each for each in (first, *last, *self._unseen, *self._stray) if each >= first}

    def _let_stand(self, report: Report) -> None:
        """The line's other failures go with it, or a loop would wait for the heads for each."""
        may_stand = self.may_stand and origin.has_script and not self.final
        if may_stand and report.ticket not in self._standing:
            with self._lock:
                tickets = [report.ticket, *self._by_site.pop(report.site, ())]
            self._link.let_stand(tickets)
            self._standing.update(tickets)

    def _rebuild(self, report: Report) -> BaseException:
        if split := self._sites.of_parts.get(report.ticket):
            report = self._earliest_of_parts(split, report)
        error, log = _error_and_log(report)
        sites = self._sites.of_replays.get(report.ticket)
        site = self._sites.by_number[sites[max(log, 0)] if sites else report.site]
        error = error if error is not None else TaskCrashed(f"task {site.name}: {report.crash}")
        error = unsent.in_place_of(error, site.function)
        _add_note(error, site.note())
        if isinstance(error, Unfit | CannotTravel):
            error.sites = (site.number,)
        elif log >= 0 and site.acts_after_updates and not isinstance(error, TaskMisuse):
            problem = f"an update by {site.name} raises {error!r}, {_WENT_ON}"
            error.__cause__ = unfit = Unfit(problem, [site.number])
            unfit.is_of_a_value = True
            _add_note(unfit, site.note())
        return error

    def _earliest_of_parts(self, split: Split, report: Report) -> Report:
        """A replay that was submitted later may hold the log of an earlier call."""

        def log_of(ticket: int) -> int:
            return split.logs[ticket][max(_error_and_log(self._reports[ticket])[1], 0)]

        def wait(ticket: int) -> None:  # `Link.wait` would let later tasks' writes be made.
            self._link.wait_until(lambda: self._link.settled > ticket or self._is_held())

        wait(report.ticket)
        if not split.failures:
            return report
        log = log_of(split.failures[0])
        wait(max(ticket for ticket, logs in split.logs.items() if logs[0] <= log))
        return self._reports[min(split.failures, key=log_of)]


def _clear_own_frames(error: BaseException) -> None:
    for frame, _ in traceback.walk_tb(error.__traceback__):
        is_own = frame.f_globals.get("__name__", "").startswith("tessel.")
        if is_own and not frame.f_code.co_flags & inspect.CO_GENERATOR:
            with suppress(RuntimeError):  # It is still running.
                frame.clear()


def _is_among(ticket: int, tickets: list[int]) -> bool:
    return bisect.bisect_left(tickets, ticket) < bisect.bisect_right(tickets, ticket)


def with_causes(*errors: BaseException | None) -> list[BaseException]:
    found = [error for error in errors if error is not None]
    for error in found:  # The list grows as it is read.
        inner = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
        for cause in error.__cause__, error.__context__, *inner:
            if cause is not None and not any(cause is known for known in found):
                found.append(cause)
    return found


def _error_and_log(report: Report) -> tuple[BaseException | None, int]:
    """Return a task's exception and, for a replay, which of its logs raised that. Else -1."""
    error = read_report(report.data).error if report.data else None
    return error, vars(error).pop("tessel_log", -1) if error is not None else -1


def _add_note(error: BaseException, note: str) -> None:
    # Not `add_note`, which a frozen dataclass would refuse.
    vars(error)["__notes__"] = [*vars(error).get("__notes__", ()), note]
