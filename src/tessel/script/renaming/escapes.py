"""Ways into a written object that a trap cannot guard. A call that has one waits for its task.

An iterator, a dict view, a bound method, a record or a memory view points straight into its
container, and an object into its `__dict__`. Most can be looked for at each call; see
`script.renaming.pointers`. The rest take a search of the heap, so each site searches once, and
again whenever it is given an object with more references than it has seen before.
"""

import collections
import contextlib
import functools
import gc
import operator
import sys
from collections.abc import Container
from typing import Any

import numpy as np

from tessel.ambient.compiled import LIBRARIES
from tessel.ambient.installed.wholeness import is_opaque
from tessel.script import _births, native
from tessel.script.gating import addresses, sources
from tessel.script.renaming import flats, pointers
from tessel.script.renaming.census import owner_of, search_heap
from tessel.script.renaming.memory import is_array, layout_of
from tessel.script.sites import Site
from tessel.values import hooks
from tessel.values.garbage import TRIALS, confirmed
from tessel.values.members import has_lent_its_dict
from tessel.values.reducers import own_dict

_BUFFER_REFERENCES = 3  # The array's, and two while they are being counted.
_FREE_LOOKS = 512
_looks: collections.Counter[int] = collections.Counter()  # By site.
_RECORDS_AND_ITERATORS = np.void, np.record, np.nditer


def has_escapes(site: Site, members: list[object], blocks: Container[int]) -> bool:
    """`blocks` has the ids of the owners of memory that is being written already."""
    pointers.thaw()
    if site.has_escapes or any(map(_is_over_a_file, members)):
        return True
    if any(map(addresses.is_taken, members)):
        site.has_escapes = True
        return True
    if confirmed(lambda: any(_is_lent(item, blocks) for item in members)):
        site.times_lent += 1
        site.has_escapes = site.times_lent >= TRIALS
        return True
    arrays = list(filter(is_array, members))
    if LIBRARIES and any(hooks.is_within_reach(_plain(array)) for array in arrays):
        return True
    if dict in map(type, members):
        in_full = _gained_references(site, members)
    else:
        in_full = bool(arrays) and (_is_early(site) or _gained_references(site, members))
    may_point = in_full or len(arrays) < len(members) or _mentions("memoryview")
    site.has_escapes = confirmed(
        lambda: (
            (may_point and pointers.point_into(members))
            or (bool(arrays) and _has_array_pointers(arrays))
            or has_attributes(members, in_full=in_full)
        )
    )
    return site.has_escapes


def _plain(array: Any) -> np.ndarray:
    """Return a view that no trap guards."""
    return np.ndarray.view(array, np.ndarray)


def _is_early(site: Site) -> bool:
    """Counting references for sure takes two full collections, which cost more than many looks."""
    _looks[site.number] += 1
    return _looks[site.number] <= _FREE_LOOKS


def _gained_references(site: Site, members: list[object]) -> bool:
    """Say whether one of these has more references than the site has seen, and note that."""
    # Doubling bounds the searches when one shared object gains a reference at each call.
    known = site.most_references + site.most_references // 32 * 16

    def count_if_more() -> int:
        ours = map(hooks.kept_references, map(id, members))
        most = max(map(operator.sub, map(sys.getrefcount, members), ours))
        return most if most > known else 0

    more = confirmed(count_if_more)
    site.most_references = more or site.most_references
    return bool(more)


def _has_array_pointers(arrays: list[Any]) -> bool:
    """Look for NumPy's own iterators and records, which the collector does not know."""
    owners = {id(owner): owner for owner in map(owner_of, arrays)}
    found = flats.into({*owners}) if _mentions(".flat", "ndenumerate") else []
    whole = filter(is_array, [*arrays, *owners.values()])
    if _mentions("nditer") or any(layout_of(array).dtype.names for array in whole):
        _watch_records_and_iterators()
        found += _births.living_apart()
    for pointer in found:
        with contextlib.suppress(ValueError):  # It is closed.
            bases = pointer.operands if type(pointer) is np.nditer else [pointer.base]
            if any(id(owner_of(base)) in owners for base in bases):
                return True
    return False


@functools.cache
def _watch_records_and_iterators() -> None:
    present = search_heap({*_RECORDS_AND_ITERATORS})
    for cls in _RECORDS_AND_ITERATORS:
        _births.watch_apart(cls, present)


def has_attributes(members: list[object], *, in_full: bool) -> bool:
    """Say whether one of these is an object's `__dict__`."""
    tables = [m for m in members if type(m) is dict and (in_full or _births.shares_its_keys(m))]
    if any(map(_births.lies_in_an_object, tables)):
        return True
    if not (tables and _mentions("vars(", "__dict__")):
        return False
    holders = [h for h in gc.get_referrers(*tables) if not issubclass(type(h), type)]
    return not {*map(id, tables)}.isdisjoint(map(id, map(own_dict, holders)))


def _mentions(*words: str) -> bool:
    return _is_in_texts(words, *sources.texts.values())


@functools.lru_cache(maxsize=8)
def _is_in_texts(words: tuple[str, ...], *texts: str) -> bool:
    return any(word in text for text in texts for word in words)


def _is_lent(member: object, blocks: Container[int]) -> bool:
    """Say whether the script also has an object's `__dict__`, or an array's buffer, by itself."""
    if type(member) not in native.real_types and has_lent_its_dict(member):
        return True
    if not is_array(member):
        return False
    owner = [owner_of(member)]
    if is_array(owner[0]) or id(owner[0]) in blocks:
        return False
    # A library's object may share its memory with others, as a tensor does.
    return sys.getrefcount(owner[0]) > _BUFFER_REFERENCES or is_opaque(type(owner[0]))


def _is_over_a_file(member: object) -> bool:
    while is_array(member):
        if issubclass(native.real_type(member), np.memmap):
            return True
        member = native.array_base(member)
    return False
