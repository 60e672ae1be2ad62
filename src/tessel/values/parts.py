"""The things inside a cached value that a task could change."""

import random
import sys
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS


def is_stream(value: Any) -> bool:
    numpy = sys.modules.get("numpy.random")  # It is slow to import.
    names = ("Generator", "RandomState", "BitGenerator", "SeedSequence") if numpy else ()
    return issubclass(type(value), (random.Random, *(getattr(numpy, name) for name in names)))


def parts(value: Any) -> tuple[list[Any], list[Any]]:
    """Return the containers, arrays and generators in a value, and the other objects in those."""
    found, others, seen, unvisited = [], [], set(), [value]
    while unvisited:
        cls: Any = type(item := unvisited.pop())
        if cls in ATOMS or id(item) in seen or issubclass(cls, type | ModuleType):
            continue
        seen.add(id(item))
        if issubclass(cls, dict | list | set):
            found.append(item)
            unvisited += dict.values(item) if issubclass(cls, dict) else item
        elif issubclass(cls, tuple):
            unvisited += item
        elif issubclass(cls, np.ndarray):
            found += [item] * item.flags.writeable
        elif is_stream(item):
            found.append(getattr(item, "bit_generator", item))
        elif _is_its_attributes(cls):
            unvisited.append(object.__getattribute__(item, "__dict__"))
        elif item.__closure__ if cls is FunctionType else cls.__hash__ in (None, object.__hash__):
            others.append(item)  # One that is hashed by its value does not change.
    return found, others


def _is_its_attributes(cls: type) -> bool:
    has_slots = any(vars(base).get("__slots__") for base in cls.__mro__)
    return (
        (cls is SimpleNamespace or is_user_class(cls))
        and bool(cls.__dictoffset__)
        and not has_slots
    )
