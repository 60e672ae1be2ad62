"""Which parts of an array's memory are out of date.

A *block* is the memory of one owning array, shared by all its views. Each written array is a
*region* of its block. Regions that do not overlap are independent, which is what lets
`update(grid[i])` run in parallel. Where they do overlap, the later one lies on top.
"""

import bisect
import itertools
import operator
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.by_class import ByClass
from tessel.script.cell import Cell, Held
from tessel.script.census import owner_of
from tessel.script.layout import Layout, assemble
from tessel.values.marks import Apply, Ref

Array = np.ndarray[Any, Any]
_OVERLAP_EFFORT: Any = 100_000
_low = operator.attrgetter("low")
_stamps = itertools.count()
# These look past a subclass's properties.
_shape, _strides, _dtype = (
    vars(np.ndarray)[name].__get__ for name in ("shape", "strides", "dtype")
)


def is_array(instance: object) -> bool:
    return _is_array_class[type(instance)]


@ByClass
def _is_array_class(cls: type) -> bool:
    return issubclass(native.real_types.get(cls, cls), np.ndarray)


def layout_of(array: Any) -> Layout:
    """Describe an array, even a trapped one."""
    cls = type(array)
    native.set_type(array, native.real_types.get(cls, cls))
    layout = Layout(native.array_address(array), _shape(array), _strides(array), _dtype(array))
    native.set_type(array, cls)
    return layout


class _Pointer:
    def __init__(self, interface: dict[str, object]) -> None:
        self.__array_interface__ = interface


class Region:
    """The memory of one array. It does not keep the array alive."""

    block: "Block"
    cell: Cell
    index: int  #: The array's place in the cell.
    stamp: int

    def __init__(self, array: Any) -> None:
        self.layout = layout_of(array)
        self.is_plain = native.real_type(array) is np.ndarray and not self.layout.dtype.hasobject
        self.writeable = native.is_writeable(array)
        self.owner = id(owner_of(array))
        self.low, self.high = self.layout.bounds() if all(self.layout.shape) else (0, 0)
        self._window: Array | None = None

    @property
    def window(self) -> Array:
        """Return an array over the same memory that is never trapped."""
        if self._window is None:
            address, shape, strides, dtype = self.layout
            interface = {"version": 3, "data": (address, not self.writeable), "shape": shape}
            interface.update(
                strides=strides, typestr="|O" if dtype.kind == "O" else f"|V{dtype.itemsize}"
            )
            window = np.asarray(_Pointer(interface))
            self._window = window if dtype.hasobject else window.view(dtype)
        return self._window

    @property
    def is_packed(self) -> bool:
        return self.window.flags.forc

    def overlaps(self, other: "Region") -> bool:
        if self.owner != other.owner or self.low >= other.high or other.low >= self.high:
            return False
        try:
            return np.shares_memory(self.window, other.window, _OVERLAP_EFFORT)
        except np.exceptions.TooHardError:
            return True

    def contains(self, other: "Region") -> bool:
        inside = self.low <= other.low and other.high <= self.high
        return inside and (self.layout == other.layout or self.is_packed)


class Block:
    def __init__(self, owner: object) -> None:
        self.owner = owner
        self.trapped: dict[int, Held] = {}
        self.regions: list[Region] = []  # By their lowest address.
        #: Arrays that were snapshotted and not touched since: what stands for each in a call.
        self.unchanged: dict[Layout, Any] = {}
        self._by_layout: dict[Layout, Region] = {}
        self._longest = 0

    def add(self, region: Region) -> None:
        region.block, region.stamp = self, next(_stamps)
        bisect.insort(self.regions, region, key=_low)
        self._by_layout[region.layout] = region
        self._longest = max(self._longest, region.high - region.low)

    def remove(self, region: Region) -> None:
        start = bisect.bisect_left(self.regions, region.low, key=_low)
        del self.regions[self.regions.index(region, start)]
        if self._by_layout.get(region.layout) is region:
            del self._by_layout[region.layout]
        if region.high - region.low == self._longest > self._span_of_first():
            self._longest = max((other.high - other.low for other in self.regions), default=0)

    def _span_of_first(self) -> int:
        return self.regions[0].high - self.regions[0].low if self.regions else 0

    def exactly(self, layout: Layout) -> Cell | None:
        """Return the cell whose version is, as it stands, the ordinary array with this layout."""
        region = self._by_layout.get(layout)
        return region.cell if region and region.cell.is_plain and not region.cell.covered else None

    def overlapping(self, wanted: Region) -> list[Region]:
        """Return the regions that share memory with `wanted`, oldest first."""
        first = bisect.bisect_right(self.regions, wanted.low - self._longest, key=_low)
        last = bisect.bisect_left(self.regions, wanted.high, key=_low)
        found = [region for region in self.regions[first:last] if region.overlaps(wanted)]
        return sorted(found, key=operator.attrgetter("stamp"))


def assembled(wanted: Region, regions: list[Region]) -> Apply:
    """Return the mark with which a worker builds `wanted` from the regions that overlap it."""
    origin = wanted.layout.address - wanted.layout.address % wanted.layout.dtype.alignment
    pieces: list[object] = []
    if not _is_covered(wanted, regions):
        for region in regions:
            if region.writeable:  # What is out of date may be rubbish that differs on each run.
                region.window[...] = np.zeros((), region.layout.dtype)
        pieces += [wanted.layout.relative_to(origin), wanted.window]
    for region in regions:
        pieces += [region.layout.relative_to(origin), Ref(region.cell.version, region.index)]
    return Apply(assemble, wanted.layout.relative_to(origin), *pieces)


def _is_covered(wanted: Region, regions: list[Region]) -> bool:
    if any(region.contains(wanted) for region in regions):
        return True
    tiles = [region for region in regions if region.cell.is_plain and not region.cell.covered]
    return (
        sum(tile.window.nbytes for tile in tiles if wanted.contains(tile)) == wanted.window.nbytes
    )
