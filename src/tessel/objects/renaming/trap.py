"""Traps: objects whose contents are out of date, and that notice any use.

While a task's write is pending, the object's type is swapped for an unrelated class. Each operation
of that class brings the object up to date, gives it its own type back and carries on. Since the
class is unrelated, C code that checks types fails or takes a general path, and never reads the old
memory. A few questions whose answers no task changes are answered without waiting.
"""

import functools
import operator
import types
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np

from tessel.client.forwarding import UNIVERSAL, special_methods
from tessel.client.future import value_of
from tessel.cpython import bytecode, native

_LAYOUT = frozenset({"shape", "dtype", "ndim", "size", "itemsize", "nbytes", "strides"})
_ABSENT = object()


class Keeper(Protocol):
    def release(self, instance: object) -> None:
        """Bring the object up to date and disarm it."""

    def peek(self, instance: object, name: str, look: Callable[[Any], Any]) -> Any:
        """Return `look(instance)`, which reads none of the object's contents.

        Other threads may run, and find no trap, unless `look` is compiled code.
        """


def disarm(instance: object) -> None:
    native.set_type(instance, native.real_type(instance))


class Traps:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._classes: dict[type, type] = {}
        self._methods = special_methods(self._unwrap)

    def arm(self, instance: object) -> None:
        """The caller must keep the object alive until `disarm`."""
        real = native.real_type(instance)
        native.set_type(instance, self._classes.get(real) or self._make_class(real))

    def _unwrap(self, item: Any) -> Any:
        item = value_of(item)
        if type(item) in native.real_types:
            self._keeper.release(item)
        return item

    def _make_class(self, real: type) -> type:
        # C code that refuses the object shows this name, so it holds the fix.
        name = f"{real.__name__} that a task is writing (call sync on it first)"
        trap = self._classes[real] = native.make_stand_in(real, name, self._keeper.release)
        methods = {
            name: method
            for name, method in self._methods.items()
            if name in UNIVERSAL or _defined(real, name) not in (None, _ABSENT)
        }
        for name in "__eq__", "__ne__", "__hash__":
            if _defined(real, name) in (None, vars(object)[name]):
                methods[name] = _defined(real, name)
        methods["__getattribute__"] = self._attribute_getter(real)
        if real is np.ndarray:
            methods.update(self._array_methods())
        for name, method in methods.items():
            setattr(trap, name, method)
        return trap

    def _attribute_getter(self, real: type) -> Callable[[object, str], Any]:
        is_array = real is np.ndarray
        is_ordinary = _defined(real, "__getattribute__") is vars(object)["__getattribute__"]

        def get(instance: object, name: str) -> Any:
            if name == "__class__":
                return real
            if is_array and (name in _LAYOUT or name == "T"):
                return self._keeper.peek(instance, name, operator.attrgetter(name))
            method = _defined(real, name) if is_ordinary else None
            if type(method) is types.FunctionType and _stays(method, name):
                # A task, or a method of the user's that may only call tasks.
                return self._keeper.peek(
                    instance, name, functools.partial(types.MethodType, method)
                )
            return getattr(self._unwrap(instance), name)

        return get

    def _array_methods(self) -> dict[str, Callable[..., Any]]:
        peek = self._keeper.peek

        def get_item(array: Any, index: Any) -> Any:
            if not _gives_view(index, len(native.array_layout(array)[1])):
                return self._unwrap(array)[index]
            parts = index if type(index) is tuple else (index,)
            return peek(array, "shape", operator.itemgetter(tuple(map(_plain_slice, parts))))

        def iterate(array: Any) -> Any:
            return (array[row] for row in range(len(array)))

        return {
            "__getitem__": get_item,
            "__len__": lambda array: peek(array, "shape", len),
            "__iter__": iterate,
        }


def _stays(method: types.FunctionType, name: str) -> bool:
    """Say whether this is the user's, and no task seems to put another in its place."""
    may_be_replaced = name in bytecode.assigned and "__tessel_function__" not in vars(method)
    return "__tessel__" in method.__globals__ and not may_be_replaced


def _defined(cls: type, name: str) -> Any:
    for base in cls.__mro__:
        if name in vars(base):
            return vars(base)[name]
    return _ABSENT


def is_plain_index(part: object) -> bool:
    return type(part) is int or type(part) is slice or issubclass(type(part), np.integer)


def _plain_slice(part: Any) -> Any:
    """Ask a slice's bounds for their numbers now, since that may run any code."""
    if type(part) is not slice:
        return part
    bounds = part.start, part.stop, part.step
    return slice(*(operator.index(at) if hasattr(type(at), "__index__") else at for at in bounds))


def _gives_view(index: Any, dimensions: int) -> bool:
    """Say whether indexing an array so only describes part of it, and reads nothing."""
    parts = index if type(index) is tuple else (index,)
    picked = 0
    for part in parts:
        if type(part) is int or issubclass(type(part), np.integer):
            picked += 1
        elif not (type(part) is slice or part is None or part is Ellipsis):
            return False
    return picked < max(dimensions, len(parts))
