"""The one interface to state that no argument carries: capture, apply and diff.

Every source of such state is a *table* of keys and values, which exists once its module is loaded.
The script sends what differs from a fresh process with each call, and a worker applies that. After
a task, a diff shows what the task left.

Reading every table takes too long for each call. So a table adds to a guard what can be tested
quickly, and whatever sees another kind of change coming calls `hooks.state_changed`.
"""

import contextlib
import functools
import importlib
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from tessel.values import hooks
from tessel.values._guard import Guard

ABSENT: Any = object()
Change = tuple[Any, Any, Any]  #: A table's name, a key and its value.
Snapshot = dict[tuple[str, Any], Any]  #: By table and key.


class Table(NamedTuple):
    """Each function takes the module first."""

    module: str
    read: Callable[[Any], dict[Any, Any]]
    write: Callable[[Any, Any, Any], object]
    #: Says whether a key's value differs from that in a fresh process.
    is_changed: Callable[[Any, Any, Any], bool] = lambda *_: True
    keep: Callable[[Any, Guard], object] = lambda *_: None


class Tables:
    def __init__(self, tables: dict[str, Table]) -> None:
        self.by_name = tables

    def capture(self) -> Snapshot:
        return {
            (name, key): value
            for name, table, module in self._loaded()
            for key, value in table.read(module).items()
        }

    def changes(self) -> list[Change]:
        """Return what differs from a fresh process."""
        return [
            (name, key, value)
            for name, table, module in self._loaded()
            for key, value in table.read(module).items()
            if table.is_changed(module, key, value)
        ]

    def diff(self, before: Snapshot) -> list[Change]:
        """Return what has changed since a capture. What has appeared since then was fresh."""
        return [
            (name, key, value)
            for name, table, module in self._loaded()
            for key, value in table.read(module).items()
            if (
                differs(value, before[name, key])
                if (name, key) in before
                else table.is_changed(module, key, value)
            )
        ]

    def apply(self, changes: Iterable[Change]) -> None:
        for name, key, value in changes:
            table = self.by_name[name]
            table.write(importlib.import_module(table.module), key, value)

    def swap(self, name: str, key: Any, value: Any) -> Any:
        """Apply one change, and return what was there."""
        table = self.by_name[name]
        old = table.read(importlib.import_module(table.module)).get(key, ABSENT)
        self.apply([(name, key, value)])
        return old

    def keep(self, guard: Guard) -> None:
        guard.keep_size(sys.modules)
        for _, table, module in self._loaded():
            table.keep(module, guard)

    def _loaded(self) -> Iterator[tuple[str, Table, Any]]:
        for name, table in self.by_name.items():
            if (module := sys.modules.get(table.module)) and _is_readable(table):
                yield name, table, module


@functools.cache
def _is_readable(table: Table) -> bool:
    """Some tables are private to their library, and another version may keep them elsewhere."""
    with contextlib.suppress(AttributeError):
        table.read(sys.modules[table.module])
        return True
    return False


def differs(value: Any, other: Any) -> bool:
    return value is not other and repr(value) != repr(other)


def store(table: dict[Any, Any], key: Any, value: Any) -> None:
    if value is ABSENT:
        dict.pop(table, key, None)
    else:
        dict.__setitem__(table, key, value)


def keep_all(table: dict[Any, Any], guard: Guard) -> None:
    """Have a guard test a dict's entries, and those of the dicts inside it."""
    guard.keep_size(table)
    for key, value in dict.items(table):
        guard.keep_entry(table, key)
        if type(value) is dict and value is not table:
            keep_all(value, guard)


def announce(owner: Any, *names: str, then: Callable[..., None] = lambda *_: None) -> None:
    """Wrap functions that change what no guard can test quickly. `then` gets their arguments."""

    def wrap(original: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def changing(*args: Any, **kwargs: Any) -> Any:
            hooks.state_changed()
            result = original(*args, **kwargs)
            then(*args)
            return result

        if owner is os:
            changing.__module__ = "os"
        return changing

    for name in names:
        setattr(owner, name, wrap(getattr(owner, name)))
