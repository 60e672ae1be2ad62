"""Ways into a written object that a trap cannot guard. A call that has one waits for its task.

An iterator, a dict view, a bound method or a memory view points straight into its container. Only a
search of the heap finds them, so each site searches once, and again whenever it is given an object
with more references than it has seen before.
"""

import contextlib
import gc
import re
import sys
import types
from collections.abc import Container
from typing import Any

import numpy as np

from tessel.script import native, sources
from tessel.script.census import owner_of, search_heap
from tessel.script.containers import is_users_class
from tessel.script.memory import is_array, layout_of
from tessel.script.sites import Site
from tessel.values.pages import is_private_map

_POINTER_NAMES = ("iterator", "_keys", "_values", "_items", "mappingproxy", "managedbuffer")
_BUFFER_REFERENCES = 3  # The array's, and two while they are being counted.
_ITERATOR_WORDS = re.compile(r"\.flat\b|nditer|ndenumerate")
_COMPILED_MODULES = ("builtins", "collections", "_collections", "array", "itertools")


def has_escapes(site: Site, members: list[object], blocks: Container[int]) -> bool:
    """`blocks` has the ids of the owners of memory that is being written already."""
    if any(_has_lent_its_dict(item) or _has_foreign_memory(item, blocks) for item in members):
        return True
    references = max(map(sys.getrefcount, members), default=0)
    # Doubling bounds the searches when one shared object gains a reference at each call.
    if references > site.most_references + site.most_references // 32 * 16:
        site.most_references = references
        site.has_escapes = (
            site.has_escapes
            or any(map(_is_pointer, gc.get_referrers(*members)))
            or _has_array_pointers(list(filter(is_array, members)))
        )
    return site.has_escapes


def can_guard(arrays: list[object], owner: object) -> bool:
    """Say whether traps on these arrays would see every write, and upset no library.

    Compiled code may check the type of an array that it finds inside one of its own objects.
    """
    if not is_array(owner) and type(owner) is not bytes and not is_private_map(owner):
        return False
    holders = gc.get_referrers(*arrays)
    plain = [
        h for h in holders if type(h) in (dict, list, tuple) and "__builtins__" not in _keys(h)
    ]
    outer = gc.get_referrers(*plain)
    return not any(map(_is_pointer, holders)) and not any(
        _is_librarys(type(h)) for h in holders + outer
    )


def _keys(holder: object) -> Any:
    return holder if type(holder) is dict else ()


def _is_librarys(cls: type) -> bool:
    package = cls.__module__.partition(".")[0]
    return not (package == "tessel" or package in sys.stdlib_module_names or is_users_class(cls))


def _is_pointer(holder: object) -> bool:
    cls = type(holder)
    if cls is types.BuiltinMethodType:
        return True
    name = cls.__name__
    return (
        cls.__module__ in _COMPILED_MODULES and name.endswith(_POINTER_NAMES) and name != "iterator"
    )


def _has_array_pointers(arrays: list[Any]) -> bool:
    """Look for NumPy's own iterators and records, which the collector does not know.

    That takes a slower search, so it is made only if there could be any.
    """
    has_records = any(layout_of(array).dtype.names for array in arrays)
    if not (has_records or (arrays and any(map(_ITERATOR_WORDS.search, sources.texts.values())))):
        return False
    owners = {id(owner_of(array)) for array in arrays}
    for pointer in search_heap({np.void, np.record, np.flatiter, np.nditer}):
        with contextlib.suppress(ValueError):  # It is closed.
            bases = pointer.operands if type(pointer) is np.nditer else [pointer.base]
            if any(id(owner_of(base)) in owners for base in bases):
                return True
    return False


def _has_lent_its_dict(member: object) -> bool:
    if type(member) in native.real_types or not type(member).__dictoffset__:
        return False
    return sys.getrefcount(object.__getattribute__(member, "__dict__")) > 2


def _has_foreign_memory(member: object, blocks: Container[int]) -> bool:
    """Say whether an array's memory is a file, or a buffer that the script also has by itself."""
    if not is_array(member):
        return False
    owner = [owner_of(member)]
    if (
        not (is_array(owner[0]) or id(owner[0]) in blocks)
        and sys.getrefcount(owner[0]) > _BUFFER_REFERENCES
    ):
        return True
    while is_array(member):
        if issubclass(native.real_type(member), np.memmap):
            return True
        member = native.array_base(member)
    return False
