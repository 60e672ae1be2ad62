"""Leaving libraries' containers to the kernel, so that a call need not read them.

With the usual imports of an analysis there are 17,000, and a look compares 50,000 words. Nearly all
lie on pages that a loop never writes, not even to count a reference. So once looks have cost
enough, those pages are protected, and their containers *frozen*; see `_inventory.c`. Each that is
on a written page is compared as before. This only chooses when to do so: the answers are the same
either way.

`journal/looking-at-libraries.md` has the figures, and the designs that lost.
"""

import bisect
import contextlib
import mmap
from collections.abc import Iterator

from tessel.ambient.installed._inventory import Marks
from tessel.cpython._chunks import fill_arenas
from tessel.values import tracker
from tessel.values.tracker import Bounds

_FEW_PROBES = 6000  # A look at so many takes no longer than to ask the kernel now and then.
_FIRST_DEBT, _MOST_DEBT = 2**24, 2**28  # Comparisons. The first take as long as freezing does.
_LARGEST_GAP = 2**20  # Of one range. Python keeps small objects in arenas of this size.


class Freezer:
    def __init__(self, marks: Marks) -> None:
        self._marks, self._debt = marks, _FIRST_DEBT
        tracker.listeners.append(self._thaw)

    def freeze_if_due(self) -> None:
        """A full collection writes to every container, so it is due again after each."""
        marks = self._marks
        if marks.tested > self._debt and marks.probes > _FEW_PROBES:
            self._debt = min(_MOST_DEBT, self._debt + self._debt // 2)
            self.freeze()

    def freeze(self) -> None:
        ranges, page_map = [], -1
        with tracker.lock:
            with contextlib.suppress(OSError):
                page_map = tracker.page_map()
                self._marks.fill_gaps()
                # All are listed first, since to make and free objects writes to such pages.
                for low, high in [*_ranges(sorted(self._marks.pages()))]:
                    tracker.protect(low, high)
                    ranges.append((low, high))
                fill_arenas()  # Each look after a page fault has to ask the kernel.
            self._marks.freeze(ranges, page_map)

    def _thaw(self, low: int, high: int, is_released: bool) -> None:
        self._marks.thaw(low, high)


def _ranges(pages: list[int]) -> Iterator[Bounds]:
    """Cover those of these pages that lie in private memory of no file, with few ranges."""
    for start, end in _private_memory():
        inside = pages[bisect.bisect_left(pages, start) : bisect.bisect_left(pages, end)]
        first = 0
        for at, page in enumerate(inside):
            if at + 1 == len(inside) or inside[at + 1] - page > _LARGEST_GAP:
                yield inside[first], page + mmap.PAGESIZE
                first = at + 1


def _private_memory() -> list[Bounds]:
    with open("/proc/self/maps", "rb") as file:
        rows = [line.split() for line in file]
    found: list[Bounds] = []
    for bounds, rights, _, _, _, *name in rows:
        if rights == b"rw-p" and name in ([], [b"[heap]"]):
            low, high = (int(each, 16) for each in bounds.split(b"-"))
            found.append((found.pop()[0] if found and found[-1][1] == low else low, high))
    return found
