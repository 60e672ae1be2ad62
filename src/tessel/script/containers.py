"""Finding futures, trapped objects and paths inside containers, and putting values in their place.

Lists, dicts and the user's objects are changed in place. Nothing can tell, since a future and its
value are one thing. Tuples are built again.
"""

import collections
import functools
import gc
import os
import sys
import types
from collections.abc import Iterable
from typing import Any

from tessel.script import native
from tessel.script.by_class import ByClass
from tessel.script.future import Future, is_settled
from tessel.script.sources import is_users

_NUMBERS = frozenset({bool, int, float, complex, types.NoneType})
ATOMS = _NUMBERS | {str, bytes}
_DICT_VIEWS: tuple[type, ...] = (type({}.values()), type({}.items()))
_LEAF, _LIST, _DICT, _TUPLE, _INSTANCE, _VIEW, _SET, _PATH = range(8)


@ByClass
def _kind(cls: type) -> int:
    if issubclass(cls, str | bytes | os.PathLike):
        return _PATH
    if issubclass(cls, list | collections.deque):
        return _LIST
    if issubclass(cls, dict):
        return _DICT
    if issubclass(cls, tuple):
        return _TUPLE
    if issubclass(cls, _DICT_VIEWS):
        return _VIEW
    if issubclass(cls, set | frozenset):
        return _SET
    return _INSTANCE if cls is types.SimpleNamespace or is_users_class(cls) else _LEAF


def is_users_class(cls: type) -> bool:
    module = sys.modules.get(cls.__module__)
    return cls.__module__ == "__main__" or is_users(getattr(module, "__file__", None) or "<frozen>")


def _fields(instance: object) -> dict[str, Any]:
    slots = (
        (name, slot)
        for cls in type(instance).__mro__
        for name, slot in vars(cls).items()
        if "__slots__" in vars(cls) and type(slot) is types.MemberDescriptorType
    )
    found = {name: slot.__get__(instance) for name, slot in slots if hasattr(instance, name)}
    return (
        found | object.__getattribute__(instance, "__dict__")
        if type(instance).__dictoffset__
        else found
    )


class Search:
    """What waits inside some values. After those are resolved, `add` finds what was behind them."""

    def __init__(self, *, paths: bool) -> None:
        self.futures: list[Future] = []
        self.trapped: list[object] = []
        self.paths: list[Any] = []
        self.met_future = False
        self._skipped = _NUMBERS if paths else ATOMS
        self._wants_paths = paths
        self._seen: dict[int, object] = {}

    def add(self, items: Iterable[Any]) -> None:
        unvisited = [items]
        skipped, seen = self._skipped, self._seen
        while unvisited:
            for item in unvisited.pop():
                cls = type(item)
                if cls in skipped:
                    continue
                if cls is Future:
                    self.met_future = True
                    if not is_settled(item):
                        self.futures.append(item)
                    elif type(item._tessel_value) not in skipped:
                        unvisited.append((item._tessel_value,))
                elif cls in native.real_types:
                    self.trapped.append(item)
                elif (kind := _kind[cls]) == _PATH:
                    if self._wants_paths:
                        self.paths.append(item)
                elif kind and id(item) not in seen:
                    seen[id(item)] = item
                    inside = _contents(item, kind)
                    if not skipped.issuperset(map(type, inside)):
                        unvisited.append(inside)


def _contents(item: Any, kind: int) -> Iterable[Any]:
    if kind == _DICT:
        return [*dict.keys(item), *dict.values(item)]
    if kind == _VIEW:
        return gc.get_referents(item)
    return _fields(item).values() if kind == _INSTANCE else item


def fill(item: Any, done: dict[int, Any]) -> Any:
    """Return `item` with each future in it replaced by its value. All must have been synced."""
    while type(item) is Future:
        item = item._tessel_value
    if type(item) in ATOMS or not (kind := _kind[type(item)]) or kind == _PATH:
        return item
    if id(item) in done:
        return done[id(item)]
    done[id(item)] = item
    if ATOMS.issuperset(map(type, _contents(item, kind))):
        return item
    if kind == _TUPLE:
        parts = [fill(part, done) for part in item]
        if any(new is not old for new, old in zip(parts, item, strict=True)):
            done[id(item)] = tuple.__new__(type(item), parts)
    elif kind == _VIEW:
        fill(_contents(item, kind), done)
    elif kind == _LIST:
        _fill_each(enumerate(item), item.__setitem__, done)
    elif kind == _DICT:
        _fill_each(dict.items(item), functools.partial(dict.__setitem__, item), done)
    elif kind == _INSTANCE:
        _fill_each(_fields(item).items(), functools.partial(object.__setattr__, item), done)
    return done[id(item)]


def _fill_each(pairs: Iterable[tuple[Any, Any]], store: Any, done: dict[int, Any]) -> None:
    for key, old in list(pairs):
        if (new := fill(old, done)) is not old:
            store(key, new)
