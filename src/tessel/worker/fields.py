"""Which fields of its settings a call leaves unread; see `tessel.protocol.fields`."""

import os
import sys
from collections.abc import Callable
from typing import Any, TypeVar

from tessel.cpython import _lookups
from tessel.protocol.fields import key_of
from tessel.values.settings import holds_settings

T = TypeVar("T")
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


os.register_at_fork(before=_count_fork)


class Watch:
    """One call's. Look-ups count only from `begin` to `end`: the worker itself reads all."""

    def __init__(self, values: list[Any]) -> None:
        """`values` are its globals and arguments."""
        found = {at: each for at, each in enumerate(values) if holds_settings[type(each)]}
        self._positions, self._objects = list(found), tuple(found.values())
        self._names = tuple(set[str]() for _ in found)
        self._is_whole, self._forks = True, _forks

    def __bool__(self) -> bool:
        return bool(self._objects)

    def begin(self) -> None:
        self._counts = list(map(sys.getrefcount, self._objects))
        _lookups.watch(self._objects, self._names)

    def end(self) -> None:
        self._is_whole &= _lookups.stop()
        counts = list(map(sys.getrefcount, self._objects))
        for names, before, after in zip(self._names, self._counts, counts, strict=True):
            if before != after:  # An output holds it, say.
                names.add("__dict__")

    def around(self, function: Callable[..., T], *arguments: Any) -> T:
        self.begin()
        try:
            return function(*arguments)
        finally:
            self.end()

    def unread(self) -> str:
        """A child's look-ups are not seen, and any special name may lead to all the fields."""
        if not self._is_whole or self._forks != _forks:
            return ""
        keys = (
            key_of(position, name)
            for position, item, names in zip(
                self._positions, self._objects, self._names, strict=True
            )
            if not any(name.startswith("__") for name in names - {"__class__"})
            for name in getattr(item, "__dict__", ())
            if name not in names and type(name) is str and name.isidentifier()
        )
        return " ".join(keys)
