"""Remembering a fact about each class."""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")
_MAX_CLASSES = 4096


class ByClass(dict[type, T]):
    """A decorator. `fact[cls]` calls the function once, and from then on is one dict lookup."""

    def __init__(self, work_out: Callable[[type], T]) -> None:
        self._work_out = work_out

    def __missing__(self, cls: type) -> T:
        if len(self) >= _MAX_CLASSES:  # Some scripts make classes in a loop.
            self.clear()
        fact = self[cls] = self._work_out(cls)
        return fact
