"""A library's memory: what `_tripwire.c` can hide, and whether the script can get at the rest."""

import ctypes
import functools
import gc
import sys
from array import array
from bisect import bisect_right
from collections.abc import Iterable

import numpy as np

from tessel.ambient import compiled, threads
from tessel.ambient.heap import PAGE
from tessel.intercept.preload import loaded
from tessel.objects.renaming import _heap, pointers
from tessel.script.residue import _tripwire

#: It has the hooks of `read`, `write` and their like touch their buffers first.
is_in_use = ctypes.c_int.in_dll(loaded(), "tessel_hides_memory")
_VIEWS = np.ndarray, memoryview, ctypes.Array.__mro__[1]


class Layout:
    def __init__(self, library: compiled.Loaded) -> None:
        memory = library.memory
        self.may_fault = not (library.has_threads and threads.any_blocks_faults())
        # Unlike `ctypes`, cffi tells nobody that it looks a variable up.
        can_hide = self.may_fault and (not library.runs_unasked or compiled.is_cffi_used)
        self.hidden = memory.viewable(has_tables=not library.is_inert) if can_hide else []
        owned = set(memory.owned())
        self._all, self._rest = edges_of(owned), edges_of(owned.difference(self.hidden))

    def is_unguarded(self, address: int) -> bool:
        return bisect_right(memoryview(self._rest).cast("Q"), address) % 2 == 1

    def search(self, records: Iterable[object]) -> tuple[bool, bool]:
        """Say whether the script could use the library unheard, and whether it may have any view.

        `records` are Tessel's own objects, whose addresses do not count.
        """
        if not (self.may_fault and self._rest):
            return not self.may_fault, True
        cffi = sys.modules.get("_cffi_backend")
        kinds = (*_VIEWS, cffi._CDataBase) if cffi else _VIEWS
        pointers.thaw()
        found = _tripwire.pointing_within(_heap.referents(), kinds, self._all)
        others, own = set(map(id, found)), [*map(vars, records)]
        while others and own:
            own = gc.get_referents(*(each for each in own if isinstance(each, dict | list | tuple)))
            others.difference_update(map(id, own))
        views = [each for each in found if id(each) in others]
        return bool(_tripwire.pointing_within(views, kinds, self._rest)), bool(views)


def edges_of(spans: Iterable[tuple[int, int]], step: int = 1) -> bytes:
    """Sort and join spans, each widened to multiples of `step`."""
    edges: list[int] = []
    for start, end in sorted(spans):
        if edges and start & -step <= edges[-1]:
            edges[-1] = max(edges[-1], end + -end % step)
        else:
            edges += start & -step, end + -end % step
    return array("Q", edges).tobytes()


@functools.lru_cache(maxsize=1)
def pages_and_variables(*layouts: Layout) -> tuple[bytes, bytes]:
    spans = [span for layout in layouts for span in layout.hidden]
    return edges_of(spans, PAGE), edges_of(spans)
