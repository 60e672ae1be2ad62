"""Which objects inside a written argument the script could reach by another way."""

import gc
import sys
import time
from collections import Counter
from collections.abc import Callable
from types import CellType, FunctionType
from typing import Any

import numpy as np

from tessel.values.codec import TOO_DEEP
from tessel.values.encoder import Encoder
from tessel.values.errors import CannotTravel
from tessel.values.marks import Ref
from tessel.values.reducers import own_dict

_STOPPED = Ref(0)
_FREE_SECONDS, _COLLECTING_SHARE = 0.5, 0.1
_seconds_collecting = 0.0


def members(*roots: Any, stop: Callable[[Any], bool] | None = None) -> list[Any]:
    """Return the roots, and the mutable objects in them that something outside also refers to.

    Views are always listed, since their memory has another owner. So is each object for which
    `stop` is true, but nothing inside it.
    """
    if len(roots) == 1 and type(roots[0]) is np.ndarray and not roots[0].dtype.hasobject:
        return list(roots)
    stopped: dict[int, Any] = {}

    def refer(value: Any) -> Ref | None:
        if stop is None or not stop(value):
            return None
        stopped[id(value)] = value
        return _STOPPED

    inside = mutable_objects(roots, refer)
    given = set(map(id, roots))
    held = _held_outside(inside) - given
    if held and gc.isenabled():
        _collect_garbage()
        held &= _held_outside(inside)
    listed = [
        value
        for value in inside
        if id(value) in held or (isinstance(value, np.ndarray) and value.base is not None)
    ]
    return [*roots, *(value for value in [*listed, *stopped.values()] if id(value) not in given)]


def _held_outside(inside: list[Any]) -> set[int]:
    """Return the ids of the objects that have more references than the others hold."""
    references = _count_references(inside)
    # An object that only `inside` holds shows how many references the counting itself takes.
    inside.append(object())
    *counts, own = map(sys.getrefcount, inside)
    inside.pop()
    pairs = zip(map(id, inside), counts, strict=True)
    return {key for key, count in pairs if count - own > references[key]}


def _collect_garbage() -> None:
    """Remove references from garbage, or a resumed run's calls would depend on its timing.

    Full collections are slow, so past a budget only young garbage goes. Old garbage can then make
    a resumed run repeat some tasks, but never changes a result.
    """
    global _seconds_collecting
    began = time.thread_time()
    if _seconds_collecting < _FREE_SECONDS + _COLLECTING_SHARE * began:
        gc.collect()
        _seconds_collecting += time.thread_time() - began
    else:
        gc.collect(1)


def mutable_objects(roots: Any, refer: Callable[[Any], Any] | None = None) -> list[Any]:
    """Return every object in `roots` whose identity a script could depend on."""
    encoder = Encoder(refer)
    try:
        encoder.each(roots, lambda _: "")
    except RecursionError:
        raise CannotTravel(TOO_DEEP) from None
    hidden: set[int] = set()
    for numbers, owner in encoder.sealed:
        library = type(owner).__module__.partition(".")[0]
        if library == "pandas":
            # Frames share blocks and indexes, and copy them on a write.
            hidden.update(numbers)
            if not hasattr(owner, "iloc"):
                hidden.add(numbers.start - 1)
        elif library == "xarray":
            # So do datasets, except for their data.
            hidden.update(n for n in numbers if not isinstance(encoder.objects[n], np.ndarray))
    return [
        value
        for number, value in enumerate(encoder.objects)
        if number not in hidden and not issubclass(type(value), tuple | FunctionType | CellType)
    ]


def _count_references(objects: list[Any]) -> Counter[int]:
    """Count the references that the objects hold, also through their `__dict__`."""
    known = set(map(id, objects))
    # Asking for `__dict__` first makes sure that attributes are not also stored in the object.
    tables = [names for names in map(own_dict, objects) if names is not None]
    holders = [*objects, *(names for names in tables if id(names) not in known)]
    references: Counter[int] = Counter()
    for holder in holders:
        held = set(map(id, (own_dict(holder) or {}).values()))
        references.update(key for key in map(id, gc.get_referents(holder)) if key not in held)
    return references
