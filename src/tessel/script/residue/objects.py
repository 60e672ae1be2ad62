"""Which of the script's objects a call's copies stand for, where residue is about one of them.

A worker knows an object as `<object N>`, by its place in the call. Here it is `<#N>` in all calls.
An object inside a result is known by that version, also once the script has synced it.
"""

import itertools
import re
import weakref
from collections import deque
from collections.abc import Callable, Container, Sequence
from typing import Any, TypeVar

from tessel.ambient import dict_getters
from tessel.script.residue.lineage import Line, Lineage
from tessel.values import caches, gaps, hooks, lazy, properties
from tessel.values._openings import watched
from tessel.values.by_class import ByClass
from tessel.values.encoder import Encoder
from tessel.values.residue import INPUT_STEP, OBJECT, SERIAL, Variable

_T = TypeVar("_T")


@ByClass
def _may_be_a_key(cls: Any) -> bool:
    return properties.can_be_named[cls] and cls.__hash__ is object.__hash__


@ByClass
def _may_be_filled(cls: type) -> bool:
    return bool(properties.holders_of[cls]) or lazy.is_followed[cls]


def _only(state: dict[Variable, _T], is_known: Callable[[int], bool]) -> dict[Variable, _T]:
    return {
        variable: value
        for variable, value in state.items()
        if all(each.isdigit() and is_known(int(each)) for each in SERIAL.findall(variable.name))
    }


class Names:
    """One call's."""

    def __init__(self, ticket: int, serials: dict[int, int], inputs: Sequence[int] = ()) -> None:
        self._ticket, self.serials, self.inputs = ticket, serials, inputs
        #: Of its objects, inputs and written outputs: by serial, or by version times `INPUT_STEP`.
        self.lines: dict[int, Line] = {}

    def line_of(self, where: str | int) -> tuple[int, Line | None]:
        """Take an object's name or an output's position, or -1 for all that the call writes."""
        if isinstance(where, int):
            key = (self._ticket + 1 + where) * INPUT_STEP
        elif (serial := self.own(where).strip("<#>")).lstrip("-").isdigit():
            key = int(serial) - int(serial) % INPUT_STEP or int(serial)
        else:
            key = self._ticket * INPUT_STEP
        return key, self.lines.get(key)

    def own(self, text: str) -> str:
        def name(found: re.Match[str]) -> str:
            where, tag = divmod(int(found[1]), INPUT_STEP)
            if 0 < where <= len(self.inputs):
                return f"<#{self.inputs[where - 1] * INPUT_STEP + tag}>"
            return f"<#{self.serials.get(int(found[1])) or f'{self._ticket}.{found[1]}'}>"

        return OBJECT.sub(name, text)

    def for_script(self, state: dict[Variable, _T]) -> dict[Variable, _T]:
        return {v._replace(name=self.own(v.name)): value for v, value in state.items()}

    def within_reach(self, state: dict[Variable, _T]) -> dict[Variable, _T]:
        known, inputs = set(self.serials.values()), set(self.inputs)
        return _only(state, lambda serial: serial in known or serial // INPUT_STEP in inputs)

    def for_worker(self, state: dict[Variable, _T]) -> dict[Variable, _T]:
        numbers = {serial: number for number, serial in self.serials.items()}

        def name(found: re.Match[str]) -> str:
            if (number := numbers.get(serial := int(found[1]))) is None:
                version, tag = divmod(serial, INPUT_STEP)
                number = (self.inputs.index(version) + 1) * INPUT_STEP + tag
            return f"<object {number}>"

        reached = self.within_reach(state).items()
        return {v._replace(name=SERIAL.sub(name, v.name)): value for v, value in reached}


class Named:
    def __init__(self, first_unfinished: Callable[[], int], read: Container[int]) -> None:
        """`read` has the versions that calls have read, and that the script still holds."""
        self._first_unfinished, self._read = first_unfinished, read
        self._count = itertools.count(1)
        self._living: dict[int, tuple[int, object]] = {}  # By id: a serial, and a weak reference.
        self._calls: dict[int, Names] = {}  # By ticket.
        self._written: set[int] = set()  # Their ids, if they now stand for a version.
        #: By id, the holder of each lazy attribute that calls may have filled.
        self.lazy: dict[int, dict[str, str]] = {}
        self.lineage, self._last_written = Lineage(), list[Line]()
        self._synced: dict[int, Line] = {}  # By id, of those that have come out of a version.
        self._tickets: deque[int] = deque()
        self.last_call: dict[int, int] = {}  #: Tickets, by the id of each that is alive.

    def note_call(self, ticket: int, encoder: Encoder) -> None:
        classes, serials = set(map(type, encoder.objects)), {}
        has_properties = any(map(_may_be_filled.__getitem__, classes))
        counts = (properties.can_be_named if has_properties else _may_be_a_key).__getitem__
        if has_properties or (caches.are_reached() and any(map(counts, classes))):
            found = (
                (n, each)
                for n, each in enumerate(encoder.objects)
                if counts(type(each)) and (n >= encoder.written_objects or id(each) in self._living)
            )
            serials = {n: self._serial(each, ticket) for n, each in found}
            written = [encoder.objects[n] for n in serials if n < encoder.written_objects]
            self._written.update(map(id, written))
            self._last_written = [*map(self.line_of, written)]
        elif not (encoder.inputs and (hooks.has_sent_properties or caches.are_reached())):
            return
        self._calls[ticket] = Names(ticket, serials, encoder.inputs)
        for number, serial in serials.items() if self._synced else ():
            if line := self._synced.get(id(encoder.objects[number])):
                self._calls[ticket].lines[serial - serial % INPUT_STEP] = line
        self._tickets.append(ticket)
        first = self._first_unfinished()
        while self._tickets[0] < min(first, ticket):
            del self._calls[self._tickets.popleft()]

    def note_lines(self, ticket: int, first: int, writes: Sequence[Any]) -> None:
        names, objects = self.names_in(ticket), self._last_written
        self._last_written = []
        self.lineage.note_call(first, writes, objects)
        for version in (*names.inputs, *range(first, first + len(writes))):
            names.lines[version * INPUT_STEP] = self.lineage.of(version)
        if written := [*map(self.lineage.of, range(first, first + len(writes)))]:
            names.lines[ticket * INPUT_STEP] = tuple(itertools.chain(*written))

    def line_of(self, instance: object) -> Line:
        return self._synced.get(id(instance)) or (self._living[id(instance)][0],)

    def note_sync(self, version: int, tagged: dict[int, Any]) -> None:
        if (is_read := self._tickets and version in self._read) or caches.are_reached():
            counts = properties.can_be_named if is_read else _may_be_a_key
            own = {t: each for t, each in tagged.items() if counts[type(each)]}
            readers = (t for t in reversed(self._tickets) if version in self._calls[t].inputs)
            last = next(readers, 0) if own and is_read else 0
            for tag, each in own.items():
                self._serial(each, last, version * INPUT_STEP + tag)
                if self._living[id(each)][0] // INPUT_STEP == version:
                    self._synced[id(each)] = self.lineage.of(version)

    def names_in(self, ticket: int) -> Names:
        return self._calls.get(ticket) or Names(ticket, {})

    def name_of(self, instance: object) -> str:
        return f"<#{self._living[id(instance)][0]}>" if id(instance) in self._living else ""

    def without_the_dead(self, state: dict[Variable, _T]) -> dict[Variable, _T]:
        held = _only(state, lambda serial: serial // INPUT_STEP in self._read)
        known = {serial for serial, _ in [*self._living.values()]}
        calls = [*self._calls.values()]
        known.update(*(each.serials.values() for each in calls))
        inputs = set[int]().union(*(each.inputs for each in calls))
        return held | _only(state, lambda serial: serial in known or serial // INPUT_STEP in inputs)

    def _serial(self, instance: object, ticket: int, serial: int = 0) -> int:
        if (key := id(instance)) not in self._living:
            self._living[key] = (
                serial or next(self._count),
                weakref.ref(instance, lambda _: self._forget(key)),
            )
        elif serial and key in self._written:
            self._written.remove(key)
            self._living[key] = serial, self._living[key][1]
        if _may_be_filled[type(instance)]:
            dict_getters.watch()
            watched.add(key)
            self.lazy[key] = {name: holder for holder, name in lazy.names_of(instance).items()}
            for name in self.lazy[key]:
                gaps.watch(type(instance), name)
        self.last_call[key] = max(ticket, self.last_call.get(key, 0))
        return self._living[key][0]

    def _forget(self, key: int) -> None:
        del self._living[key], self.last_call[key]
        self._written.discard(key)
        watched.discard(key)
        self.lazy.pop(key, None)
        self._synced.pop(key, None)
