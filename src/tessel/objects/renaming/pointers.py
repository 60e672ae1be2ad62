"""Finding the iterators, views and bound methods that point into a container.

Searching the heap takes milliseconds, too long for each call. But every such *pointer* starts in
the collector's youngest generation, which is small, and is seen on its way out of that. So the heap
is searched only for a container that an older pointer was seen to point into.

An object points into its `__dict__`. A module or a `SimpleNamespace` is born with that, and so is
found in the same way. Any other can get one later, and is heard of as that is asked for or set.
So is a `partial` that gives out its `keywords`.
"""

import functools
import gc
import itertools
import types
from collections.abc import Sequence
from typing import Any

from tessel.cpython import native
from tessel.objects.renaming import _heap
from tessel.objects.renaming._heap import all_but_tuples, on_collection, targets, uninterrupted
from tessel.objects.renaming._heap import let_go as let_go
from tessel.values.by_class import ByClass

_NAMES = ("iterator", "_keys", "_values", "_items", "mappingproxy", "managedbuffer")
_COMPILED_MODULES = ("builtins", "collections", "_collections", "array", "itertools")
_MAX_YOUNG, _SLACK = 4096, 4096
_HEAP_TYPE = 1 << 9
_keywords_of = vars(functools.partial)["keywords"].__get__


@ByClass
def is_pointer(cls: type) -> bool:
    if issubclass(cls, types.BuiltinMethodType | types.MethodWrapperType | types.MethodType):
        return True
    if issubclass(cls, types.SimpleNamespace | types.ModuleType):
        return True
    name = cls.__name__
    return cls.__module__ in _COMPILED_MODULES and name.endswith(_NAMES) and name != "iterator"


class _Watch:
    def __init__(self) -> None:
        self._limit = -1  # With more targets than this, most are gone, and the heap is searched.
        self._callback = functools.partial(uninterrupted, on_collection)

    def thaw(self) -> None:
        """Undo the script's `gc.freeze`, which hides objects from every search."""
        if gc.get_freeze_count():
            gc.unfreeze()
            self._limit = -1

    def point_into(self, containers: Sequence[object]) -> bool:
        if any(_is_owned(each) for each in containers if type(each) is dict):
            return True
        if self._callback not in gc.callbacks:
            gc.callbacks.append(self._callback)
        if gc.get_count()[0] > _MAX_YOUNG and self._limit >= 0:  # It is turned off.
            gc.collect(0)
        if len(targets) > self._limit:
            self._limit = -1  # In case of an interrupt.
            targets.clear()
            targets.update(_targets_of(_pointers_among(all_but_tuples())))
            self._limit = _SLACK + 2 * len(targets)
        keys = set(map(id, containers))
        if not keys.isdisjoint(_targets_of(_pointers_among(all_but_tuples(0)))):
            return True
        let_go()
        if keys.isdisjoint(targets):
            return False
        if _pointers_among(gc.get_referrers(*containers)):
            return True
        targets.difference_update(keys)
        return False


@functools.cache
def watch_dicts() -> None:
    for slots in {}, {"__slots__": ("__dict__",)}:
        _heap.watch_dicts_of(type("Probe", (), slots))
    _heap.watch_dicts_of(types.FunctionType)
    native.set_on_class(functools.partial, "keywords", property(_note_keywords_of))


def _note_keywords_of(partial: object) -> object:
    _heap.note_owner(partial, keywords := _keywords_of(partial))
    return keywords


@functools.cache
def _note_older_dicts() -> None:
    watch_dicts()
    for item in all_but_tuples():
        if _has_dict[type(item)]:
            _heap.note_dict_of(item)
        if _is_partial[type(item)]:
            _note_keywords_of(item)


_is_partial = ByClass(lambda cls: issubclass(cls, functools.partial))


@ByClass
def _has_dict(cls: type) -> bool:
    return bool(cls.__dictoffset__ and cls.__flags__ & _HEAP_TYPE) and not issubclass(cls, type)


def _is_owned(table: object) -> bool:
    """Say whether this is an object's `__dict__`, or a partial's keywords."""
    _note_older_dicts()
    if id(table) not in _heap.owners:
        return False
    reference = _heap.owners.pop(id(table))
    holders = [reference()] if reference else gc.get_referrers(table)
    if any(_is_partial[type(h)] and _note_keywords_of(h) is table for h in holders):
        return True
    holders = [h for h in holders if _has_dict[type(h)] or type(h) is types.FunctionType]
    return any(_heap.note_dict_of(holder) is table for holder in holders)


def _pointers_among(objects: list[Any]) -> list[object]:
    found = itertools.compress(objects, map(is_pointer.__getitem__, map(type, objects)))
    return list(itertools.filterfalse(_is_pythons_method, found))


def _is_pythons_method(item: Any) -> bool:
    """Those meet a trap. A compiled one, as of Cython's, goes straight to its object's memory."""
    return type(item) is types.MethodType and type(item.__func__) is types.FunctionType


def _targets_of(pointers: list[object]) -> set[int]:
    return set(map(id, gc.get_referents(*pointers)))


_watch = _Watch()
point_into, thaw = _watch.point_into, _watch.thaw
