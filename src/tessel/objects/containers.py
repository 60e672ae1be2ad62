"""Finding futures, trapped objects and paths inside containers, and putting values in their place.

Lists, dicts and the user's objects are changed in place. Nothing can tell, since a future and its
value are one thing. Tuples are built again.
"""

import collections
import contextlib
import gc
import operator
import sys
import types
from collections.abc import Iterable
from itertools import repeat
from typing import Any

from tessel.client._future import is_plain_data
from tessel.client.future import PENDING, Future, get_value, get_version
from tessel.cpython import native
from tessel.usercode.classes import is_users_class, members_of
from tessel.usercode.gating._hooks import reaches_stand_ins
from tessel.values.by_class import ByClass
from tessel.values.nodes import ATOMS

_NUMBERS = ATOMS - {str, bytes}
_DICT_VIEWS: tuple[type, ...] = (type({}.keys()), type({}.values()), type({}.items()))
_FEW_OBJECTS = 100
LEAF, _LIST, _DICT, _TUPLE, INSTANCE, _VIEW, _SET, PATH, _METHOD = range(9)
_SHAPES: list[tuple[Any, int]] = [(list, _LIST), (collections.deque, _LIST), (dict, _DICT)]
_SHAPES += [(tuple, _TUPLE), (_DICT_VIEWS, _VIEW), (set, _SET), (frozenset, _SET)]
# A compiled method, as `scores.get`, gives a library whatever its object holds.
_SHAPES += [((types.BuiltinMethodType, types.MethodWrapperType), _METHOD)]


def shape_of(cls: type) -> int:
    """Say how to look inside a class's instances. None of the user's code runs."""
    bases = type.__getattribute__(cls, "__mro__")
    if issubclass(cls, str | bytes) or any("__fspath__" in members_of(base) for base in bases):
        return PATH
    for base, shape in _SHAPES:
        if issubclass(cls, base):
            return shape
    return INSTANCE if cls is types.SimpleNamespace or is_users_class(cls) else LEAF


_kind = ByClass(shape_of)


def _fields(instance: object) -> dict[str, Any]:
    found = {}
    for members in map(members_of, type(instance).__mro__):
        for name, slot in members.items() if "__slots__" in members else ():
            if type(slot) is types.MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    found[name] = slot.__get__(instance)
    with contextlib.suppress(AttributeError):
        found |= object.__getattribute__(instance, "__dict__")
    return found


class Search:
    """What waits inside some values. After those are resolved, `add` finds what was behind them."""

    def __init__(self, *, paths: bool) -> None:
        self.futures: list[Future] = []
        self.trapped: list[object] = []
        self.paths: list[Any] = []
        self.met_future = False
        self._skipped = _NUMBERS if paths else ATOMS
        self._wants_paths = paths
        self.entered: dict[int, object] = {}
        self._filled: dict[int, object] = {}
        self._unfilled: list[tuple[Any, int]] = []  # With the kind of each.

    def add(self, items: Iterable[Any]) -> None:
        # One node of a graph may lead to all the rest, and a script may hand each to a library.
        rest = self._enter(items, _FEW_OBJECTS)
        if rest and reaches_stand_ins(rest, self._wants_paths):
            self._enter(rest, sys.maxsize)

    def _enter(self, items: Iterable[Any], most_objects: int) -> list[object]:
        """Look inside so many of the user's objects, and return the others that were met."""
        unvisited, rest = [items], []
        skipped, entered = self._skipped, self.entered
        while unvisited:
            for item in unvisited.pop():
                cls = type(item)
                if cls in skipped:
                    continue
                if cls is Future:
                    self.met_future = True
                    if item._tessel_version or (value := item._tessel_value) is PENDING:
                        self.futures.append(item)
                    elif type(value) not in skipped:
                        unvisited.append((value,))
                elif cls in native.real_types:
                    self.trapped.append(item)
                elif (kind := _kind[cls]) == PATH:
                    if self._wants_paths:
                        self.paths.append(item)
                elif kind and id(item) not in entered:
                    if kind == INSTANCE and (most_objects := most_objects - 1) < 0:
                        rest.append(item)
                        continue
                    entered[id(item)] = item
                    inside = _contents(item, kind)
                    if not skipped.issuperset(map(type, inside)):
                        unvisited.append(inside)
        return rest

    def finish_with(self, futures: list[Future]) -> bool:
        """Search these futures' values now, and return whether that is the end of them.

        It is if nothing inside waits or needs filling. Then nothing is kept about their parts.
        """
        values = list(map(get_value, futures))
        if any(map(get_version, futures)) or any(map(operator.is_, values, repeat(PENDING))):
            return False
        if is_plain_data(values, not self._wants_paths):
            return True
        inner = Search(paths=self._wants_paths)
        inner.add(values)
        if inner.met_future or inner.trapped:
            return False
        self.paths += inner.paths
        return True

    def fill(self, item: Any) -> Any:
        """Return `item` with each future that was found replaced by its value, once it has one."""
        item = self._replacement(item)
        while self._unfilled:  # Not by recursion, since a chain of objects may be of any length.
            self._fill_inside(*self._unfilled.pop())
        return item

    def _replacement(self, item: Any) -> Any:
        while type(item) is Future:
            item = item._tessel_value
        if type(item) in ATOMS or id(item) not in self.entered:
            return item
        if id(item) in self._filled:
            return self._filled[id(item)]
        filled = self._filled[id(item)] = item
        kind = _kind[type(item)]
        if ATOMS.issuperset(map(type, _contents(item, kind))):
            return item
        if kind in (_TUPLE, _SET):  # These may have to be built again.
            filled = self._filled[id(item)] = self._fill_inside(item, kind)
        else:
            self._unfilled.append((item, kind))
        return filled

    def _fill_inside(self, item: Any, kind: int) -> Any:
        if kind == INSTANCE:
            for name, old in _fields(item).items():
                if (new := self._replacement(old)) is not old:
                    object.__setattr__(item, name, new)
            return item
        olds = list(_contents(item, kind))
        news = list(map(self._replacement, olds))
        if kind in (_VIEW, _METHOD) or all(map(operator.is_, olds, news)):
            return item
        if kind == _TUPLE:
            return tuple.__new__(type(item), news)
        if kind == _DICT:
            count = len(item)
            if not all(map(operator.is_, olds[:count], news)):
                olds_in_order = list(item)  # An OrderedDict's order is not its dict's.
                pairs = dict(zip(news[:count], news[count:], strict=True))
                item.clear()
                item.update({key: pairs[key] for key in map(self._replacement, olds_in_order)})
            dict.update(item, zip(news[:count], news[count:], strict=True))
        elif type(item) is list:
            item[:] = news
        elif kind == _LIST:
            for index, new in enumerate(news):
                item[index] = new
        elif isinstance(item, set):
            item.clear()
            item.update(news)
        else:
            return type(item)(news)
        return item


def _contents(item: Any, kind: int) -> Iterable[Any]:
    if type(item) is list or type(item) is tuple:
        return item
    if kind == _DICT:
        return [*dict.keys(item), *dict.values(item)]
    if kind == _VIEW:
        return gc.get_referents(item)
    if kind == _METHOD:
        return (item.__self__,)
    if kind == INSTANCE:
        return _fields(item).values()
    base = next(base for base, _ in _SHAPES if issubclass(type(item), base))
    return list(base.__iter__(item))  # Not a subclass's own way.
