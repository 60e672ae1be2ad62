"""The entries that tasks make in a worker's caches and cached properties; see `values.entries`.

A task finds them as the script has said, or else as they were made. But what two tasks in a row
have left alike, such as a table that an object loads at its first use, stays for the next.
"""

import logging
import os
from collections.abc import Callable
from typing import Any

from tessel.values import caches, errors, hooks
from tessel.values.entries import Entry
from tessel.values.nodes import ATOMS
from tessel.values.parts import is_stream
from tessel.values.residue import FRESH, OBJECT, Lookups, State, Variable
from tessel.worker.files.footprint import How
from tessel.worker.files.table import REMOVED, WRITTEN
from tessel.worker.files.view import View

_MOST_WATCHED_FILLS = 256  # In one call. Later ones are taken to have no effect.
_Handlers = set[tuple[logging.Logger, logging.Handler]]


class Entries:
    def __init__(self, view: View, checksum: Callable[[], int]) -> None:
        """`checksum` is of the compiled libraries' state."""
        self._view, self._checksum = view, checksum
        self._start: State = {}
        self._objects: list[Any] = []  # Those that the call has brought.
        self._numbers: dict[int, int] = {}
        self._properties: list[Entry] = []  # Of those objects.
        self._made: list[Entry] = []  # In caches, by the running task.
        self._followed: set[int] = set()  # The ids of their values, until the call has ended.
        self._uses: dict[Any, Any] = {}  # Of each cache that the task can reach, before it began.
        self.lookups: dict[str, Lookups] = {}  #: The last task's, by holder.
        self.unfit: list[str] = []  #: Holders in which it has changed what cannot travel.
        self._last: dict[Variable, int] = {}  # The digest that a task has last left.
        self._cleared: set[str] = set()  # Holders, by the running task.
        self._steady: set[Variable] = set()
        self._handlers: dict[Variable, _Handlers] = {}  # That making an entry has added.
        self._fills = self._first = 0
        self.ticket = 0  #: The running call's.
        hooks.make_entry, hooks.name_of = self._make, self._name_of
        hooks.forget_entries = self._forget
        hooks.is_followed = lambda value: id(value) in self._followed

    @property
    def has_any(self) -> bool:
        return bool(self._properties or self._uses or self._fills)

    def bring(self, objects: list[Any], first: int) -> None:
        """A call has brought these. It only reads those from the `first` on."""
        self._objects, self._first, self._numbers, self._followed = objects, first, {}, set()

    def before_task(self, start: State | None) -> State:
        """Return what the task starts from, which is the worker's choice unless one is given."""
        for entry in caches.kept_entries() if start is not None else ():
            if entry.told_by >= self.ticket:  # That run was taken back, and its text with it.
                caches.evict(entry)
        kept = caches.kept_entries()
        if start is None:
            start = {e.variable: e.value for e in kept if e.variable in self._steady and e.variable}
        for entry in kept:
            wanted = start.get(entry.variable, FRESH) if entry.variable else FRESH
            if entry.value.digest == wanted.digest:
                continue
            if entry.restore() and not Entry.is_made_elsewhere(wanted):
                entry.give(wanted)
            else:
                caches.evict(entry)
        self._start = start
        return start

    def count(self, reached: list[Any]) -> None:
        self._uses = {cache: cache.cache_info() for cache in reached}

    def after_task(self) -> tuple[set[str], State]:
        """Return the holders that the task has used, and their state."""
        properties, uses, self._properties, self._uses = self._properties, self._uses, [], {}
        self._fills, self._followed = 0, {id(entry.result) for entry in properties}
        used = {caches.holder_of(each): each for each in uses if each.cache_info() != uses[each]}
        holders = used.keys() & ({v.holder for v in self._start} | caches.holders())
        found = ((holder, caches.lookups(used[holder], uses[used[holder]])) for holder in holders)
        self.lookups = {holder: lookups for holder, lookups in found if lookups}
        holders, self._cleared = holders | self._cleared, set()
        end, self._start = dict(self._start), {}
        # With no hit, a task has had only the entries that it made.
        has_hit = not uses or any(cache.cache_info().hits != uses[cache][0] for cache in uses)
        kept, made, self._made = caches.kept_entries(), self._made, []
        for entry in (*(kept if has_hit else made), *properties):
            if entry.has_lost_change() and (entry in properties or caches.has(entry)):
                caches.evict(entry)
                self.unfit.append(entry.variable.holder if entry.variable else "a cache")
                holders.update(self.unfit)
                continue
            changed = entry.look()
            if changed is not None and not (entry in properties or caches.has(entry)):
                continue
            if (variable := entry.variable) is None:
                if changed is not None:
                    caches.evict(entry)
                    errors.misuse(_problem(changed))
                continue
            if entry in properties or changed is not None:
                holders.add(variable.holder)
            if variable.holder in holders:
                self._note(variable, entry, is_changed=entry.value != end.get(variable, FRESH))
                end[variable] = entry.value
        return holders, {v: e for v, e in end.items() if v.holder in holders and e != FRESH}

    def _note(self, variable: Variable, entry: Entry, *, is_changed: bool) -> None:
        if OBJECT.search(variable.name):
            caches.evict(entry)  # Its key is this call's copy of an object.
        elif is_changed:
            is_steady = self._last.get(variable) == entry.value.digest
            (self._steady.add if is_steady else self._steady.discard)(variable)
            self._last[variable] = entry.value.digest

    def _forget(self, holder: str) -> None:
        self._start = {v: value for v, value in self._start.items() if v.holder != holder}
        self._handlers = {v: added for v, added in self._handlers.items() if v.holder != holder}
        self._cleared.add(holder)

    def _name_of(self, instance: object) -> str:
        if self._objects and not self._numbers:
            self._numbers = {id(e): at for at, e in enumerate(self._objects) if at >= self._first}
        return f"<object {self._numbers[id(instance)]}>" if id(instance) in self._numbers else ""

    def _make(self, variable: Variable | None, compute: Callable[[], Any], owner: Any) -> Any:
        value = self._start.get(variable, FRESH) if variable else FRESH
        if not (entry := variable and Entry.made_by(variable, value)):
            self._fills += 1
            before = self._fills <= _MOST_WATCHED_FILLS and (self._written(), self._checksum())
            is_named = variable and before and not OBJECT.search(variable.name)
            result = self._compute(variable, compute) if variable and is_named else compute()
            if type(result) in ATOMS and not before:
                return result
            entry = Entry(variable, result)
            if variable and before and variable not in self._handlers:
                news = [how for path, how in self._written().items() if before[0].get(path) != how]
                if news or self._checksum() != before[1]:
                    entry.note_effect(is_harmless_twice=not any(appends for appends, _ in news))
        if value != FRESH:
            entry.give(value)
        if entry.can_change or entry.value != FRESH:
            if isinstance(owner, caches.Copy):
                owner.keep(entry)
                entry.told_by = self.ticket if owner.may_print else -1
                self._made.append(entry)
            else:
                self._properties.append(entry)
        return entry.result

    def _compute(self, variable: Variable, compute: Callable[[], Any]) -> Any:
        """Log handlers cannot travel, so each worker adds its own, and must have them only once."""
        for logger, handler in self._handlers.pop(variable, ()):
            logger.removeHandler(handler)
        before, result = _log_handlers(), compute()
        if added := _log_handlers().difference(before, *self._handlers.values()):
            self._handlers[variable] = added
        return result

    def _written(self) -> dict[str, tuple[bool, object]]:
        """Return, for each file that the task has changed, whether it only adds, and a stamp."""
        found: dict[str, tuple[bool, object]] = {}
        with self._view.table:
            for path, entry in self._view.table.entries() if self._view.table.state[0] else ():
                if entry.flags & (WRITTEN | REMOVED | How.APPENDED):
                    found[path] = bool(entry.flags & How.APPENDED), _stamp(self._view.root + path)
        return found


def _log_handlers() -> _Handlers:
    found = logging.root, *logging.root.manager.loggerDict.values()
    loggers = (each for each in found if isinstance(each, logging.Logger))
    return {(logger, handler) for logger in loggers for handler in logger.handlers}


def _stamp(path: str) -> object:
    try:
        status = os.lstat(path)
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns


def _problem(changed: Any) -> str:
    if is_stream(changed):
        return (
            "the task draws from a random generator that a cache keeps under a key which only this"
            " worker has. Pass each task a seed, and use numpy.random.default_rng(seed) in it"
        )
    return (
        f"the task changed a {type(changed).__name__} that a cache keeps under a key which only"
        " this worker has. Change a copy, or use numbers and strings for the key"
    )
