"""Cells and interrupts, in IPython and Jupyter.

A cell ends when its tasks have, and shows a failure that no sync saw as its own. An interrupt stops
the cell and cancels its unfinished calls. Either way the cell goes back to that call; see
`script.cuts`. If it cannot, or raises `KeyboardInterrupt` itself, it is *abandoned*: its tasks run
on, and later cells do not wait for them.

The job goes on afterwards, so an interrupt must not land in the middle of Tessel's bookkeeping.
There it is put off: until the next call of a task begins, or until a repeat of the signal finds the
cell somewhere safe.
"""

import os
import signal
import threading
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any, NoReturn

from tessel.ambient import figures
from tessel.client.link import JobStopped, Link
from tessel.paths import hooks
from tessel.system.conditions import Condition
from tessel.system.own_time import time
from tessel.usercode.gating import sources
from tessel.values.modules import is_tessel_file

if TYPE_CHECKING:
    from tessel.script.session import Session

_REPEAT_SECONDS, _PUBLISH_SECONDS = 0.005, 0.05
# Bookkeeping takes microseconds. What takes this long is encoding or a library, and can be stopped.
_PATIENCE_SECONDS = 2.0


class Cells:
    def __init__(self, shell: Any, session: "Session") -> None:
        self._shell, self._session = shell, session
        self._put_off: tuple[float, Callable[..., Any]] | None = None  # When, and `Session.call`.
        self._expects_repeat = self._has_stopped = False
        self._was_signalled = self._is_deaf = False
        self._between, self._next_cell = threading.Lock(), threading.Event()
        self._late_errors: list[BaseException] = []
        shell.events.register("pre_execute", self._begin)
        shell.events.register("pre_run_cell", self._take_over)
        shell.events.register("post_run_cell", self._end)
        with hooks.unwatched:
            self._profile = os.path.realpath(shell.profile_dir.location)
        self._take_over(None)
        self._begin()

    def _take_over(self, info: object) -> None:
        """Not for a silent request, which has no `_end` to start the publishing again."""
        with self._between:
            self._next_cell.set()
        self._session.begin_cell(self._profile)

    def _begin(self) -> None:
        """A kernel puts Python's own handler back before each cell."""
        self._forget_interrupt()
        self._expects_repeat = self._was_signalled = False
        if _is_main_thread() and signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, self._on_interrupt)

    def _end(self, result: Any) -> None:
        if self._has_stopped or result is None:
            return
        try:
            errors = self._finish(result.error_in_exec)
            figures.show_left()
        except BaseException as raised:
            errors = [raised]
        errors, self._late_errors = self._late_errors + errors, []
        for error in errors:
            if isinstance(error, JobStopped):
                self._has_stopped = True
                self._session.stop_cells()
            if isinstance(error, KeyboardInterrupt):
                self._session.abandon_cell()
            result.error_in_exec = result.error_in_exec or error  # So that "Run All" stops here.
            self._shell.showtraceback((type(error), error.with_traceback(None), None))
        if self._session.is_unpublished and not self._has_stopped:
            self._next_cell.set()
            self._next_cell = until = threading.Event()
            threading.Thread(target=self._publish, args=[until], name="tessel", daemon=True).start()

    def _finish(self, shown: BaseException | None) -> list[BaseException]:
        """Wait for a cell's tasks, or cancel them. Return the errors that are yet to be shown."""
        session, errors = self._session, list[BaseException]()
        if not isinstance(shown, KeyboardInterrupt):
            try:
                session.await_cell()
            except KeyboardInterrupt as interrupt:
                errors.append(interrupt)
        is_interrupted = errors or isinstance(shown, KeyboardInterrupt)
        try:
            self._is_deaf = True  # One that came now would leave later lines' changes in place.
            is_cancelled = is_interrupted and self._was_signalled and session.cancel_cell()
            if is_interrupted and not is_cancelled:
                session.abandon_cell()
            self._is_deaf = bool(is_cancelled or session.find_cut(shown))
            return errors + session.end_cell(shown)
        finally:
            self._is_deaf = False

    def _publish(self, until: threading.Event) -> None:
        """Leave the files of tasks that end between cells to the user, who may change them."""
        while self._session.is_unpublished and not until.wait(_PUBLISH_SECONDS):
            with self._between:
                try:
                    if not until.is_set():
                        self._session.publish_done()
                except BaseException as error:
                    return self._late_errors.append(error)

    def _on_interrupt(self, number: int, frame: FrameType | None) -> None:
        is_repeat, self._expects_repeat = self._expects_repeat, False
        if self._is_deaf or (is_repeat and self._put_off is None):
            return  # A call has raised it meanwhile.
        waited = time.monotonic() - self._put_off[0] if self._put_off else 0.0
        with hooks.unwatched:
            is_safe = _may_interrupt(
                frame, is_overdue=waited > _PATIENCE_SECONDS, is_end_due=self._session.is_cell_busy
            )
        if is_safe:
            self._interrupt()
        if self._put_off is None:
            self._put_off = time.monotonic(), self._session.call
            self._session.call = self._call_when_interrupted  # type: ignore[method-assign]
        given = threading.get_ident(), number, self._put_off
        threading.Thread(None, self._repeat, "tessel-interrupt", given, daemon=True).start()

    def _repeat(self, thread: int, number: int, put_off: object) -> None:
        time.sleep(_REPEAT_SECONDS)
        if self._put_off is put_off:  # Or it has been raised, and this might reach the next cell.
            self._expects_repeat = True
            signal.pthread_kill(thread, number)

    def _call_when_interrupted(self, *arguments: Any, **keywords: Any) -> Any:
        if not _is_main_thread():
            return type(self._session).call(self._session, *arguments, **keywords)
        self._interrupt()

    def _interrupt(self) -> NoReturn:
        self._forget_interrupt()
        self._was_signalled = True
        self._session.saw_interrupt()
        raise KeyboardInterrupt

    def _forget_interrupt(self) -> None:
        put_off, self._put_off = self._put_off, None
        if put_off is not None:
            self._session.call = put_off[1]  # type: ignore[method-assign]


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _may_interrupt(frame: FrameType | None, *, is_overdue: bool, is_end_due: bool) -> bool:
    """Say whether the user's code is nearer than Tessel's, or Tessel's is simply waiting.

    Between a cell's last line and its end, IPython would swallow the interrupt, or skip that end.
    """
    # Python 3.11 gives some loops' jumps no line, and IPython cannot show such a traceback.
    is_unsafe = frame is not None and frame.f_lineno is None
    while frame is not None and not sources.is_users(frame.f_code.co_filename):
        if frame.f_code is Link._wait.__code__:
            break
        if frame.f_code in (Link._send.__code__, Link.flush.__code__):
            return False  # Calls, or half a message, would be lost.
        if frame.f_code is not Condition.wait.__code__:
            is_unsafe = is_unsafe or is_tessel_file(frame.f_code.co_filename)
        frame = frame.f_back
    return is_overdue or not (is_unsafe or (frame is None and is_end_due))
