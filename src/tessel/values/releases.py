"""Finding the objects that a task takes out of what it writes.

To the script, an object that was replaced looks like one that was changed in place. The difference
matters if the object is a copy of one that something else holds; see `tessel.script.aliases`.
"""

import contextlib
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
#: Fingerprints of what the accumulator of the running replay was offered, and did not keep.
declined: list[int] = []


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
        item = objects.pop()
        if sys.getrefcount(item) <= 2 + (id(item) in members):
            with contextlib.suppress(CannotTravel):
                # Whatever is in a plain container comes up in its own turn.
                is_opened = type(item) in (np.ndarray, dict, list, tuple)
                yield from map(codec.fingerprint, [item] if is_opened else mutable_objects([item]))
