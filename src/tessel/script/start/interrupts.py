"""Ctrl-C comes again if Python discards it.

Python does that in a finalizer or a hook of `fork`. Tessel waits for tasks in both, so it would
lose an interrupt that line by line lands in the task.
"""

import os
import signal
import sys
import threading
import time
from traceback import walk_stack
from types import FrameType

_PAUSE_SECONDS = 0.05


def watch() -> None:
    def on_discarded(failure: "sys.UnraisableHookArgs") -> None:
        if failure.exc_type is interrupt and os.getpid() == process and _is_in_script():
            given = threading.get_ident(), sys._getframe()
            threading.Thread(None, _repeat, "tessel-interrupt", given, daemon=True).start()
        else:
            report(failure)

    process, interrupt = os.getpid(), KeyboardInterrupt  # The hook outlives the builtins.
    report, sys.unraisablehook = sys.unraisablehook, on_discarded


def _is_in_script() -> bool:
    return threading.current_thread() is (main := threading.main_thread()) and main.is_alive()


def _repeat(thread: int, hook: FrameType) -> None:
    """One that landed in the hook itself would be lost for good."""
    time.sleep(_PAUSE_SECONDS)
    while any(frame is hook for frame, _ in walk_stack(sys._current_frames().get(thread))):
        time.sleep(_PAUSE_SECONDS)
    signal.pthread_kill(thread, signal.SIGINT)
