from collections.abc import Callable
from typing import Any

def uninterrupted(function: Callable[..., object], /, *args: Any) -> object:
    """Call a function, again if a signal's handler raises in it, and raise that error afterwards.

    The collector would discard an error from its callback, even Ctrl-C's.
    """

def referents() -> list[Any]:
    """Return what the collector's objects refer to, and the variables of running functions."""

def all_but_tuples(generation: int | None = None, /) -> list[Any]:
    """Do as `gc.get_objects`, leaving out tuples."""
