"""Results of lifted operations that may be inside another value, or be that value.

Line by line, `tas = result["tas"]` is a second name for a part of `result`. On the cluster it is a
copy, which is right for as long as neither changes. So while the script can name both, whatever
could change either first syncs the whole, and takes the part from it again, as the line would have.

Most parts are numbers, which cannot change. Once a sync has shown that of a place's part, its later
ones are left untied. Should one of those be mutable after all, `script.sharing` still follows it.
"""

import itertools
import weakref
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from tessel.script import native
from tessel.script.future import PENDING, Future, get_value, set_value, set_version
from tessel.script.renaming.cell import Cell, Held
from tessel.script.renaming.objects import Objects
from tessel.script.renaming.plan import is_fixed
from tessel.values.nodes import ATOMS

#: A future, or the cell of a written object.
Value = Future | Cell
#: Parts with different labels, such as their keys, are taken to be apart. None overlaps any.
Label = int | str | None
#: Takes a part from its whole. If it raises, the part is fetched as a copy.
Step = Callable[[Any], Any]


def is_constant(key: Any) -> bool:
    """Say whether a key or argument will be the same when a step is taken again."""
    if type(key) is slice:
        key = key.start, key.stop, key.step
    if type(key) is tuple:
        return all(map(is_constant, key))
    return key is ... or is_fixed(key)


class _Route(NamedTuple):
    """The way from a whole to one of its parts."""

    label: Label  #: Of the first step.
    start: Held | None  #: Which object of a cell.
    steps: tuple[Step, ...]


class _Entry:
    __slots__ = ("order", "parts", "pinned", "place", "reference", "wholes")

    def __init__(self, reference: "weakref.ref[Any]", order: int) -> None:
        self.reference, self.order = reference, order
        self.place: object = None  #: Where the script took it, if it is a part.
        self.wholes: dict[int, _Route] = {}
        self.parts: dict[Label, set[int]] = {}
        self.pinned: list[Any] = []  #: Wholes through which it may overlap another part.

    def tied(self) -> list[int]:
        return [*self.wholes, *(key for keys in list(self.parts.values()) for key in list(keys))]


class Parts:
    def __init__(
        self, objects: Objects, sync: Callable[[Any], None], drop: Callable[[int], None]
    ) -> None:
        #: By id. Empty unless some part and its whole are both alive.
        self.entries: dict[int, _Entry] = {}
        self._objects, self._sync, self._drop = objects, sync, drop
        self._order = itertools.count()
        self._of_constants: set[object] = set()  # Places.

    def add(self, part: Any, whole: Any, place: object, label: Label, step: Step) -> None:
        """Both are stand-ins. The wholes of `whole` are the part's too, should it die first."""
        outer = self._value(whole)
        if type(part) is not Future or outer is None or place in self._of_constants:
            return
        routes = {
            key: route._replace(steps=(*route.steps, step))
            for key, route in list(self._entry(outer).wholes.items())
        }
        routes[id(outer)] = _Route(label, self._objects.held.get(id(whole)), (step,))
        entry = self._entry(part)
        entry.place = place
        for key, route in routes.items():
            if (above := self.entries.get(key)) is None:
                continue
            near = list(above.parts) if route.label is None else [route.label, None]
            others = (k for each in near for k in list(above.parts.get(each, ())))
            if sibling := self.entries.get(next((k for k in others if k not in routes), 0)):
                for each in entry, sibling:
                    each.pinned.append(self._named(above.reference()))
            above.parts.setdefault(route.label, set()).add(id(part))
            entry.wholes[key] = route

    def reunite(self, stand_ins: Iterable[Any]) -> None:
        """Sync those of these that are tied, with all that they are tied to."""
        tied = self._take_tied(stand_ins)
        for item, entry in sorted(tied.values(), key=lambda pair: pair[1].order):
            if not any(
                self._take_again(item, tied[key][0], route)
                for key, route in entry.wholes.items()
                if key in tied
            ):
                self._sync(item)
            value = get_value(item) if type(item) is Future else item
            if type(value) in ATOMS or issubclass(type(value), np.number | np.bool_):
                self._of_constants.add(entry.place)

    def _take_again(self, part: Any, whole: Any, route: _Route) -> bool:
        if type(part) is not Future or not part._tessel_version:
            return False
        self._sync(whole)
        value = whole if route.start is None else route.start.instance
        while type(value) is Future:
            value = get_value(value)
        if value is None or value is PENDING or type(value) in native.real_types:
            return False  # Its task has failed.
        try:
            for step in route.steps:
                value = step(value)
        except Exception:
            return False
        version = part._tessel_version
        set_value(part, value)
        set_version(part, 0)
        self._drop(version)
        return True

    def _take_tied(self, stand_ins: Iterable[Any]) -> dict[int, tuple[Any, _Entry]]:
        """Return them by key, with their entries, and forget their ties."""
        keys = [id(self._value(item)) for item in stand_ins]
        found: dict[int, tuple[Any, _Entry]] = {}
        while keys:
            if (entry := self.entries.get(key := keys.pop())) is None:
                continue
            item, tied = self._named(entry.reference()), entry.tied()
            self._forget(key, but=tied if item is not None else ())
            if item is not None:
                found[key] = item, entry
                keys += tied
        return found if len(found) > 1 else {}

    def _value(self, item: Any) -> Value | None:
        held = self._objects.held.get(id(item))
        if held is not None and held.cell is not None:
            return held.cell
        return item if type(item) is Future else None

    def _named(self, value: Value | None) -> Any:
        return self._objects.named_member(value) if type(value) is Cell else value

    def _entry(self, value: Value) -> _Entry:
        key = id(value)
        if key not in self.entries:
            reference = weakref.ref(value, lambda _: self._forget(key))
            self.entries[key] = _Entry(reference, next(self._order))
        return self.entries[key]

    def _forget(self, key: int, but: Iterable[int] = ()) -> None:
        """Remove an entry, and those that only it kept, but for the ones that are in use."""
        if (entry := self.entries.pop(key, None)) is None:
            return
        for other in set(entry.tied()).difference(but):
            if (tied := self.entries.get(other)) is not None:
                tied.wholes.pop(key, None)
                if (route := entry.wholes.get(other)) and (keys := tied.parts.get(route.label)):
                    keys.discard(key)
                    if not keys:
                        del tied.parts[route.label]
                if not tied.wholes and not tied.parts:
                    self.entries.pop(other, None)
