from collections.abc import Iterable, Sequence
from typing import Any

class Contents:
    """What some lists, dicts and sets hold, and the classes and attributes of other objects."""

    def __new__(cls, containers: Iterable[Any], /) -> Contents: ...
    def hold(self) -> bool:
        """Say whether each still has the very same objects, in the same order."""

    def classes(self) -> set[type]:
        """Return those of the items, inside tuples and frozen sets too, but for the commonest."""

def count_references(objects: list[Any], /) -> bytes: ...
def risen(objects: list[Any], counts: bytes, /) -> list[Any]:
    """Return those that have more references than `count_references` found."""

def classes_of(objects: Sequence[Any], /) -> set[type]:
    """Return `set(map(type, objects))`, several times as fast."""
