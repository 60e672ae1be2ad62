"""Locking for the thread in which the script's signal handlers raise."""

import threading
from operator import attrgetter
from typing import Any


class Condition(threading.Condition):
    """Python's own enters and leaves its lock in Python code, where an exception would keep it."""

    __enter__ = property(attrgetter("_lock.__enter__"))
    __exit__ = property(attrgetter("_lock.__exit__"))


def acquire_if_free(lock: Any) -> bool:
    """Take a reentrant lock only if no thread has it. This one may be in the middle of a step."""
    return not lock._is_owned() and bool(lock.acquire(blocking=False))
