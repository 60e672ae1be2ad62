"""Addresses that have been given out as integers, and come back while a task writes their array.

Meanwhile one may be kept in any disguise. But Python code has to give a plain number to `ctypes` or
a library before anything is read there, and the array is synced then.
"""

import gc
from collections.abc import Mapping
from typing import Any

from tessel.ambient.installed import surveys
from tessel.cpython import _births
from tessel.objects.renaming.memory import layout_of
from tessel.usercode.gating import _hooks

#: The bounds of such arrays, by id. Some may have been synced since.
watched: dict[int, tuple[int, int]] = {}
_hull = [0, 0]  # Of them all.


def watch(array: Any) -> None:
    """A task is about to write this array, or a view of it."""
    if _births.is_numbered(array) and all((layout := layout_of(array)).shape):
        low, end = watched[id(array)] = layout.bounds()
        _hull[:] = min(_hull[0], low) if _hull[1] else low, max(_hull[1], end)
        _hooks.watch_addresses(*_hull)


def arrays_at(values: Any, held: Mapping[int, Any]) -> list[Any]:
    """Return the trapped arrays into which the integers inside these values point."""
    inside = gc.get_referents(*surveys.reachable([[values]]))
    numbers = [each for each in inside if type(each) is int and _hull[0] <= each < _hull[1]]
    found = []
    for key, (low, end) in [*watched.items()] if numbers else ():
        if key not in held:
            watched.pop(key, None)
        elif any(low <= number < end for number in numbers):
            found.append(held[key].instance)
    if not watched:
        _hull[:] = 0, 0
        _hooks.watch_addresses(0, 0)
    return found
