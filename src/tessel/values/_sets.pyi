from typing import Any

def slots_of(value: set[Any] | frozenset[Any], /) -> list[Any]:
    """Return its hash table. A slot that was never used is None, and an emptied one is `...`.

    An item that is one of those two comes in a list.
    """

def finger_of(value: set[Any] | frozenset[Any], /) -> int:
    """Return the slot from which its next `pop` searches."""

def arrange(value: set[Any] | frozenset[Any], slots: tuple[Any, ...], finger: int = 0, /) -> None:
    """Give it such a table."""
