"""Many calls that stand for one expression: all are submitted before the first is awaited."""

import contextlib
from collections.abc import Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.client.link import Link
from tessel.script.failures import Failures
from tessel.script.gating import loader
from tessel.script.mapping import Callee
from tessel.script.printing.output import Output
from tessel.usercode.gating import sources
from tessel.usercode.sites import Sites

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

__tessel__ = None  # What the user's generators yield to this module need not be synced.


class Mapper:
    def __init__(
        self, link: Link, waiter: "Waiter", sites: Sites, failures: Failures, output: Output
    ) -> None:
        self._link, self._waiter, self._sites = link, waiter, sites
        self._failures, self._output = failures, output
        self.is_uncaught, self.grouping = sites.catchers.is_uncaught, failures.grouping

    def map(self, callee: Callee, calls: Iterator[tuple[Any, ...]], caller: FrameType) -> list[Any]:
        """Only a task's calls, where the script could have made them itself, give futures."""
        is_plain = callee.is_marked and not loader.is_ungated(caller)
        is_plain = is_plain and self.is_uncaught(caller)
        line, tickets, results = _users_frame(caller), list[int](), list[Any]()
        with self.grouping([] if is_plain else tickets):
            try:
                for args in calls:
                    with self.noting(tickets, line):
                        results.append(self.call(callee, args, line))
            except Exception:  # Line by line, an earlier call's exception would have come first.
                self.wait(results, tickets)
                raise
            if tickets and self._waiter.aliases.mortal_ticket >= tickets[0]:
                self._link.wait()  # The script may drop those arguments next.
                is_plain = False
            return results if is_plain else self.wait(results, tickets)

    def call(self, callee: Callee, args: tuple[Any, ...], line: FrameType) -> Any:
        return self._waiter.caller.call(
            callee.task, callee.with_args(args), dict(callee.kwargs), line
        )

    @contextlib.contextmanager
    def noting(self, tickets: list[int], line: FrameType) -> Iterator[None]:
        """Add the tickets of the calls made meanwhile. Those made for `line` do not wait."""
        before = self._link.next_ticket
        self._sites.mapping.append(line)
        try:
            yield
        finally:
            self._sites.mapping.remove(line)
            tickets += range(before, self._link.next_ticket)

    def wait(self, results: list[Any], tickets: list[int]) -> list[Any]:
        """Return the values, or raise as if the calls had stopped at the first that fails."""
        try:
            with self._failures.catchable(since=min(tickets, default=0)):
                values: list[Any] = self._waiter.sync(results, paths=False, explicit=True)
        except BaseException as error:
            if (failed := self._failures.ticket_of(error)) is not None:
                later = [ticket for ticket in tickets if ticket > failed]
                self._output.void(later)
                self._failures.dismiss(later)
            raise
        return values


def _users_frame(caller: FrameType) -> FrameType:
    frame: FrameType | None = caller
    while frame is not None and not sources.is_users(frame.f_code.co_filename):
        frame = frame.f_back
    return frame or caller
