from collections.abc import Callable
from typing import Any

watched: set[int]  #: The ids of the objects that the listener hears of.

def listen(listener: Callable[[Any], None], usual: type, with_slots: type, /) -> None:
    """Have it called before a watched object's `__dict__` or `__reduce_ex__` is used.

    All classes that are written in Python share their `__dict__` getter with one of these two.
    """

def watch_deletions(kind: type, /) -> None:
    """Also call it before the value of such a `cached_property` is deleted."""

def watch_collector() -> None:
    """Also call it before `gc` may give out such an object's dict."""

def redirections(own_folder: bytes, /) -> tuple[list[tuple[int, int]], list[tuple[int, int]]]:
    """Return what has the C API's functions for an object's dict call it too.

    First come addresses with the word for each: the imports of libraries outside that folder, and
    the interpreter's symbols, for later look-ups. Then come those functions, each with its hook.
    """

def dict_of(owner: object, /) -> dict[str, Any]:
    """Return its `__dict__`, unheard."""
