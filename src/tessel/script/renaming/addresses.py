"""Whether anything has kept an array's address. No trap sees a read through that.

A search of the process takes tens of milliseconds, so it is made only for an *exposed* array:
since the last search its address or buffer has been taken, or an installed library has been given
it, or has made it and held on to it. `_births` and the gate see to that. The search goes through
the libraries' variables, all compiled objects, the blocks that those lead to, and the script's
integers. An old word that only looks like an address costs a wait.
"""

import ctypes
import gc
import itertools
import sys
from typing import Any

import numpy as np

from tessel.ambient.installed import packages, surveys
from tessel.script import _births, native
from tessel.script.containers import module_of
from tessel.script.renaming import _heap
from tessel.script.renaming.census import owner_of
from tessel.script.renaming.memory import is_array, layout_of
from tessel.values.by_class import ByClass
from tessel.values.reducers import is_compiled_class

Words = np.ndarray[Any, np.dtype[np.uint64]]
_C_DATA: Any = ctypes.Array.__base__
_HEADER = object.__basicsize__
_LOWEST = 2**22  # No array lies below this.
_OWN = __name__.partition(".")[0]
_ACCOUNTED_FOR = _OWN, np.__name__  #: Their pointers are harmless, or are found in other ways.


def are_kept(arrays: list[Any], members: list[object]) -> bool:
    """What lies inside the written `members` does not count, since it is behind their traps."""
    wanted = {id(each): each for each in map(_outermost, arrays) if _births.is_exposed(each)}
    if not wanted:
        return False
    exposed = kept = [*wanted.values(), *_births.take_exposed()]
    try:
        kept = _search([each for each in exposed if _outermost(each) is each], members)
    finally:
        for array in kept:
            _births.expose_again(array)
    return not wanted.keys().isdisjoint(map(id, kept))


def _search(arrays: list[Any], members: list[object]) -> list[Any]:
    objects = _heap.unusual_objects()
    words = _compiled_words(objects, members)
    integers = _integers(objects) if any(map(_births.is_numbered, arrays)) else words[:0]
    # Compiled code that has the array itself does not ask for its type again.
    views = _those(objects, _is_array) + arrays
    places = np.array([*map(id, views)], np.uint64)
    held = map(_outermost, itertools.compress(views, _any_in(words, places, places + 1)))
    bounds = np.array([*map(_bounds, arrays)], np.uint64).T
    owns_memory = np.array([native.array_base(each) is None for each in arrays])
    is_reached = _any_in(words, *bounds) | _any_in(np.sort(integers), *bounds)
    is_reached |= owns_memory & _any_in(np.sort(_borrowed(views)), *bounds)
    return [*held, *itertools.compress(arrays, is_reached)]


def _compiled_words(objects: list[Any], members: list[object]) -> Words:
    hidden = set(map(id, surveys.reachable(list(itertools.filterfalse(is_array, members)))))
    holders = [each for each in _those(objects, _may_hide_words) if id(each) not in hidden]
    data = [each for each in _those(holders, _is_c_data) if each._b_needsfree_]
    buffers = [(ctypes.addressof(each), ctypes.sizeof(each) // 8) for each in data]
    fields = {
        (id(each) + _HEADER, _field_words[type(each)]) for each in _those(holders, _field_words)
    }
    words = np.frombuffer(
        surveys.all_memory(holders, [*buffers, *fields], _ACCOUNTED_FOR), np.uint64
    )
    return np.sort(words[words != 0])


def _borrowed(arrays: list[Any]) -> Words:
    """Return the addresses of the arrays that may lie in another, though no base says so."""
    bases = zip(arrays, map(native.array_base, arrays), strict=True)
    outermost = (each for each, base in bases if base is not None and not is_array(base))
    loose = (
        each
        for each in outermost
        if not (is_array(owner := owner_of(each)) or _is_own[type(owner)])
    )
    return np.array([layout_of(each).address for each in loose], np.uint64)


def _integers(objects: list[Any]) -> Words:
    """Return those that anything but Tessel holds."""
    modules = [module for name, module in [*sys.modules.items()] if name.partition(".")[0] != _OWN]
    roots = [_heap.running(), *map(packages.names_of, modules)]
    held = gc.get_referents(*surveys.reachable(roots, [objects, *_those(objects, _is_own)]))
    numbers = np.array([n for n in _those(held, _is_integer) if 0 < n < 2**64], np.uint64)
    tables = [
        a
        for a in _those(held, _is_array)
        if type(a) is np.ndarray and a.dtype.char in "lLqQ" and a.flags.owndata
    ]
    return np.concatenate([each[each > _LOWEST].view(np.uint64) for each in (numbers, *tables)])


def _any_in(words: Words, lows: Words, highs: Words) -> Any:
    return words.searchsorted(lows) < words.searchsorted(highs)


def _those(objects: list[Any], is_wanted: ByClass[Any]) -> list[Any]:
    return list(itertools.compress(objects, map(is_wanted.__getitem__, map(type, objects))))


_is_own = ByClass(lambda cls: module_of(cls).partition(".")[0] == _OWN)
_is_array = ByClass(lambda cls: issubclass(native.real_types.get(cls, cls), np.ndarray))
_is_c_data = ByClass(lambda cls: issubclass(cls, _C_DATA))
_is_integer = ByClass(lambda cls: cls is int)


@ByClass
def _may_hide_words(cls: type) -> bool:
    return not (module_of(cls).partition(".")[0] in _ACCOUNTED_FOR or _is_array[cls])


@ByClass
def _field_words(cls: type) -> int:
    """A survey takes a library's class for Python's own if it has no destructor."""
    base = next(filter(is_compiled_class, type.__getattribute__(cls, "__mro__")), object)
    is_pythons = module_of(base).partition(".")[0] in sys.stdlib_module_names
    return (
        0
        if is_pythons or callable(vars(base).get("__get__"))
        else (base.__basicsize__ - _HEADER) // 8
    )


def _bounds(array: Any) -> tuple[int, int]:
    layout = layout_of(array)
    return layout.bounds() if all(layout.shape) else (0, 0)


def _outermost(array: Any) -> Any:
    while is_array(base := native.array_base(array)):
        array = base
    return array
