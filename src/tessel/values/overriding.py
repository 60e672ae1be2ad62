"""Imports that change another of the user's modules, as a scenario sets a model's values.

The script imports the modules that a task may import, before the call. If the task is not sure to,
and the import has changed a value, the script may now have one that it never gets line by line.
"""

import mmap
import pickle
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from types import MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from tessel.cpython.instances import own_dict
from tessel.values import hooks, imports
from tessel.values.errors import Unfit, met
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS

_HOLDERS = dict, list, SimpleNamespace


@contextmanager
def refused(name: str) -> Iterator[None]:
    """Such an import in the block is `Unfit`."""
    before = [(holder, entries, _marks(entries)) for holder, entries in _holders()]
    yield
    for holder, _, marks in before:  # The old entries are kept, so that no id is used again.
        for key, _ in _marks(_entries(holder)) ^ marks:
            problem = f"a task may or may not import `{name}`, which changes {key!r} elsewhere"
            raise met(Unfit(f"{problem}. Import it in the script, or pass the task that value"))


def _holders() -> Iterator[tuple[Any, dict[Any, Any]]]:
    """Yield the user's modules, and the containers, classes and instances behind those."""
    found: list[Any] = [m for m in imports.loaded_modules() if m.__name__ != "__main__"]
    seen = set(map(id, found))
    for each in found:  # The list grows as it is read.
        yield each, (entries := _entries(each))
        for key, value in entries.items():
            if _is_holder(value) and _counts(key, value) and id(value) not in seen:
                seen.add(id(value))
                found.append(value)


def _is_holder(value: Any) -> bool:
    cls = type(value)
    return issubclass(cls, _HOLDERS) or is_user_class(value if issubclass(cls, type) else cls)


def _counts(key: Any, value: Any) -> bool:
    """Python itself adds special names, and a package's modules."""
    return type(value) is not ModuleType and not (type(key) is str and key.startswith("__"))


def _marks(entries: dict[Any, Any]) -> set[tuple[Any, tuple[int, int]]]:
    return {(key, (id(v), _contents(v))) for key, v in entries.items() if _counts(key, v)}


def _contents(value: Any) -> int:
    """Return the checksum of an array or another library's object, if it has a pickle."""
    if type(value) not in ATOMS and not _is_holder(value) and not hooks.is_pending(value):
        with suppress(Exception):
            _Pickler(SimpleNamespace(write=(digest := xxhash.xxh3_64()).update), 5).dump(value)
            return digest.intdigest()
    return 0


class _Pickler(pickle.Pickler):
    def persistent_id(self, item: Any) -> str | None:
        """A mapped file may be larger than memory."""
        while issubclass(type(item), np.ndarray):
            item = item.base
        return "mapped" if type(item) is mmap.mmap else None


def _entries(holder: Any) -> dict[Any, Any]:
    """Return its items, or its attributes with their defaults. None of its code runs."""
    if issubclass(cls := type(holder), type):
        return dict(vars(holder))
    if issubclass(cls, dict | list):
        return dict(dict.items(holder) if issubclass(cls, dict) else enumerate(list.copy(holder)))
    entries = {}
    for base in filter(is_user_class, reversed(cls.__mro__)):
        for key, value in vars(base).items():
            if type(value) is MemberDescriptorType:
                with suppress(AttributeError):
                    entries[key] = value.__get__(holder)
            elif not hasattr(type(value), "__get__"):
                entries[key] = value
    return entries | (own_dict(holder) or {})
