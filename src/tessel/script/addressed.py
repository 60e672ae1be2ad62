"""Syncs an array whose bare address is about to be used; see `objects.renaming.numbers`."""

import ctypes
import sys
from collections.abc import Callable, Mapping
from typing import Any

from tessel.ambient.installed import _around
from tessel.objects.renaming import numbers
from tessel.paths import hooks
from tessel.usercode.gating._hooks import holds_stand_ins

_EVENTS = "ctypes.cdata", "ctypes.string_at", "ctypes.wstring_at"
_CAST = vars(ctypes)["_cast"]  # It has no event.
_ON_THE_WAY = __name__, ctypes.__name__, hooks.__name__


class Addressed:
    def __init__(self, held: Mapping[int, Any], release: Callable[[list[object]], None]) -> None:
        self._held, self._release = held, release
        hooks.listen(dict.fromkeys(_EVENTS, self._hear))
        vars(ctypes)["_cast"] = _around.around(_CAST, self._hear)

    def sync(self, values: Any) -> None:
        may_point = numbers.watched and holds_stand_ins(values)
        if may_point and (arrays := numbers.arrays_at(values, self._held)):
            self._release(arrays)

    def _hear(self, arguments: tuple[Any, ...], _: object = None) -> None:
        """For a library's own code, which has no gate. Tessel's knows what it reads."""
        if numbers.watched and type(arguments[0]) is int:
            frame: Any = sys._getframe()
            while frame.f_back and frame.f_globals.get("__name__") in _ON_THE_WAY:
                frame = frame.f_back
            if not frame.f_globals.get("__name__", "").startswith("tessel."):
                self.sync(arguments[0])
