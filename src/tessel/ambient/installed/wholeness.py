"""Whether the pickle of a library's object is the whole object.

It need not be, if some of the object lies in compiled code. So a copy is made, and both are *read*
in every way that their library offers. What the copy lacks is put back by the library's setter, if
there is one.
"""

import contextlib
import enum
import functools
import inspect
import io
import logging
import re
import sys
import threading
import types
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from tessel.ambient.installed import outside, packages
from tessel.values import codec, finalizers, reducers, tensors
from tessel.values.encoder import can_travel
from tessel.values.modules import by_class

#: Tessel's own tests cover what the pickles of these leave out.
_TESTED = "pandas", "xarray", "scipy", "matplotlib", "cftime"
_READS = re.compile(r"(get|is|has)_\w+|(Get|Is|Has)[A-Z]\w*")
_MOST_REMEMBERED = 2**16
_PLAIN = str, bytes, bool, int, float, enum.Enum, types.NoneType

Reader = Callable[[Any], Any]
Repair = tuple[str, Any]  #: A reader's name, and what it must give.

_whole: set[int] = set()  # A hash of each class and readings that a copy has had too.
_readers: dict[type, dict[str, Reader]] = {}
_is_reading = False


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
    cls = type(value)
    if _is_reading or reducers.is_transparent(cls) or tensors.is_tensor(value):
        return [], []
    if reducers.has_own_rule(cls) or not leads_into_compiled_code(value):
        return [], []
    with _reading():
        return _compare(value)


def passes_for_equal(value: Any) -> bool:
    """Say whether `==` takes it for a copy, as far as it takes two copies for each other."""
    with _reading(), finalizers.sparing(), contextlib.suppress(Exception):
        data = b"".join(codec.Encoding([value]).pieces())
        first, second = codec.decode(data)[0], codec.decode(data)[0]
        has_equality = any("__eq__" in vars(base) for base in type(value).__mro__[:-1])
        return has_equality and repr(value == first) == repr(second == first)
    return False


def is_reading() -> bool:
    return _is_reading


@contextlib.contextmanager
def _reading() -> Iterator[None]:
    global _is_reading
    usual, thread = logging.Logger.handle, threading.get_ident()

    def handle(logger: logging.Logger, record: logging.LogRecord) -> None:
        if threading.get_ident() != thread:
            usual(logger, record)

    _is_reading, logging.Logger.handle = True, handle  # type: ignore[method-assign,assignment]
    try:
        with warnings.catch_warnings(action="ignore"), outside.forbidden():
            yield
    finally:
        _is_reading, logging.Logger.handle = False, usual  # type: ignore[method-assign]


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
    cls = type(value)
    wanted = _read(_readers.get(cls, {}), value)
    if hash((cls, *wanted.values())) in _whole:
        return [], []
    data = b"".join(codec.Encoding([value]).pieces())

    def copy() -> Any:
        with finalizers.sparing():
            return codec.decode(data)[0]

    if type(first := copy()) is not cls:
        return [], []
    readers = _readers_of(first)
    wanted, found = wanted or _read(readers, value), _read(readers, first)
    if wanted == found:
        if len(_whole) >= _MOST_REMEMBERED:
            _whole.clear()
        _whole.add(hash((cls, *wanted.values())))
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
        found |= _members_of(cls)
        for name, reader in [*found.items()]:
            found |= _readers_of_part(name, reader, copy)
        readings = _read(found, copy)
        _readers[cls] = {name: found[name] for name in found if readings[name] is not None}
        _readers[cls] |= {
            name: functools.partial(_count, name)
            for name in found
            if type(getattr(cls, name, None)) is property and _is_broken(name, copy)
        }
    return _readers[cls]


def _members_of(cls: type) -> dict[str, Reader]:
    found: dict[str, Reader] = {}
    for name in dir(cls):
        if inspect.isdatadescriptor(inspect.getattr_static(cls, name, None)) and name[0] != "_":
            found[name] = functools.partial(_attribute, name)
        elif _READS.fullmatch(name):
            found[name] = functools.partial(_method, name)
    return found


def _readers_of_part(name: str, reader: Reader, copy: Any) -> dict[str, Reader]:
    """Read the floats of a compiled part that has no pickle, and so may travel as rounded text."""
    if type(inspect.getattr_static(type(copy), name, None)) is not types.GetSetDescriptorType:
        return {}
    try:
        part = reader(copy)
    except Exception:  # As in `_read`.
        return {}
    if not is_opaque(type(part)) or part is not reader(copy) or can_travel(part):
        return {}
    members = _members_of(type(part)).items()
    return {f"{name}.{inner}": functools.partial(_floats, reader, each) for inner, each in members}


def _floats(outer: Reader, inner: Reader, value: Any) -> bytes:
    array = np.asarray(inner(outer(value)))
    return array.tobytes() if array.dtype.kind == "f" and array.ndim else b""


def _is_broken(name: str, copy: Any) -> bool:
    try:
        return not hasattr(copy, name)
    except Exception:  # As in `_read`.
        return False


def _count(name: str, value: Any) -> int:
    """A copy that cannot count its parts, as an image's cannot its frames, has kept only one."""
    return max(1, count) if type(count := getattr(value, name, None)) is int else 1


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
    """Say whether an attribute leads into compiled code, or into a file."""
    cls = type(item)
    return (
        is_opaque(cls)
        or issubclass(cls, io.BufferedIOBase)
        or cls.__module__ in ("ctypes", "_cffi_backend")
        or (
            is_foreign(cls)
            and any(type(each) is int and each >> 40 for each in reducers.attributes(item).values())
        )
    )


def _package(cls: type) -> Any:
    return sys.modules[packages.of(cls)]
