"""Whether the pickle of a library's object is the whole object.

It need not be, if some of the object lies in compiled code. So a copy is made, and both are *read*
in every way that their library offers. What the copy lacks is put back by the library's setter, if
there is one.
"""

import collections
import contextlib
import enum
import functools
import inspect
import re
import sys
import time
import types
import warnings
from collections.abc import Callable
from typing import Any

from tessel.ambient.installed import outside, packages
from tessel.values import codec, finalizers, reducers, tensors
from tessel.values.modules import by_class

#: Tessel's own tests cover what the pickles of these leave out.
_TESTED = "pandas", "xarray", "scipy", "matplotlib", "cftime"
_READS = re.compile(r"(get|is|has)_\w+|(Get|Is|Has)[A-Z]\w*")
#: Of each class, this many objects are read in any case. More are as time allows.
_FIRST, _FREE_SECONDS, _SHARE_OF_TIME = 8, 0.5, 0.1
_PLAIN = str, bytes, bool, int, float, enum.Enum, types.NoneType

Reader = Callable[[Any], Any]
Repair = tuple[str, Any]  #: A reader's name, and what it must give.

_counts: collections.Counter[type] = collections.Counter()
_readers: dict[type, dict[str, Reader]] = {}
_began, _spent, _is_reading = time.monotonic(), 0.0, False


@by_class
def is_opaque(cls: type) -> bool:
    """Say whether objects of a library's class keep their state in compiled code."""
    return is_foreign(cls) and reducers.hides_its_state(cls)


@by_class
def is_foreign(cls: type) -> bool:
    return packages.of(cls) not in ("", *_TESTED)


def leads_into_compiled_code(value: Any) -> bool:
    cls = type(value)
    parts = reducers.attributes(value).values() if is_foreign(cls) else ()
    return is_opaque(cls) or any(map(_is_handle, parts))


def losses(value: Any) -> tuple[list[Repair], list[str]]:
    """Return the repairs that a copy needs, and the readers for which there is none."""
    global _spent, _is_reading
    cls = type(value)
    if _is_reading or reducers.is_transparent(cls) or tensors.is_tensor(value):
        return [], []
    if not leads_into_compiled_code(value):
        return [], []
    _counts[cls] += 1
    start = time.monotonic()
    if _counts[cls] > _FIRST and _spent > _FREE_SECONDS + _SHARE_OF_TIME * (start - _began):
        return [], []
    _is_reading = True
    try:
        with warnings.catch_warnings(action="ignore"), outside.forbidden():
            return _compare(value)
    finally:
        _spent, _is_reading = _spent + time.monotonic() - start, False


def repair(value: Any, repairs: list[Repair]) -> Any:
    """A setter may change its object, or return another."""
    for name, reading in repairs:
        setter = re.sub("^get_", "set_", re.sub("^Get", "Set", name))
        if setter == name:
            setattr(value, name, reading)
        else:
            owner = type(value) if hasattr(type(value), setter) else _package(type(value))
            result = getattr(owner, setter)(value, reading)
            value = result if type(result) is type(value) else value
    return value


def _compare(value: Any) -> tuple[list[Repair], list[str]]:
    data = b"".join(codec.Encoding([value]).pieces())

    def copy() -> Any:
        with finalizers.sparing():
            return codec.decode(data)[0]

    if type(first := copy()) is not type(value):
        return [], []
    readers = _readers_of(first)
    wanted, found = _read(readers, value), _read(readers, first)
    if wanted == found:
        return [], []
    steady = _read(readers, copy())  # An address differs in each copy.
    lost = [name for name in readers if wanted[name] != found[name] == steady[name]]
    repairs: list[Repair] = []
    for name in lost:
        with contextlib.suppress(Exception):
            more = [*repairs, (name, readers[name](value))]
            found = _read(readers, mended := repair(copy(), more))
            if b"".join(codec.Encoding([mended]).pieces()) == data and found[name] == wanted[name]:
                repairs = more
    found = _read(readers, repair(copy(), repairs))
    return repairs, [name for name in lost if found[name] != wanted[name]]


def _readers_of(copy: Any) -> dict[str, Reader]:
    """Keep those that give plain data for a class's first object. Others compute new objects."""
    cls = type(copy)
    if cls not in _readers:
        found: dict[str, Reader] = {"__len__": len}
        for name, function in vars(_package(cls)).items():
            if name.startswith("get_") and inspect.isroutine(function):
                found[name] = function
        for name in dir(cls):
            member = inspect.getattr_static(cls, name, None)
            if inspect.isdatadescriptor(member) and name[0] != "_":
                found[name] = functools.partial(_attribute, name)
            elif _READS.fullmatch(name):
                found[name] = functools.partial(_method, name)
        readings = _read(found, copy)
        _readers[cls] = {name: found[name] for name in found if readings[name] is not None}
    return _readers[cls]


def _attribute(name: str, value: Any) -> Any:
    return getattr(value, name)


def _method(name: str, value: Any) -> Any:
    return getattr(value, name)()


def _read(readers: dict[str, Reader], value: Any) -> dict[str, str | None]:
    found: dict[str, str | None] = dict.fromkeys(readers)
    for name, reader in readers.items():
        with contextlib.suppress(Exception):
            reading = reader(value)
            found[name] = repr(reading) if _is_plain(reading) else None
    return found


def _is_plain(value: Any) -> bool:
    if type(value) in (list, tuple, dict):
        return len(value) < 1000 and all(
            map(_is_plain, value.values() if type(value) is dict else value)
        )
    return isinstance(value, _PLAIN) or (type(value).__module__ == "numpy" and not value.shape)


def _is_handle(item: Any) -> bool:
    """Say whether an attribute leads into compiled code."""
    cls = type(item)
    return (
        is_opaque(cls)
        or cls.__module__ in ("ctypes", "_cffi_backend")
        or (
            is_foreign(cls)
            and any(type(each) is int and each >> 40 for each in reducers.attributes(item).values())
        )
    )


def _package(cls: type) -> Any:
    return sys.modules[packages.of(cls)]
