"""Ways into a written object that a trap cannot guard. A call that has one waits for its task.

An iterator, a dict view, a bound method or a memory view points straight into its container. Only a
search of the heap finds them, so each site searches once, and again whenever it is given an object
with more references than it has seen before.
"""

import gc
import mmap
import sys
import types
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.containers import is_users_class
from tessel.script.memory import is_array
from tessel.script.sites import Site

_POINTER_NAMES = ("iterator", "_keys", "_values", "_items", "mappingproxy", "managedbuffer")
_COMPILED_MODULES = ("builtins", "collections", "_collections", "array", "itertools")


def has_escapes(site: Site, members: list[object]) -> bool:
    if any(map(_is_backed_by_file, members)) or any(map(_has_lent_its_dict, members)):
        return True
    references = max(map(sys.getrefcount, members), default=0)
    # Doubling bounds the searches when one shared object gains a reference at each call.
    if references > site.most_references + site.most_references // 32 * 16:
        site.most_references = references
        site.has_escapes = site.has_escapes or any(map(_is_pointer, gc.get_referrers(*members)))
    return site.has_escapes


def can_guard(arrays: list[object], owner: object) -> bool:
    """Say whether traps on these arrays would see every write, and upset no library.

    Compiled code may check the type of an array that it finds inside one of its own objects.
    """
    if not is_array(owner) and type(owner) is not bytes and not _is_private_map(owner):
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


def _is_private_map(owner: object) -> bool:
    return type(owner) is mmap.mmap and "ACCESS_COPY" in repr(owner)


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


def _has_lent_its_dict(member: object) -> bool:
    if type(member) in native.real_types or not type(member).__dictoffset__:
        return False
    return sys.getrefcount(object.__getattribute__(member, "__dict__")) > 2


def _is_backed_by_file(member: object) -> bool:
    """Say whether this is an `np.memmap` or a view of one: its file would be out of date."""
    while is_array(member):
        if issubclass(native.real_type(member), np.memmap):
            return True
        member = native.array_base(member)
    return False
