"""Ctrl-C at the end of a job, whose one commit point is the heads' record that it has finished.

Before that, an interrupt leaves a job that resumes. After it, an interrupt would report a failure
for a job that cannot be resumed, so it is ignored.
"""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType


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
