"""The hook at the start of each task that another may call.

A task travels as its plain function, and stays that one object. Its code gets a test at its start,
which costs about 20 ns while nobody listens. A call that runs inline has no further frame.
"""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from tessel.cpython.splicing import with_entry_hook
from tessel.values import identity
from tessel.values.catalog import Body, catalog
from tessel.values.nested import Callee


class _Constant:
    """It lies among a function's constants, which are hashed, and which a library may pickle."""

    __eq__, __hash__ = object.__eq__, object.__hash__

    def __reduce__(self) -> tuple[Any, ...]:
        return frozenset, ()


class _Gate(_Constant, set[None]):  # type: ignore[misc]
    pass


class Entrance(_Constant):
    """One task's, as one program calls it."""

    def __init__(self, key: str, callee: tuple[Any, ...]) -> None:
        self.key, self.callee = key, Callee(*callee)
        self.body: Body = catalog.get(key)
        self.name, self._gate = self.body.code.co_qualname, _Gate()
        self._listener: Callable[[Entrance, tuple[Any, ...], FrameType], bool]
        self.code = with_entry_hook(self.body.running, self._gate, self)
        identity.note_original(self.code, self.body.code)
        self.result: list[Any] = []  #: The listener puts it here, if it says that it has one.
        # The rest is what this worker has learned of its calls.
        self.advice = self.callee.advice  #: Why they have to run inline, if they do.
        self.seconds = 0.0  #: Of the latest.
        self.brief_calls = 0  #: The latest, in a row.
        self.rests_until = 0.0
        self.is_proven = False  #: One has run apart, and has given its result.
        self.may_use_files = False
        self.fruitless_scouts = self.skips = 0  #: In a row, and the calls with none since the last.

    def open(self, listener: Callable[["Entrance", tuple[Any, ...], FrameType], bool]) -> None:
        """It is told each call's arguments and cells, and its frame."""
        self._listener = listener
        self._gate.add(None)

    def close(self) -> None:
        self._gate.clear()

    def __contains__(self, values: tuple[Any, ...]) -> bool:
        return self._listener(self, values, sys._getframe(1))

    def __neg__(self) -> Any:
        return self.result.pop()
