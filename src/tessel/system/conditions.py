"""Locking for the thread in which the script's signal handlers raise."""

import threading
from collections.abc import Callable, Sequence
from itertools import takewhile
from operator import attrgetter, methodcaller
from typing import Any, TypeVar

T = TypeVar("T")


class Condition(threading.Condition):
    """Python's own enters and leaves its lock in Python code, where an exception would keep it."""

    __enter__ = property(attrgetter("_lock.__enter__"))
    __exit__ = property(attrgetter("_lock.__exit__"))

    def wait(self, timeout: float | None = None) -> bool:
        """Python's own lets go of the lock just before the `try` that takes it back."""
        try:
            return super().wait(timeout)
        except BaseException:
            if not self._is_owned():  # type: ignore[attr-defined]
                self.acquire()
            raise


class Event(threading.Event):
    """An exception in `set` does not keep its lock."""

    def __init__(self) -> None:
        super().__init__()
        self._cond = Condition(threading.Lock())


def call_holding(locks: Sequence[Any], seconds: float, deed: Callable[[], T]) -> T | None:
    """Return None if a lock stays busy for so long.

    Iterators take and release the locks, since no handler runs between their steps.
    """
    taken: list[Any] = []
    releases = map(methodcaller("release"), taken)
    try:
        taken += takewhile(methodcaller("acquire", timeout=seconds), locks)
        return deed() if len(taken) == len(locks) else None
    finally:
        while True:
            try:
                _ = [*releases]
                break
            except RuntimeError:  # In a forked child, `logging` has reset its handlers' locks.
                pass


def acquire_if_free(lock: Any) -> bool:
    """Take a reentrant lock only if no thread has it. This one may be in the middle of a step."""
    return not lock._is_owned() and bool(lock.acquire(blocking=False))
