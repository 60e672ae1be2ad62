"""A script that a later run is about to kill first writes out what its open files hold."""

import gc
import io
import os
import signal
from contextlib import suppress

from tessel.intercept.preload import loaded
from tessel.undo.jobs import LoggedRun

_SIGNAL = signal.SIGRTMAX - 3
_LIST = "script"  # Of its process, if that listens.


def listen(run: LoggedRun) -> None:
    with suppress(ValueError):  # This is not the main thread.
        signal.signal(_SIGNAL, _flush_and_die)
        run.note(_LIST, os.getpid())


def ask_for(run: LoggedRun, alive: list[int]) -> list[int]:
    """Return those of a run's processes that were asked. A paused one runs no more of its lines."""
    asked = [pid for pid in run.noted(_LIST) if pid in alive and pid != os.getpid()]
    for pid in asked:
        with suppress(ProcessLookupError, PermissionError):
            os.kill(pid, _SIGNAL)
            os.kill(pid, signal.SIGCONT)
    return asked


def _flush_and_die(*_: object) -> None:
    try:
        for file in gc.get_objects():
            if issubclass(type(file), io.TextIOWrapper | io.BufferedWriter | io.BufferedRandom):
                with suppress(OSError, RuntimeError, ValueError):
                    inner = getattr(file, "buffer", file)
                    if type(getattr(inner, "raw", inner)) is io.FileIO:  # Any other might wait.
                        file.flush()
        loaded().tessel_view_flush()
    finally:
        signal.raise_signal(signal.SIGKILL)
