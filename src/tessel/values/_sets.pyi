from typing import Any

def slots_of(value: set[Any] | frozenset[Any], /) -> list[Any]:
    """Return its hash table. A slot that was never used is None, and an emptied one is `...`."""

def arrange(value: set[Any] | frozenset[Any], slots: tuple[Any, ...], /) -> None:
    """Give it such a table."""
