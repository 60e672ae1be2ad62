"""Whether anything has kept an array's address. No trap sees a read through that.

Only an *exposed* array is asked about: its address or buffer has been taken, or an installed
library has been given it, or has made it and held on to it. `_births` and the gate see to that.

Code that keeps an address safely also keeps the array alive. So each reference to the array must be
accounted for, as a variable's or an ordinary object's. That is exact, wherever the address is.

Code that counts on the script to keep the array alive is looked for in memory: in the libraries'
variables, compiled objects, the blocks that those lead to, and the script's integers. An old word
that only looks like an address costs a wait. An address in disguise is left to `numbers`.
"""

import ctypes
import functools
import gc
import itertools
import sys
from collections.abc import Mapping
from types import CellType, FunctionType, GetSetDescriptorType
from typing import Any

import numpy as np

from tessel.ambient.installed import packages, surveys
from tessel.cpython import _births, native
from tessel.objects.renaming import _heap, _holders, numbers
from tessel.objects.renaming.census import census, owner_of
from tessel.objects.renaming.memory import Block, is_array, layout_of
from tessel.usercode.classes import module_of
from tessel.usercode.gating.syntax import NAME
from tessel.usercode.gating.used import libraries_used
from tessel.values.by_class import ByClass
from tessel.values.reducers import is_compiled_class

Words = np.ndarray[Any, np.dtype[np.uint64]]
_C_DATA: Any = ctypes.Array.__base__
_USUAL = {*map(id, (dict, list, tuple, type, CellType, FunctionType, GetSetDescriptorType))}
_HEADER = object.__basicsize__
_LOWEST = 2**22  # No array lies below this.
_OWN = __name__.partition(".")[0]
_ACCOUNTED_FOR = _OWN, np.__name__  #: Their pointers are harmless, or are found in other ways.
_closed_classes: set[type] = set()
_searched_for: set[int] = set()  # The numbers of library functions in use at whole searches.


def are_kept(arrays: list[Any], members: list[object], blocks: Mapping[int, Block]) -> bool:
    """What lies inside the written `members` does not count, since it is behind their traps."""
    arrays = list(map(_outermost, arrays))
    list(map(numbers.watch, arrays))  # A loop's variable would be one more reference.
    uncounted = list(filter(_births.take_uncounted, arrays))
    try:
        if uncounted and _are_held_by_compiled_code(uncounted, members, blocks):
            return True
        uncounted.clear()
    finally:
        for array in uncounted:
            _births.expose_again(array)
    return _are_in_memory(arrays, members)


def _are_held_by_compiled_code(
    arrays: list[Any], members: list[object], blocks: Mapping[int, Block]
) -> bool:
    family = arrays[:]
    for key, owner in {id(owner): owner for owner in map(owner_of, arrays)}.items():
        family += filter(is_array, (owner, *census().peek_views(owner)))
        family += [held.instance for held in blocks[key].trapped.values()] if key in blocks else []
    by_id = {id(each): each for each in family}
    family = sorted(by_id.values(), key=id)
    holders = _holders.of(family, sum(id(native.array_base(each)) in by_id for each in family))
    if holders is None:
        return True
    compiled = _those(_those(holders, _may_hide_words), _field_words)
    return bool(compiled) and not _inside(members).issuperset(map(id, compiled))


def _inside(members: list[object]) -> set[int]:
    return set(map(id, surveys.reachable(list(itertools.filterfalse(is_array, members)))))


def _are_in_memory(arrays: list[Any], members: list[object]) -> bool:
    wanted = {id(each): each for each in arrays if _births.is_exposed(each)}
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
    """A whole search takes a tenth of a second, so it is made once for each library function."""
    is_whole = (uses := len(libraries_used)) not in _searched_for
    namespaces, passed_over = _scope(is_whole, uses, len(sys.modules))
    roots = [_heap.running(), *namespaces]
    objects = (
        _heap.unusual_objects() if is_whole else surveys.reachable(roots, closed=_closed_classes)
    )
    objects = _those(objects, _is_unusual)
    _closed_classes.update(filter(_is_closed.__getitem__, set(map(type, objects))))
    is_numbered = any(map(_births.is_numbered, arrays))  # `ctypes` may take it to any library.
    words = _compiled_words(objects, members, {*_ACCOUNTED_FOR} if is_numbered else passed_over)
    integers = _integers(roots) if is_numbered else words[:0]
    _searched_for.add(uses)
    # Compiled code that has the array itself does not ask for its type again.
    keys, everyones = set(map(id, arrays)), _those(objects, _is_array) + arrays
    views = [each for each in everyones if id(_outermost(each)) in keys]
    places = np.array([*map(id, views)], np.uint64)
    held = map(_outermost, itertools.compress(views, _any_in(words, places, places + 1)))
    bounds = np.array([*map(_bounds, arrays)], np.uint64).T
    owns_memory = np.array([native.array_base(each) is None for each in arrays])
    is_reached = _any_in(words, *bounds) | _any_in(integers, *bounds)
    is_reached |= owns_memory & _any_in(_borrowed(everyones), *bounds)
    return [*held, *itertools.compress(arrays, is_reached)]


@functools.lru_cache(maxsize=1)
def _scope(is_whole: bool, uses: int, module_count: int) -> tuple[list[Any], set[str]]:
    """Return the namespaces to start from, and the packages whose variables to leave out."""
    modules = {name: parts for name, parts in packages.modules().items() if name != _OWN}
    used = packages.used_by({package for package, _ in [*libraries_used]})
    namespaces = [
        names
        for package, parts in modules.items()
        for names in map(packages.names_of, parts)
        if is_whole or NAME in names or package in used
    ]
    return namespaces, {*_ACCOUNTED_FOR, *(() if is_whole else modules.keys() - used)}


def _compiled_words(objects: list[Any], members: list[object], passed_over: set[str]) -> Words:
    hidden = _inside(members)
    holders = [each for each in _those(objects, _may_hide_words) if id(each) not in hidden]
    data = [each for each in _those(holders, _is_c_data) if each._b_needsfree_]
    buffers = [(ctypes.addressof(each), ctypes.sizeof(each) // 8) for each in data]
    fields = {
        (id(each) + _HEADER, _field_words[type(each)]) for each in _those(holders, _field_words)
    }
    return np.frombuffer(surveys.all_memory(holders, [*buffers, *fields], passed_over), np.uint64)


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


def _integers(roots: list[Any]) -> Words:
    """Return those that anything but Tessel holds."""
    held = gc.get_referents(*surveys.reachable(roots, closed=_closed_classes))
    plain = np.array([n for n in _those(held, _is_integer) if 0 < n < 2**64], np.uint64)
    tables = [
        a
        for a in _those(held, _is_array)
        if type(a) is np.ndarray and a.dtype.char in "lLqQ" and a.flags.owndata
    ]
    return np.concatenate([each[each > _LOWEST].view(np.uint64) for each in (plain, *tables)])


def _any_in(words: Words, lows: Words, highs: Words) -> Any:
    near = np.sort(words[(words >= lows.min()) & (words < highs.max())])
    return near.searchsorted(lows) < near.searchsorted(highs)


def _those(objects: list[Any], is_wanted: ByClass[Any]) -> list[Any]:
    return list(itertools.compress(objects, map(is_wanted.__getitem__, map(type, objects))))


_is_unusual = ByClass(lambda cls: id(cls) not in _USUAL)
_is_own = ByClass(lambda cls: module_of(cls).partition(".")[0] == _OWN)
#: An annotation leads to the classes of every library.
_is_closed = ByClass(lambda cls: _is_own[cls] or module_of(cls) == "typing")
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
