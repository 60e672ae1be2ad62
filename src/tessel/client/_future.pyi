from collections.abc import Callable
from typing import Any, Self

#: The value of a future that has none yet.
PENDING: Any

class Fields:
    _tessel_version: int
    _tessel_value: Any

    @classmethod
    def _tessel_make(cls, version: int, /) -> Self: ...

def set_version(future: Fields, version: int, /) -> None: ...
def set_value(future: Fields, value: Any, /) -> None: ...
def pending_version(item: object, /) -> int:
    """Return the version of a future that has no value yet, and 0 for anything else."""

def is_plain_data(item: object, with_text: bool, /) -> bool:
    """Return True only for numbers, and text if asked, in tuples, lists and dicts."""

def on_drop(function: Callable[[int], None] | None, /) -> None:
    """Have `function` called with the version of each future that dies with one."""

def on_unwind(function: Callable[[int], None], /) -> None:
    """Have this one called instead, for a future that an exception lets go of."""

def on_abandon(function: Callable[[int], None], ticket: int, /) -> None:
    """And this one for any other that is older than a ticket."""
