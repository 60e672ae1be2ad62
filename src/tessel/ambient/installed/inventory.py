"""What installed libraries' Python code holds, and each change to it, whichever call has made that.

It has the globals of their modules, and the classes, objects, containers, closures and small
arrays that those lead to. A survey goes further, and takes a thousand times as long.
"""

import collections
import contextvars
import re
import sys
import threading
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

from tessel.ambient.installed import _inventory, packages, places, setters
from tessel.ambient.installed.places import Path
from tessel.ambient.tables import ABSENT
from tessel.values import hooks
from tessel.values.modules import by_class

#: Places that are each process's own affair, by their names.
HARMLESS = re.compile(r"^__|cache|memo(?!ry)|lock$|warned|init(ed|iali[sz]ed)|loaded", re.I)
_DEPTH, _MOST_ENTERED, _MOST_ITEMS = 6, 64, 1024
_ATOMS = {str, bytes, int, float, complex, bool, types.NoneType}
_CONTAINERS = list, set, types.CellType, contextvars.ContextVar
_NAMESPACES = dict, threading.local, types.SimpleNamespace, collections.UserDict
#: Tessel's own threads use these.
_TESSELS = {"psutil", "msgspec", "xxhash", "uvloop", "cryptography", "_cffi_backend"}


class Change(NamedTuple):
    path: Path
    owner: Any
    old: Any
    new: Any
    #: The part of the path that any process has. It is shorter inside what was made after imports.
    shared: Path


class _Group:
    """What imports have made, or else one later value."""

    def __init__(self) -> None:
        self.holders: list[tuple[Path, Any]] = []
        self.before: list[dict[Any, Any]] = []
        self.storages: list[Any] = []
        self.marks = bytearray()
        self.seen: dict[int, Any] = {}


class Inventory:
    def __init__(self) -> None:
        self._groups: dict[Path, _Group] = {(): _Group()}
        self.holders = self._groups[()].holders
        self._modules: set[str] = set()
        #: By package, those that the modules and classes have.
        self.functions: dict[str, list[types.FunctionType]] = collections.defaultdict(list)

    def add_modules(self) -> None:
        new = [(n, m) for n, m in [*sys.modules.items()] if n not in self._modules]
        self._modules.update(name for name, _ in new)
        group, roots = self._groups[()], []
        for name, module in new:
            package, names = name.partition(".")[0], packages.names_of(module)
            if package not in _TESSELS and packages.is_surveyed(name) and packages.of(module):
                roots += [((name,), module)] * bool(names)
                setters.tap_module(name, names)
            else:  # A library may have imported `sys.path` or `rcParams` by name.
                held = (v for v in [*names.values()] if not issubclass(type(v), types.ModuleType))
                group.seen.update((id(each), each) for each in (names, *held))
        self._add(group, roots)

    def changes(self) -> list[Change]:
        """Return those since the last time."""
        found = [
            change
            for top, group in [*self._groups.items()]
            for at in _inventory.changed(group.storages, group.marks)
            for change in _compare(group, at, top)
        ]
        for top in {change.shared for change in found}:
            self._groups.pop(top, None)
            is_named = type(top[-1]) is str and top[-1] != places.WHOLE
            has_room = len(self._groups) < _MOST_ENTERED
            if is_named and has_room and _is_small(value := places.find(top)):
                self._add(self._groups.setdefault(top, _Group()), [(top, value)])
        return found

    def _add(self, group: _Group, unvisited: list[Any]) -> None:
        seen, first = group.seen, self._groups[()].seen
        for path, owner in unvisited:
            if id(owner) in seen or id(owner) in first:
                continue
            seen[id(owner)], cls = owner, type(owner)
            if cls is types.FunctionType:
                self.functions[str(owner.__module__).partition(".")[0]].append(owner)
                if len(path) == 2 and owner.__closure__:
                    cells = places.entries(owner).items()
                    unvisited += (((*path, k), v) for k, v in cells if _holds_data(v))
                continue
            if cls in (classmethod, staticmethod, property):
                parts = (owner.fget, owner.fset) if cls is property else (owner.__func__,)
                unvisited += ((path, each) for each in parts if type(each) is types.FunctionType)
                continue
            if issubclass(cls, type) and not packages.of(owner):
                continue
            if places.is_array(cls) and not _may_hold_settings(owner):
                continue
            storage = places.storage(owner)
            if storage is owner and _length(owner) > _MOST_ITEMS:
                continue
            seen[id(storage)] = storage
            group.holders.append((path, owner))
            group.before.append(entries := places.entries(owner))
            group.storages.append(storage)
            if len(path) < _DEPTH and (storage is not owner or len(entries) <= _MOST_ENTERED):
                unvisited += [
                    ((*path, key), value)
                    for key, value in entries.items()
                    if _is_entered(type(value)) and id(value) not in seen and cls not in (list, set)
                    if type(key) is str and (callable(value) or not HARMLESS.search(key))
                ]
        # Only new marks may be made here, or a change to an older holder would be lost.
        _inventory.changed(group.storages[len(group.marks) // 16 :], marks := bytearray())
        group.marks += marks


def _compare(group: _Group, at: int, top: Path) -> Iterator[Change]:
    (path, owner), before = group.holders[at], group.before[at]
    if hooks.is_pending(owner):
        return
    if group.storages[at] is owner and _length(owner) > _MOST_ITEMS:  # It only ever grows.
        group.storages[at], group.before[at], group.holders[at] = None, {}, (path, None)
        return
    now = group.before[at] = places.entries(owner)
    keys = [key for key, value in now.items() if before.get(key, ABSENT) is not value]
    keys += before.keys() - now.keys()
    for key in keys if keys and places.find(path) is owner else ():
        old, new = before.get(key, ABSENT), now.get(key, ABSENT)
        is_harmless = group.storages[at] is not owner and HARMLESS.search(str(key))
        if not (is_harmless or is_same(old, new) or issubclass(type(new), types.ModuleType)):
            yield Change((*path, key), owner, old, new, top or (*path, key))


def is_same(one: Any, other: Any, depth: int = _DEPTH) -> bool:
    if one is other or (cls := type(one)) is not type(other) or not depth:
        return one is other
    if cls is dict:
        return is_same([*one.items()], [*other.items()], depth)
    if cls is list or cls is tuple:
        pairs = zip(one, other, strict=True)
        return len(one) == len(other) and all(is_same(a, b, depth - 1) for a, b in pairs)
    return (cls in _ATOMS or cls is set or cls is frozenset) and bool(one == other)


@by_class
def _is_entered(cls: type) -> bool:
    if cls in (*_CONTAINERS, types.FunctionType, classmethod, staticmethod, property):
        return True
    if issubclass(cls, (*_NAMESPACES, type)) or places.is_array(cls):
        return True
    has_places = bool(cls.__dictoffset__ or places.slots_of(cls))
    return has_places and not issubclass(cls, types.ModuleType) and bool(packages.of(cls))


def _may_hold_settings(array: Any) -> bool:
    """A larger one would make each call dearer."""
    is_simple = array.flags.writeable and array.flags.forc and array.dtype.kind in "biufc"
    return bool(is_simple and array.size <= _MOST_ENTERED)


def _holds_data(cell: types.CellType) -> bool:
    return type(places.entries(cell)[places.WHOLE]) in (*_ATOMS, dict, list)


def _length(item: Any) -> int:
    if issubclass(type(item), dict):
        return dict.__len__(item)
    return len(item) if type(item) in (list, set) else 0


def _is_small(value: Any) -> bool:
    """Say whether a new value is like a table of options, and not like a pool or a parser."""
    if callable(value) or not _is_entered(type(value)) or _length(value) > _MOST_ENTERED:
        return False
    return all(type(e) in (*_ATOMS, dict, list, tuple) for e in places.entries(value).values())
