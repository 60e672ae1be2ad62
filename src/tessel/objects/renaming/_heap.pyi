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

def sifted_referents(classes: tuple[type, ...], holders: list[Any] = ..., /) -> list[Any]:
    """Do as `referents`, or return what these dicts and tuples refer to.

    It may leave out all but instances of the classes, and the dicts and tuples that the collector
    does not track.
    """

def all_but_tuples(generation: int | None = None, /) -> list[Any]:
    """Do as `gc.get_objects`, leaving out tuples."""

def running() -> list[Any]:
    """Return the variables of running functions."""

def unusual_objects() -> list[Any]:
    """Return all objects, but for those of Python's commonest classes. Some come several times."""

#: By the id of a dict, the object whose `__dict__` it is or was. None if that allows no reference.
owners: dict[int, Callable[[], Any] | None]

def watch_dicts_of(cls: type, /) -> None:
    """Have each use of `__dict__` noted in `owners`, for all classes that have it in this way."""

def note_owner(owner: object, table: object, /) -> None: ...
def note_dict_of(owner: object, /) -> dict[str, Any]:
    """Return an object's `__dict__` without running its code, and note it."""
