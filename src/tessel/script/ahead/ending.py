"""How a scout ends, and the trace that says why."""

import os
import posix  # Functions in `os` are watched, and its `_exit` would end the job.
import signal
import traceback
from typing import NoReturn

from tessel.system.own_time import time

#: Of processor time between two waits. A scout may be looping on values that the script never has.
_MOST_SECONDS = 60.0


class Trace:
    """With `TESSEL_AHEAD_TRACE=FILE`, each process says there what it decides, and why."""

    def __init__(self) -> None:
        self.descriptor, self.who, self._began = -1, "script", time.monotonic()

    def open(self) -> None:
        if path := os.environ.get("TESSEL_AHEAD_TRACE"):
            self.descriptor = posix.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o666)

    def __call__(self, *words: object) -> None:
        if self.descriptor >= 0:
            texts = (
                "".join(traceback.format_exception(each)) if isinstance(each, Exception) else each
                for each in words
            )
            line = " ".join(map(str, (f"{time.monotonic() - self._began:.3f}", self.who, *texts)))
            os.write(self.descriptor, f"{line}\n".encode(errors="backslashreplace"))


trace = Trace()


def end_scout(why: object = None) -> NoReturn:
    try:
        trace(f"ends, after {1000 * time.process_time():.0f} ms:", why)
    finally:
        posix._exit(0)


def limit_computing() -> None:
    """The kernel ends this scout unless it calls this again in time."""
    signal.setitimer(signal.ITIMER_PROF, _MOST_SECONDS)
