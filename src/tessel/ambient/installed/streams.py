"""The part of a library that a step has set from a number, and which may be a random generator.

Line by line, each draw goes on from the last. So whoever takes such a step watches that part.
"""

import gc
from array import array
from collections.abc import Callable
from types import FunctionType
from typing import Any

from tessel.ambient.installed import _survey, surveys

_MOST_OBJECTS = 256  # That a seeding makes. A step that makes more has imported or compiled them.
_ATOMS = str, bytes, int, float, bool, type(None)

Reading = dict[tuple[Any, ...], Any]


class Stream:
    def __init__(self, changes: surveys.Changes, older: list[Any]) -> None:
        """`older` has the objects that the library had before the step."""
        self._holders = changes.objects
        self._variables = surveys.pack(changes.spans)
        self._watch(older)

    def held(self) -> list[Any]:
        return gc.get_referents(*self._holders)

    def seeded_again(self, older: list[Any]) -> None:
        """The step was made again, which needs no new survey. `older` was `held` before it."""
        kept = {*map(id, older)}.intersection(map(id, self.held())) - {*map(id, self._made)}
        self._watch([each for each in older if id(each) in kept])

    def _watch(self, older: list[Any]) -> None:
        known = {*map(id, older)}
        made = [each for each in self.held() if id(each) not in known and _is_data(each)]
        found = [surveys.reachable([each], [*older, type(each)]) for each in made[:_MOST_OBJECTS]]
        self._made = [item for each in found if len(each) <= _MOST_OBJECTS for item in each]
        self._objects = self._holders + self._made
        self._spans = self._variables + surveys.blocks_of(self._made)
        self.mark()

    def mark(self) -> None:
        self._marked = self._look()

    def moved(self) -> bool:
        return self._look() != self._marked

    def _look(self) -> tuple[bytes, bytes]:
        return _survey.marks(self._objects), _survey.copy(self._spans)

    def read(self) -> Reading:
        """Return each word, each entry of a dict, and a mark of each other object."""
        marks, memory = self._look()
        addresses = (start + 8 * at for start, n in surveys.unpack(self._spans) for at in range(n))
        found: Reading = {(at,): word for at, word in zip(addresses, array("Q", memory))}  # noqa: B905
        for item, mark in zip(self._objects, array("Q", marks), strict=True):
            if type(item) is dict:
                entries = item.items()
                found |= {(id(item), k): v if type(v) in _ATOMS else id(v) for k, v in entries}
            else:
                found[id(item), None] = mark
        return found

    def is_reset_by(self, seed: Callable[[], Any], was: Reading, first: Reading) -> bool:
        """Say whether seeding undoes any change since `was`, which tells a draw from a cache.

        `first` is from just after the step.
        """
        now, kept_alive = self.read(), []
        moved = [key for key in was if now.get(key) != was[key]]
        readings = []
        for change in bool, seed, seed:  # A list of free blocks may come right once, by chance.
            kept_alive += self._made
            older = self.held()
            change()
            self.seeded_again(older)
            readings.append(self.read())
        before, once, twice = readings
        return any(
            once[key] == twice.get(key) == first.get(key) != now.get(key)
            if key in once
            else key in before  # Seeding has made a new generator in place of this one.
            for key in moved
        )


def _is_data(item: Any) -> bool:
    return not issubclass(type(item), (*_ATOMS, type, FunctionType, type(gc)))
