"""What can be seen of the state of an object that cannot be encoded, such as a connection.

That is its public attributes, and all those of the user's objects. A library's private ones are its
own business, as in `compare`.
"""

import collections
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from tessel.values import definitions, digests, gaps, outlines, reducers
from tessel.values.compare import is_cache
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS

Signs = dict[tuple[int, str], object]  #: By an object's id, and the name of an attribute if any.
_CONTAINERS = dict, list, set, tuple, collections.deque, bytearray


def signs(root: Any) -> Signs:
    found: Signs = {}
    unvisited = [root]
    while unvisited:
        cls = type(item := unvisited.pop())
        if cls in ATOMS or (id(item), "") in found or issubclass(cls, type | ModuleType):
            continue
        if issubclass(cls, np.ndarray):
            found[id(item), ""] = outlines.outline(item.__array__()) if item.flags.writeable else 0
        elif issubclass(cls, _CONTAINERS):
            inside = [*item, *dict.values(item)] if issubclass(cls, dict) else [*item]
            found[id(item), ""] = digests.digest(inside)
            unvisited += inside
        else:
            attributes = _attributes(item)
            shown = {"": 0, **dict(gaps.compiled_attributes(item)), **attributes}
            found |= {(id(item), name): digests.digest([each]) for name, each in shown.items()}
            unvisited += attributes.values()
    return found


def differ(old: Signs, new: Signs) -> bool:
    both = {owner for owner, _ in old.keys() & new.keys()}
    return any(old.get(key) != new.get(key) for key in old.keys() | new.keys() if key[0] in both)


def _attributes(item: Any) -> dict[str, Any]:
    if type(item) is FunctionType:
        cells = zip(item.__code__.co_freevars, item.__closure__ or (), strict=True)
        return {name: definitions.read(cell, "cell_contents") for name, cell in cells}
    found = reducers.attributes(item)
    if is_user_class(type(item)):
        return found
    is_lazy = hasattr(type(item), "__getattr__")  # It may keep each function that it looks up.
    public = {n: e for n, e in found.items() if n[:1] != "_" and not (is_lazy and callable(e))}
    return {name: each for name, each in public.items() if not is_cache(type(item), name, None)}
