"""Finding the iterators, views and bound methods that point into a container.

Searching the heap takes milliseconds, too long for each call. But every such *pointer* starts in
the collector's youngest generation, which is small, and is seen on its way out of that. So the heap
is searched only for a container that an older pointer was seen to point into.
"""

import functools
import gc
import itertools
import sys
import types
from collections.abc import Sequence
from typing import Any

from tessel.script.renaming._heap import all_but_tuples, uninterrupted
from tessel.values.by_class import ByClass

_NAMES = ("iterator", "_keys", "_values", "_items", "mappingproxy", "managedbuffer")
_COMPILED_MODULES = ("builtins", "collections", "_collections", "array", "itertools")
_MAX_YOUNG, _SLACK = 4096, 4096
_OWN = 2  # References: a list's, and that of the call which counts them.


@ByClass
def is_pointer(cls: type) -> bool:
    if cls is types.BuiltinMethodType or cls is types.MethodWrapperType:
        return True
    name = cls.__name__
    return cls.__module__ in _COMPILED_MODULES and name.endswith(_NAMES) and name != "iterator"


class _Watch:
    def __init__(self) -> None:
        #: The ids of what older pointers point to, or once did. None until the heap is searched.
        self._targets: set[int] | None = None
        self._limit = 0
        #: Those from the last collection. Most go at once, and their targets' ids are reused.
        self._recent: list[object] = []
        self._callback = functools.partial(uninterrupted, self._before_collection)

    def point_into(self, containers: Sequence[object]) -> bool:
        if gc.get_count()[0] > _MAX_YOUNG and self._targets is not None:  # It is turned off.
            gc.collect(0)
        if self._targets is None:
            self._targets = _targets_of(_pointers_among(all_but_tuples()))
            self._limit = _SLACK + 2 * len(self._targets)
            if self._callback not in gc.callbacks:
                gc.callbacks.append(self._callback)
        keys = set(map(id, containers))
        if not keys.isdisjoint(_targets_of(_pointers_among(all_but_tuples(0)))):
            return True
        self.let_go()
        if self._targets is not None and keys.isdisjoint(self._targets):
            return False
        if _pointers_among(gc.get_referrers(*containers)):
            return True
        if self._targets is not None:
            self._targets -= keys
        return False

    def let_go(self) -> None:
        """Stop holding any pointer."""
        recent = self._recent
        alive = list(itertools.compress(recent, map(_OWN.__lt__, map(sys.getrefcount, recent))))
        if alive and self._targets is not None:
            self._targets |= _targets_of(alive)
        if self._recent is recent:  # Last, in case of an interrupt. A collection may have come.
            self._recent = []

    def _before_collection(self, phase: str, details: dict[str, Any]) -> None:
        if phase == "start" and self._targets is not None:
            self.let_go()
            if len(self._targets) > self._limit:
                self._targets = None
            else:
                self._recent = _pointers_among(all_but_tuples(0))


def _pointers_among(objects: list[Any]) -> list[object]:
    return list(itertools.compress(objects, map(is_pointer.__getitem__, map(type, objects))))


def _targets_of(pointers: list[object]) -> set[int]:
    return set(map(id, gc.get_referents(*pointers)))


_watch = _Watch()
point_into, let_go = _watch.point_into, _watch.let_go
