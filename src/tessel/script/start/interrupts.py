"""Ctrl-C, or what another signal's handler raises, comes again if Python discards it.

Python does that in a finalizer or a hook of `fork`. Tessel waits for tasks in both, so it would
lose an interrupt that line by line lands in the task.

From Python 3.14, a signal's exception can also come between a compiled `__enter__` and its block,
which would leave a lock held for good.
"""

import os
import signal
import sys
import threading
from traceback import walk_stack
from types import FrameType
from typing import Any

from tessel.cpython import native
from tessel.script.start import handlers
from tessel.system.own_time import time

_PAUSE_SECONDS = 0.05


def watch() -> None:
    def on_discarded(failure: "sys.UnraisableHookArgs") -> None:
        number = signal_behind(failure.exc_value) or (failure.exc_type is interrupt and sigint)
        if number and os.getpid() == process and _is_in_script():
            given = threading.get_ident(), sys._getframe(), number
            threading.Thread(None, _repeat, "tessel-interrupt", given, daemon=True).start()
        else:
            report(failure)

    process, interrupt = os.getpid(), KeyboardInterrupt  # The hook outlives the builtins.
    signal_behind, sigint = handlers.signal_behind, signal.SIGINT
    report, sys.unraisablehook = sys.unraisablehook, on_discarded
    for lock in (threading.Lock(), threading.RLock()) if sys.version_info >= (3, 14) else ():
        _enter_without_gap(type(lock))


def _enter_without_gap(cls: Any) -> None:
    def __enter__(lock: object, acquire: Any = cls.__enter__, each: Any = map) -> object:
        [result] = each(acquire, (lock,))  # Python looks for signals after a call, but not here.
        return result

    native.set_on_class(cls, "__enter__", __enter__)


def _is_in_script() -> bool:
    return threading.current_thread() is (main := threading.main_thread()) and main.is_alive()


def _repeat(thread: int, hook: FrameType, number: int) -> None:
    """One that landed in the hook itself would be lost for good."""
    time.sleep(_PAUSE_SECONDS)
    while any(frame is hook for frame, _ in walk_stack(sys._current_frames().get(thread))):
        time.sleep(_PAUSE_SECONDS)
    signal.pthread_kill(thread, number)
