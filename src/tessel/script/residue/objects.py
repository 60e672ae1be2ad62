"""Which of the script's objects a call's copies stand for, where residue is about one of them.

A worker knows an object as `<object N>`, by its place in the call. Here it is `<#N>` in all calls.
"""

import functools
import itertools
import re
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any

from tessel.values import caches
from tessel.values.by_class import ByClass
from tessel.values.encoder import Encoder
from tessel.values.modules import is_user_class
from tessel.values.residue import OBJECT, SERIAL, State

_MOST_IN_A_CALL = 1024


@ByClass
def _has_properties(cls: type) -> bool:
    members = (member for base in cls.__mro__ for member in vars(base).values())
    return is_user_class(cls) and any(type(m) is functools.cached_property for m in members)


@ByClass
def _may_have_entries(cls: Any) -> bool:
    return _has_properties[cls] or (is_user_class(cls) and cls.__hash__ is object.__hash__)


class Names:
    """One call's."""

    def __init__(self, ticket: int, serials: dict[int, int]) -> None:
        self._ticket, self._serials = ticket, serials

    def own(self, text: str) -> str:
        def name(found: re.Match[str]) -> str:
            return f"<#{self._serials.get(int(found[1])) or f'{self._ticket}.{found[1]}'}>"

        return OBJECT.sub(name, text)

    def for_script(self, state: State) -> State:
        return {v._replace(name=self.own(v.name)): value for v, value in state.items()}

    def within_reach(self, state: State) -> State:
        known = set(map(str, self._serials.values()))
        return {v: value for v, value in state.items() if known.issuperset(SERIAL.findall(v.name))}

    def for_worker(self, state: State) -> State:
        names = {str(serial): f"<object {number}>" for number, serial in self._serials.items()}
        return {
            variable._replace(name=SERIAL.sub(lambda found: names[found[1]], variable.name)): value
            for variable, value in self.within_reach(state).items()
        }


class Named:
    def __init__(self, first_unfinished: Callable[[], int]) -> None:
        self._first_unfinished = first_unfinished
        self._count = itertools.count(1)
        self._living: dict[int, tuple[int, object]] = {}  # By id: a serial, and a weak reference.
        self._calls: dict[int, dict[int, int]] = {}  # By ticket: serials, by number.
        self._tickets: deque[int] = deque()
        self.last_call: dict[int, int] = {}  #: Tickets, by the id of each that is alive.

    def note_call(self, ticket: int, encoder: Encoder) -> None:
        counts = (_may_have_entries if caches.are_reached() else _has_properties).__getitem__
        if not any(map(counts, set(map(type, encoder.objects)))):
            return
        numbered = itertools.islice(enumerate(encoder.objects), encoder.written_objects, None)
        found = (
            (n, each) for n, each in numbered if counts(type(each)) and type(each).__weakrefoffset__
        )
        serials = {
            n: self._serial(each, ticket) for n, each in itertools.islice(found, _MOST_IN_A_CALL)
        }
        self._calls[ticket] = serials
        self._tickets.append(ticket)
        first = self._first_unfinished()
        while self._tickets[0] < min(first, ticket):
            del self._calls[self._tickets.popleft()]

    def names_in(self, ticket: int) -> Names:
        return Names(ticket, self._calls.get(ticket, {}))

    def name_of(self, instance: object) -> str:
        return f"<#{self._living[id(instance)][0]}>" if id(instance) in self._living else ""

    def without_the_dead(self, state: State) -> State:
        calls = itertools.chain.from_iterable(each.values() for each in [*self._calls.values()])
        serials = [*calls, *(serial for serial, _ in [*self._living.values()])]
        return Names(0, dict(enumerate(serials))).within_reach(state)

    def _serial(self, instance: object, ticket: int) -> int:
        if (key := id(instance)) not in self._living:
            self._living[key] = (
                next(self._count),
                weakref.ref(instance, lambda _: self._forget(key)),
            )
        self.last_call[key] = ticket
        return self._living[key][0]

    def _forget(self, key: int) -> None:
        del self._living[key], self.last_call[key]
