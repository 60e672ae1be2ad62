"""References that let go, for objects such as lists and dicts that allow no weak ones."""

import collections
import sys
from collections.abc import Callable

_YOUNG, _FIRST_SWEEP = 4, 8


class Kept:
    """Call it to get the object, or None once nothing else refers to that."""

    __slots__ = ("instance", "is_watched", "last")

    def __init__(self, instance: object) -> None:
        self.instance = instance
        self.is_watched = False
        self.last: int | None = None  #: If it is watched, its fingerprint when it went.

    def __call__(self) -> object:
        return self.instance


class Keeper:
    """It sweeps by counts alone: what it holds shows in reference counts, and so in calls."""

    def __init__(
        self, own_references: Callable[[int], int], fingerprint: Callable[[object], int | None]
    ) -> None:
        """`own_references` tells, by id, how often the rest of Tessel refers to an object."""
        self._own_references, self._fingerprint = own_references, fingerprint
        self._kept: dict[int, Kept] = {}
        self._young: collections.deque[Kept] = collections.deque()
        self._sweep_at = _FIRST_SWEEP

    def keep(self, instance: object, *, watched: bool = False) -> Kept:
        key = id(instance)
        if (kept := self._kept.get(key)) is None:
            kept = self._kept[key] = Kept(instance)
            self._young.append(kept)
            if len(self._young) > _YOUNG:  # Most are temporaries, and some of those are large.
                self._empty_if_unnamed(self._young.popleft())
            if len(self._kept) > self._sweep_at:
                self.sweep()
        kept.is_watched |= watched
        return kept

    def forget(self, instance: object) -> None:
        if (kept := self._kept.pop(id(instance), None)) is not None:
            kept.last = self._fingerprint(instance) if kept.is_watched else None
            kept.instance = None

    def is_watched(self, key: int) -> bool:
        return key in self._kept and self._kept[key].is_watched

    def sweep(self) -> None:
        for kept in list(self._kept.values()):
            self._empty_if_unnamed(kept)
        self._sweep_at = _FIRST_SWEEP + 2 * len(self._kept)

    def find(self, instance: object) -> Kept | None:
        return self._kept.get(id(instance))

    def is_named(self, kept: Kept, besides: int = 0) -> bool:
        expected = 2 + self._own_references(id(kept.instance))  # With `kept`'s, and the argument.
        return kept.instance is not None and sys.getrefcount(kept.instance) > expected + besides

    def _empty_if_unnamed(self, kept: Kept) -> None:
        if kept.instance is not None and not self.is_named(kept):
            self.forget(kept.instance)
