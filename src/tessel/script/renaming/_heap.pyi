from collections.abc import Callable
from typing import Any

#: The ids of what the pointers that `on_collection` saw point to, once `let_go` has been called.
targets: set[int]

def on_collection(phase: str, details: dict[str, int], /) -> None:
    """A callback for the collector, which holds the youngest pointers until the next collection.

    Most go at once, and their targets' ids are reused. No Python runs after its look, so no other
    thread can make a pointer that the collection takes away unseen.
    """

def let_go() -> None:
    """Stop holding any pointer."""

def uninterrupted(function: Callable[..., object], /, *args: Any) -> object:
    """Call a function, again if a signal's handler raises in it, and raise that error afterwards.

    The collector would discard an error from its callback, even Ctrl-C's.
    """

def referents() -> list[Any]:
    """Return what the collector's objects refer to, and the variables of running functions."""

def all_but_tuples(generation: int | None = None, /) -> list[Any]:
    """Do as `gc.get_objects`, leaving out tuples."""
