"""Ends of the process that skip Python's own: `os._exit`, `os.abort`, and `os.exec`.

The first and last can give status 0, so the job is finished first. `multiprocessing` ends its
children so.
"""

import ctypes
import functools
import os
import shutil
import sys
import threading
from types import FrameType
from typing import TYPE_CHECKING, Any, NoReturn

from tessel.script import engine
from tessel.script.start import runner

if TYPE_CHECKING:
    from tessel.script.session import Session

_real_exit, _real_abort = os._exit, os.abort
_BUSY_MODULES = "tessel.script.session", "tessel.client.link", "tessel.script.calls"


class _Ending:
    """Stands in for a function of `os`, and travels to workers as that."""

    def __init__(self, session: "Session", name: str) -> None:
        self._session, self._function = session, getattr(os, name)
        self._process = os.getpid()
        functools.update_wrapper(self, self._function)
        self.__module__ = "os"

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        session, first = self._session, next(iter((*args, *kwargs.values())), None)
        if engine.current is session:
            session.end_draft()
        if engine.current is session and session.has_calls:
            if self._function is _real_abort:
                if not _is_in_mid_step():
                    session.note_end(SystemExit(1))
            elif self._function is not _real_exit:
                if isinstance(first, int) or (first and shutil.which(os.path.abspath(first))):
                    _finish(session, 0)
            elif isinstance(first, int) and not (first % 256 and session.is_resumable):
                _finish(session, first)
            elif isinstance(first, int) and not _is_in_mid_step():
                session.note_end(SystemExit(first))
        if engine.current is not session and os.getpid() == self._process:
            ctypes.CDLL(None).fflush(None)  # The commit's last step waits for this.
        return self._function(*args, **kwargs)

    def __reduce__(self) -> str:
        return str(self._function.__name__)


def watch(session: "Session") -> None:
    for name in "_exit", "abort", "execv", "execve":
        function, wrapped = getattr(os, name), _Ending(session, name)
        for holder in os, sys.modules["__main__"]:  # It may have taken the function by name.
            if getattr(holder, name, None) is function:
                setattr(holder, name, wrapped)


def _finish(session: "Session", status: int) -> None:
    """Return only if the process may end as the script has asked."""
    from tessel.client.link import JobStopped

    wanted = SystemExit(status)
    if _is_in_mid_step():
        if status % 256:
            return
        _fail(JobStopped("the process was ended with its job unfinished; run it again to resume"))
    if (error := session.finish(wanted)) is not wanted:
        _fail(error)


def _is_in_mid_step() -> bool:
    """Whether this is another thread, or a signal's handler that has interrupted Tessel."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") not in _BUSY_MODULES:
        frame = frame.f_back
    return frame is not None or threading.current_thread() is not threading.main_thread()


def _fail(error: BaseException | None) -> NoReturn:
    try:
        if isinstance(message := runner.report(error), str):
            print(message, file=sys.stderr, flush=True)
    finally:
        _real_exit(1)
