"""Parts of its arguments and globals in a task's exception. A handler gets the script's own."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.lib.stride_tricks import as_strided

from tessel.cpython.instances import own_dict
from tessel.values import definitions
from tessel.values.catalog import catalog
from tessel.values.compare import difference
from tessel.values.errors import CannotTravel, TaskMisuse
from tessel.values.members import all_objects
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS

#: An attribute. By the way to a part of the exception, it has an argument's position or keyword,
#: or a global's place, then the number of an object in that and, for a view, how it lies in it.
_PLACES = "tessel_given"
_EARLIER_PLACES = "tessel_written"

Way = tuple[Any, ...]


def note_places(error: BaseException, given: Mapping[Any, Any]) -> None:
    if ATOMS.issuperset(map(type, (fields := _fields(error)).values())):
        return
    known = {
        id(each): (each, key, number)
        for key, argument in given.items()
        for number, each in enumerate(_inside(argument))
    }
    places: dict[Way, Any] = {}
    parts: list[tuple[Way, Any]] = [((), fields)]
    seen = {id(error)}
    for way, part in parts:  # The list grows as it is read.
        if place := known[id(part)][1:] if id(part) in known else _as_view(part, known.values()):
            places[way] = place
        elif id(part) not in seen:
            seen.add(id(part))
            parts += (((*way, key), each) for key, each in _parts_of(part))
    if places:
        vars(error)[_PLACES] = places


def give_originals(
    error: BaseException, given: Mapping[Any, Any], sync: Callable[[Any], Any]
) -> None:
    """`given` has the arguments by position or keyword. No line may have run since the call.

    Records of an earlier format count only the written ones, which it has at -1, -2 and so on.
    """
    places = vars(error).pop(_PLACES, {})
    for name, (index, number) in vars(error).pop(_EARLIER_PLACES, {}).items():
        places[name,] = ~index, number
    if not places:
        return
    fields = _fields(error)
    keys = {place[0] for place in places.values()}
    objects = {k: _inside(sync(_global(*k) if type(k) is tuple else given.get(k))) for k in keys}
    for way, (key, number, *view) in places.items():
        for own in objects[key][number : number + 1]:
            _replaced(fields, way, own, view)
    object.__setattr__(error, "args", tuple(fields.pop(at) for at in range(len(error.args))))
    vars(error).update(fields)


def _global(owner: str, name: str) -> Any:
    return definitions.read(catalog.objects[owner], name) if owner in catalog.objects else None


def _as_view(part: Any, known: Any) -> tuple[Any, ...] | None:
    for whole, *place in known if type(part) is np.ndarray and part.base is not None else ():
        if type(whole) is np.ndarray and part.size and not whole.dtype.hasobject:
            (low, high), (start, end) = byte_bounds(whole), byte_bounds(part)
            if low <= start and end <= high and part.dtype == whole.dtype:
                offset = part.ctypes.data - whole.ctypes.data
                return *place, (whole.shape, whole.strides), offset, part.strides
    return None


def _parts_of(whole: Any) -> Iterator[tuple[Any, Any]]:
    pairs = enumerate(whole) if type(whole) in (list, tuple) else _table_of(whole).items()
    return (pair for pair in pairs if type(pair[0]) in (int, str) and type(pair[1]) not in ATOMS)


def _table_of(whole: Any) -> dict[Any, Any]:
    return whole if type(whole) is dict else (is_user_class(type(whole)) and own_dict(whole)) or {}


def _replaced(part: Any, way: Way, own: Any, view: list[Any]) -> Any:
    """Return a part of the exception, with the script's own object at the end of a way from it."""
    if not way:
        if view and type(own) is type(part) is np.ndarray:
            layout, offset, strides = view
            start = as_strided(own, (2,), (offset,))[1:]
            found = as_strided(start, part.shape, strides, writeable=part.flags.writeable)
            is_sound = (own.shape, own.strides, own.dtype) == (*layout, part.dtype)
            own = found if is_sound else part
        return own if difference(part, own) is None else part
    table = [*part] if type(part) is tuple else part if type(part) is list else _table_of(part)
    with suppress(LookupError):  # It has not travelled.
        table[way[0]] = _replaced(table[way[0]], way[1:], own, view)
    return tuple(table) if type(part) is tuple else part


def _fields(error: BaseException) -> dict[Any, Any]:
    return dict(enumerate(error.args)) | vars(error)


def _inside(argument: Any) -> list[Any]:
    try:
        return all_objects([argument])
    except (CannotTravel, TaskMisuse):  # It is not stored either, or is an accumulator.
        return []
