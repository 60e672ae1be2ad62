"""Ways into a written object that a trap cannot guard. A call that has one waits for its task.

An iterator, a dict view, a bound method or a memory view points straight into its container. Only a
search of the heap finds them, so each site searches once, and again whenever it is given an object
with more references than it has seen before.
"""

import gc
import sys
import types

import numpy as np

from tessel.script import native
from tessel.script.objects import is_array
from tessel.script.sites import Site

_POINTER_NAMES = ("iterator", "_keys", "_values", "_items", "mappingproxy", "managedbuffer")
_COMPILED_MODULES = ("builtins", "collections", "_collections", "array", "itertools")


def has_escapes(site: Site, members: list[object]) -> bool:
    if any(map(_is_backed_by_file, members)):
        return True
    references = max(map(sys.getrefcount, members), default=0)
    # Doubling bounds the searches when one shared object gains a reference at each call.
    if references > site.most_references + site.most_references // 32 * 16:
        site.most_references = references
        site.has_escapes = site.has_escapes or any(map(_is_pointer, gc.get_referrers(*members)))
    return site.has_escapes


def _is_pointer(holder: object) -> bool:
    cls = type(holder)
    if cls is types.BuiltinMethodType:
        return True
    name = cls.__name__
    return (
        cls.__module__ in _COMPILED_MODULES and name.endswith(_POINTER_NAMES) and name != "iterator"
    )


def _is_backed_by_file(member: object) -> bool:
    """Say whether this is an `np.memmap` or a view of one: its file would be out of date."""
    while is_array(member):
        if issubclass(native.real_type(member), np.memmap):
            return True
        member = native.array_base(member)
    return False
