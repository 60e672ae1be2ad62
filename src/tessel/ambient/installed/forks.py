"""Trying something on a library, without changing this process's copy of it."""

import marshal
import os
import signal
import warnings
from collections.abc import Callable
from typing import Any

from tessel.ambient.installed import outside

_TEST_SECONDS = 60


def in_a_fork(test: Callable[[], Any]) -> Any:
    """Return what a test gives, or None, and keep what it changes or prints from this process."""
    reading, writing = os.pipe()
    with warnings.catch_warnings(action="ignore"):  # About other threads.
        child = os.fork()
    if not child:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(_TEST_SECONDS)  # One of those may have held a lock.
            for descriptor in 1, 2:
                os.dup2(os.open(os.devnull, os.O_WRONLY), descriptor)
            with outside.forbidden(), open(writing, "wb") as pipe:
                pipe.write(marshal.dumps(test()))
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as answers:
        answer = answers.read()
    os.waitpid(child, 0)
    return marshal.loads(answer) if answer else None
