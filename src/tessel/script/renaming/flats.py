"""Which arrays have had their `.flat` taken.

Neither the collector nor an allocator sees those iterators, and a search of the heap for each
written array would be slow. So in a script that may use one, the attribute itself takes note.
"""

import functools
from typing import Any

import numpy as np

from tessel.script.renaming.census import owner_of, search_heap, set_on_arrays

_MAX_NOTED = 100_000
_owners: set[int] = set()  # By id. Some have died, or their iterators have.


def into(owners: set[int]) -> list[Any]:
    """Return some living iterators, among them all into the memory of these owners."""
    _watch()
    return [] if _owners.isdisjoint(owners) else _search()


def _search() -> list[Any]:
    _owners.clear()
    found = search_heap({np.flatiter})
    _owners.update(id(owner_of(iterator.base)) for iterator in found)
    return found


@functools.cache
def _watch() -> None:
    attribute = vars(np.ndarray)["flat"]

    def take(array: Any) -> Any:
        if len(_owners) > _MAX_NOTED + 2 * living[0]:
            living[0] = len(_search())
        _owners.add(id(owner_of(array)))
        return attribute.__get__(array)

    living = [len(_search())]
    set_on_arrays("flat", property(take, attribute.__set__, doc=attribute.__doc__))
