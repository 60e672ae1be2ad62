"""How a run ends. Status 0 means that its job has finished, and any other leaves it to resume.

The one commit point is the heads' record that the job has finished.
Before that, an interrupt leaves a job that resumes. After it, an interrupt would report a failure
for a job that cannot be resumed, so it is ignored.
"""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from tessel.script.link import JobStopped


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


@contextmanager
def committing() -> Iterator[None]:
    """Ignore Ctrl-C from here on. Inside, a second one counts, since the heads may be away."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return

    def warn(number: int, frame: FrameType | None) -> None:
        signal.signal(signal.SIGINT, signal.default_int_handler)

    signal.signal(signal.SIGINT, warn)
    yield
    signal.signal(signal.SIGINT, signal.SIG_IGN)
