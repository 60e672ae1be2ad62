"""How a run ends. Status 0 means that its job has finished, and any other leaves it to resume.

The one commit point is the heads' record that the job has finished.
Before that, an interrupt leaves a job that resumes. After it, an interrupt would report a failure
for a job that cannot be resumed, so it is ignored.
"""

import signal
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from tessel.client.link import JobStopped

_STOPPING = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
#: Those too that a terminal, a limit or a timer sends, and that end a process by default.
_ENDING = *_STOPPING, signal.SIGQUIT, signal.SIGXCPU, signal.SIGALRM, signal.SIGPWR


def is_success(error: BaseException | None) -> bool:
    """Whether a process that this ends has status 0."""
    if isinstance(error, SystemExit):
        return error.code is None or (isinstance(error.code, int) and error.code % 256 == 0)
    return error is None


def is_cut_short(error: BaseException | None) -> bool:
    """Whether the run is to end without waiting for its tasks. Ctrl-C may become a `sys.exit`."""
    seen: set[int] = set()
    is_exit = isinstance(error, SystemExit) and not is_success(error)
    while is_exit and error and id(error) not in seen and not isinstance(error, KeyboardInterrupt):
        seen.add(id(error))
        error = error.__context__
    return isinstance(error, KeyboardInterrupt | JobStopped)


def is_own_error(error: BaseException | None) -> bool:
    """Whether the script itself has failed, and was not stopped, as by a signal that it handles."""
    if error is None or is_success(error) or is_cut_short(error):
        return False
    handlers = [getattr(signal.getsignal(number), "__code__", None) for number in _STOPPING]
    frames = [*traceback.walk_tb(error.__traceback__), *traceback.walk_stack(sys._getframe(1))]
    return not any(frame.f_code in handlers and _was_signalled(frame) for frame, _ in frames)


def _was_signalled(handler: FrameType) -> bool:
    """The script may call the same function itself, but only a signal passes it a frame."""
    given = (one if type(one) is tuple else (one,) for one in handler.f_locals.values())
    return any(type(value) is FrameType for values in given for value in values)


@contextmanager
def committing() -> Iterator[None]:
    """Ignore signals to stop from here on. Inside, a repeat counts: the heads may be away."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return

    def warn(number: int, frame: FrameType | None) -> None:
        signal.signal(number, signal.default_int_handler)

    for number in _ENDING:
        signal.signal(number, warn)
    yield
    for number in _ENDING:
        signal.signal(number, signal.SIG_IGN)
