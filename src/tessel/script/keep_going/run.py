"""A run's way past its first failure, and back to it at the end."""

import sys
import traceback
from types import FrameType, TracebackType

from tessel import undo
from tessel.client.link import Link
from tessel.paths import Files
from tessel.paths.hooks import unwatched
from tessel.script.failures import Failures
from tessel.script.keep_going import summary, witnesses
from tessel.script.keep_going.skipper import Incomplete, Skipper
from tessel.script.printing.output import Output
from tessel.script.start import stranded
from tessel.system.removal import remove
from tessel.usercode.catchers import Catchers
from tessel.usercode.gating import skips, sources, turns
from tessel.values.errors import CannotTravel, TaskMisuse

_BEGUN = "a call has failed. The run goes on with those that do not depend on it"


class KeepGoing:
    def __init__(
        self,
        link: Link,
        failures: Failures,
        files: Files,
        output: Output,
        catchers: Catchers,
        folder: str,
    ) -> None:
        """`folder` is for the outputs that line by line are never made."""
        self._link, self._failures, self._files, self._output = link, failures, files, output
        self._catchers = catchers
        self._skipper = skips.listener = Skipper(self._is_failure, self._go_past)
        self._traceback: TracebackType | None = None  # Of the first failure.
        self._account = summary.Account(folder, self._skipper.skipped)

    def on_raise(self) -> None:
        turns.clauses.are_live = True

    def is_unwitnessed(self) -> bool:
        """Whether no code of the user's would see what a failure that is raised here has left."""
        frame = sys._getframe()
        return not (self._catchers.find(frame) or witnesses.cleanup_around(frame))

    def ending(self, error: BaseException | None) -> BaseException | None:
        """The script has ended with this. Return what it ends with line by line."""
        account, refusal = self._account, self._skipper.refusal
        if refusal and refusal[0] is error:
            account.left = refusal[1:]
        elif error is not None:
            frames = traceback.extract_tb(error.__traceback__)
            lines = [f"{f.filename}:{f.lineno}" for f in frames if sources.is_users(f.filename)]
            account.left = (lines[-1], "") if lines else None
        if (final := self._failures.final) is None:
            return error
        self._note_error(error)
        return final[1].with_traceback(self._traceback or final[1].__traceback__)

    def finish_calls(self, ticket: int) -> None:
        """This failure ends the run. Wait for the other calls, and save what they have made."""
        account = self._account
        self._begin(ticket)
        self._link.wait()
        account.failed = self._failures.uncaught_from(ticket)
        with unwatched:
            try:
                with undo.paused():
                    remove(account.folder)
                account.files = self._files.past_failure.save(ticket, account.folder)
                with undo.paused():
                    account.has_text = self._output.save_held(f"{account.folder}/{summary.TEXT}")
            except OSError as error:
                account.trouble = str(error)

    def sum_up(self) -> None:
        """The master has gone, so the logbook is complete."""
        if self._account.failed:
            with unwatched, undo.paused():
                self._link.on_notice(self._account.text(self._link.ready()))

    def _is_failure(self, error: BaseException) -> bool:
        """After a turn has been left, any error may come of that."""
        if isinstance(error, TaskMisuse | CannotTravel) or not isinstance(error, Exception):
            return False
        return bool(self._failures.final or self._failures.is_from_task(error))

    def _go_past(self, error: BaseException, frame: FrameType) -> str:
        failures = self._failures
        if why := witnesses.handler_around(frame, self._catchers):
            return why
        if not failures.final and (why := self._leave_line_by_line(error, frame)):
            return why
        if report := failures.drop(error):
            self._files.past_failure.spoil(report)
        self._note_error(error)
        return ""

    def _leave_line_by_line(self, error: BaseException, frame: FrameType) -> str:
        """Return what stands in the way, if anything."""
        link, failures = self._link, self._failures
        if why := witnesses.cleanup_around(frame):
            return why
        if self._files.programs.are_running() or stranded.has_threads():
            return "a program or thread of the script's is running, and must see no later turn"
        if (own := failures.ticket_of(error)) is None:
            return "a handler has called tasks since the failure"
        link.wait_aside(lambda: link.settled > own or bool(failures.earliest_unseen()))
        final = failures.earliest_fatal(error)
        assert final is not None
        if why := self._files.past_failure.obstacle(final[0]):
            return why
        self._traceback = _whole(error, frame) if final[1] is error else None
        failures.end_with(final)
        self._files.past_failure.leave_line_by_line(final[0])
        self._output.end_at(final[0])
        self._begin(final[0])
        return ""

    def _begin(self, ticket: int) -> None:
        if not self._account.has_begun:
            self._account.has_begun = True
            self._files.past_failure.begin(ticket)
            if self._failures.final or self._link.settled < self._link.next_ticket:
                self._link.on_notice(_BEGUN)

    def _note_error(self, error: BaseException | None) -> None:
        is_own = isinstance(error, Exception) and not self._failures.is_from_task(error)
        if error and is_own and type(error) is not Incomplete:
            frames = traceback.extract_tb(error.__traceback__)
            last = [each for each in frames if sources.is_users(each.filename)][-1:]
            text = traceback.format_exception_only(error)[0].strip()
            self._account.errors.update((f"{f.filename}:{f.lineno}", text) for f in last)


def _whole(error: BaseException, frame: FrameType) -> TracebackType | None:
    """Return the traceback that an error would get on its way out of this frame."""
    entry, outer = error.__traceback__, frame.f_back
    while outer is not None and outer.f_globals.get("__name__") != "tessel.script.start.runner":
        entry, outer = TracebackType(entry, outer, outer.f_lasti, outer.f_lineno), outer.f_back
    return entry
