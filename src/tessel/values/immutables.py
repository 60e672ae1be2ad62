"""Names for immutable values, so that each is one object in a process, by whichever ways it came.

Containers compare by identity first, and a NaN equals nothing. So `in`, `count`, `==` and look-ups
tell a NaN from its copy. Each NaN is therefore named when it first travels, and keeps that name.

A name is an *origin* and a count, and is the same in every run. In a worker the origin is the
fingerprint of the running call. In the script it is a checksum of what first carried the value.
"""

import decimal
import importlib
import marshal
import sys
from collections import Counter
from collections.abc import Iterable
from typing import Any

import numpy as np

from tessel.values import hooks, nodes

FIND: nodes.Node = nodes.IMPORTED, __name__, "find"
#: NumPy's NaN and the standard library's are one object in each process as it is. By id.
IMPORTED_NANS = {
    id(getattr(importlib.import_module(node[1]), node[2])): node
    for node in (
        *nodes.NANS,
        (nodes.IMPORTED, "cmath", "nan"),
        (nodes.IMPORTED, "cmath", "nanj"),
        (nodes.IMPORTED, "json.decoder", "NaN"),
    )
}
_MIN_SWEPT = 4096
_NAME_BYTES = 13  # Any more name the cache that keeps it.
_UNHELD = 2  # The references of the table and of the call that counts them.

_names: dict[int, bytes] = {}  # By id.
# A task that is not repeatable may give a name to another value when it runs again.
_values: dict[tuple[bytes, type, object], Any] = {}
counts: Counter[int] = Counter()  #: How many names each origin has given.
_sweep_at = _MIN_SWEPT
running: int | None = None  #: In a worker, the origin of what the call makes.
given: dict[int, Any] = {}  #: In a worker, by id: what it has named, and has not read since.


def is_nan(value: Any) -> bool:
    """Say whether this is a number or a time that does not equal itself."""
    cls = type(value)
    if cls is decimal.Decimal:
        return bool(value.is_nan())
    is_number = cls in (float, complex) or issubclass(cls, np.number | np.datetime64)
    return is_number and bool(value != value)


def of(value: Any) -> bytes | None:
    return _names.get(id(value))


def node(name: bytes | None, copy: nodes.Node) -> nodes.Node:
    return nodes.CONSTANT, FIND, [name, copy]


#: In the bytes of any tree that holds a NaN with no name.
UNNAMED = marshal.dumps(node(None, None), nodes.MARSHAL_VERSION)[:-1]


def find(name: bytes | None, copy: Any, *, is_own: bool = False) -> Any:
    """Return this process's object of that name."""
    if name is None:
        return copy
    value = _values.setdefault(_key(name, copy), copy)
    _names[id(value)] = name
    if (holder := name[_NAME_BYTES:]) and not (is_own and value is copy):
        hooks.nans_met(holder.decode(), value is not copy)
    given.pop(id(value), None)
    if len(_values) > _sweep_at:
        _sweep()
    return value


def give(values: Iterable[Any], origin: int) -> None:
    for value in values:
        if id(value) not in _names:
            counts[origin] += 1
            name = _name(origin, counts[origin])
            # A worker may have read the result of another attempt at this call.
            _names.pop(id(_values.pop(_key(name, value), None)), None)
            find(name, value)
            if running is not None:
                given[id(value)] = value


def give_again(values: Iterable[Any], origin: int, holder: str) -> dict[int, Any]:
    """Name what any process may make. Return, by their ids, the objects that came first."""
    twins = {}
    for count, value in enumerate({id(each): each for each in values}.values(), 1):
        name = _name(origin, count) + holder.encode()
        if (first := find(name, value, is_own=True)) is not value:
            twins[id(value)], _names[id(value)] = first, name
            _values[name, type(value), id(value)] = value
    return twins


def _name(origin: int, count: int) -> bytes:
    return origin.to_bytes(8) + count.to_bytes(5)


def forget() -> None:
    """Take back what a worker has given, so that no result depends on the worker's other calls."""
    for value in given.values():
        del _values[_key(_names.pop(id(value)), value)]
    given.clear()
    counts.clear()


def _key(name: bytes, value: Any) -> tuple[bytes, type, object]:
    is_bits = isinstance(value, float | complex | np.inexact)
    content = marshal.dumps(complex(value), nodes.MARSHAL_VERSION) if is_bits else repr(value)
    return name, type(value), content


def _sweep() -> None:
    """Drop the values that nothing else holds. A later copy can stand for one unnoticed."""
    global _sweep_at
    _sweep_at = sys.maxsize  # One thread does it.
    for key in list(_values):
        if sys.getrefcount(_values[key]) <= _UNHELD:
            del _names[id(_values[key])], _values[key]
    _sweep_at = max(_MIN_SWEPT, 2 * len(_values))
