"""Finding the objects that a task takes out of what it writes.

To the script, an object that was replaced looks like one that was changed in place. The difference
matters if the object is a copy of one that something else holds; see `tessel.script.aliases`.
"""

import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

from tessel.values import codec
from tessel.values.errors import CannotTravel
from tessel.values.members import mutable_objects
from tessel.values.nodes import ATOMS

MAX_FOLLOWED = 64
_MAX_ITEMS = 256
#: By fingerprint, what the running replay offered to its accumulator, and whether that kept it.
offered: dict[int, bool] = {}


def inner_objects(root: Any) -> list[Any]:
    """Return the first few objects inside `root`, each after the one that holds it."""
    found, seen = [root], {id(root)}
    for holder in found:
        cls = type(holder)
        if cls is np.ndarray:
            continue
        if issubclass(cls, dict):
            items: Any = dict.values(holder)
        elif issubclass(cls, list | tuple):
            items = holder
        elif cls.__dictoffset__ and not callable(holder):
            items = object.__getattribute__(holder, "__dict__").values()
        else:
            continue
        for item in items if len(items) <= _MAX_ITEMS else ():
            if type(item) not in ATOMS and id(item) not in seen:
                seen.add(id(item))
                found.append(item)
        if len(found) > MAX_FOLLOWED:
            break
    return found[1:]


def released(objects: list[Any], group: list[Any]) -> Iterator[int]:
    """Empty `objects`, and yield the fingerprints of those that only it and `group` still hold."""
    members = set(map(id, group))
    objects.reverse()
    while objects:
        # Not by a variable, whose reference to it the interpreter may borrow and not count.
        if sys.getrefcount(objects[-1]) <= 2 + (id(objects[-1]) in members):
            yield from _fingerprints(objects[-1])
        objects.pop()


def _fingerprints(item: Any) -> list[int]:
    # Whatever is in a plain container comes up in its own turn.
    is_opened = type(item) in (np.ndarray, dict, list, tuple)
    try:
        return list(map(codec.fingerprint, [item] if is_opened else mutable_objects([item])))
    except CannotTravel:
        return []
