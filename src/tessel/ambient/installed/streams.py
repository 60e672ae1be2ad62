"""The part of a library that a step has set from a number, and which may be a random generator.

Line by line, each draw goes on from the last. So whoever takes such a step watches that part.
"""

import gc
import itertools
from array import array
from collections.abc import Callable
from types import FunctionType
from typing import Any

from tessel.ambient.installed import _survey, surveys, words
from tessel.ambient.installed.fills import is_fill

_MOST_OBJECTS = 256  # That a seeding makes. A step that makes more has imported or compiled them.
_ATOMS = str, bytes, int, float, bool, type(None)

_NEAR, _LEAST_RANDOM = 8 * 16, 2**16  # In bytes; and of a word that is no mere count.
_ENDS = 4  # So many words around a long array may have padding that passes for data.

Reading = dict[tuple[Any, ...], Any]
#: Words that lie near each other: each one's offset in its span, what seeding makes it, what it has
#: become, and a mask of the bytes that are no padding.
Stretch = list[tuple[int, int, int, int]]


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
        self._marked = self.look()

    def moved(self) -> bool:
        return self.look() != self._marked

    def look(self) -> tuple[bytes, bytes]:
        return _survey.marks(self._objects), _survey.copy(self._spans)

    def read(self) -> Reading:
        """Return each word, each entry of a dict, and a mark of each other object."""
        marks, memory = self.look()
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

        `first` is from just after the step. Plain data in a place that was empty is a cache too.
        """
        now, kept_alive = self.read(), []
        tables = {id(each): each for each in self._objects if type(each) is dict}
        moved = [key for key in was if now.get(key) != was[key]]
        moved = [k for k in moved if was[k] is not None or not is_fill(tables[k[0]].get(k[1]))]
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


def stretches(first: Reading, now: Reading, masks: dict[int, int]) -> list[Stretch]:
    """Say how a generator, whose words have these addresses, has moved on since its seeding.

    Its addresses are others in another process, but the same seeding gives it the same words.
    """
    found: list[Stretch] = []
    last = start = 0
    for address, mask in sorted(masks.items()):
        if address - last > _NEAR:
            start = next(a for a in itertools.count(address, -8) if (a - 8,) not in first)
            found.append([])
        elif len(found[-1]) > 4 * _ENDS:  # Seeding may only flag a spare Gaussian as used.
            between = (a for a in range(last + 8, address, 8) if (a,) in now)
            spare = (a for a in between if not words.may_be_address(now[a,]))
            found[-1] += ((a - start, 0, now[a,], 0) for a in spare)
        found[-1].append((address - start, first[address,], now[address,], mask))
        last = address
    found = [each for each in found if not all(words.may_be_address(word[1]) for word in each)]
    return [each for each in found if any(_is_random(max(word[1:3])) for word in each)] or found


def mask_of_seeding(first: int, now: int, again: int) -> int:
    """Return the bytes that two seedings make the same in a word, or 0 if they leave it alone."""
    mask = sum(byte for byte in (255 << at for at in range(0, 64, 8)) if not (first ^ again) & byte)
    return mask if (now ^ again) & mask else 0


def move_on(first: Reading, moves: list[Stretch]) -> bool:
    """Make a generator that has just been seeded like another process's. Return whether it can."""
    found = {key[0]: word for key, word in first.items() if len(key) == 1}
    for stretch in moves:
        inner = stretch[_ENDS:-_ENDS] if len(stretch) > 4 * _ENDS else stretch
        starts = [
            start
            for start in (address - stretch[0][0] for address in found)
            if all(not (found.get(start + at, ~old) ^ old) & mask for at, old, _, mask in inner)
            if start + stretch[-1][0] in found
        ]
        if len(starts) > 1:  # As after a seed of 0.
            starts = [start for start in starts if start in found and start - 8 not in found]
        if len(starts) != 1:
            return False
        for offset, _, new, _ in stretch:
            words.at(starts[0] + offset).value = new
    return True


def _is_random(word: int) -> bool:
    return word >= _LEAST_RANDOM and not words.may_be_address(word)


def _is_data(item: Any) -> bool:
    return not issubclass(type(item), (*_ATOMS, type, FunctionType, type(gc)))
