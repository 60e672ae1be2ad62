"""Which parts of an array's memory are out of date.

A *block* is the memory of one owning array, shared by all its views. Each written array is a
*region* of its block. Regions that do not overlap are independent, which is what lets
`update(grid[i])` run in parallel. Where they do overlap, the later one lies on top.
"""

import bisect
import itertools
import math
import operator
from typing import Any

import numpy as np

from tessel.cpython import native
from tessel.cpython._calling import address
from tessel.objects.layout import Layout, assemble
from tessel.objects.renaming.cell import Cell, Held
from tessel.objects.renaming.census import owner_of
from tessel.values.by_class import ByClass
from tessel.values.marks import Apply, Blank, Ref, can_blank

Array = np.ndarray[Any, Any]
_OVERLAP_EFFORT: Any = 100_000
_THIN = 8
_start, _stamp = operator.attrgetter("start"), operator.attrgetter("stamp")
_stamps = itertools.count()


def is_array(instance: object) -> bool:
    return _is_array_class[type(instance)]


@ByClass
def _is_array_class(cls: type) -> bool:
    return issubclass(native.real_types.get(cls, cls), np.ndarray)


def layout_of(array: Any) -> Layout:
    """Describe an array, even a trapped one."""
    return tuple.__new__(Layout, native.array_layout(array))


def _has_holes(dtype: np.dtype[Any]) -> bool:
    """A view of some of a record's fields spans the others, and does not hold them."""
    fields = [dtype[name] for name in dtype.names or ()]
    is_short = sum(field.itemsize for field in fields) != dtype.itemsize
    return bool(fields) and (is_short or any(_has_holes(field.base) for field in fields))


class _Pointer:
    def __init__(self, interface: dict[str, object], base: object) -> None:
        self.__array_interface__, self.base = interface, base


class Region:
    """The memory of one array. It does not keep the array alive.

    Most are found by their addresses. Those of a column span nearly the whole block, so it is found
    by its place in a row: by addresses modulo its `period`.
    """

    __slots__ = (
        "_blank",
        "_window",
        "anchor",
        "block",
        "cell",
        "high",
        "index",
        "is_plain",
        "layout",
        "low",
        "owner",
        "period",
        "stamp",
        "start",
        "width",
        "writeable",
    )
    block: "Block"
    cell: Cell
    index: int  #: The array's place in the cell.
    stamp: int

    def __init__(self, array: Any) -> None:
        self.layout = layout = layout_of(array)
        self.is_plain = native.real_type(array) is np.ndarray and not layout.dtype.hasobject
        self.writeable = native.is_writeable(array)
        while is_array(base := native.array_base(array)):
            array = base
        self.anchor = self.owner = address(array)  #: The outermost array, and what is beyond it.
        if base is not None:
            self.owner = address(owner_of(array))
        self.low, self.high = layout.bounds() if all(layout.shape) else (0, 0)
        self.period, self.start, self.width = 0, self.low, self.high - self.low
        self._window: Array | None = None
        self._blank: Blank | None = None
        if self.width > _THIN * self.nbytes:
            axes = zip(map(abs, layout.strides), layout.shape, strict=True)
            period, length = max(axis for axis in axes if axis[1] > 1)
            if _THIN * (width := self.width - period * (length - 1)) <= period:
                self.period, self.start, self.width = period, self.low % period, width

    @property
    def window(self) -> Array:
        """Return an array over the same memory that is never trapped."""
        if self._window is None:
            self._window = self.view_of(None)
        return self._window

    def view_of(self, owner: object, *, is_unlocked: bool = False) -> Array:
        """Return a new array over the same memory, which keeps the owner of that alive."""
        start, shape, strides, dtype = self.layout
        is_locked = not (self.writeable or is_unlocked)
        interface = {"version": 3, "data": (start, is_locked), "shape": shape}
        interface.update(
            strides=strides, typestr="|O" if dtype.kind == "O" else f"|V{dtype.itemsize}"
        )
        window = np.asarray(_Pointer(interface, owner))
        return window if dtype.hasobject else window.view(dtype)

    @property
    def blank(self) -> Blank | None:
        if self._blank is None and self.writeable and can_blank(self.window):
            self._blank = Blank(self.window)
        return self._blank

    @property
    def nbytes(self) -> int:
        return self.layout.dtype.itemsize * math.prod(self.layout.shape)

    @property
    def is_packed(self) -> bool:
        return self.window.flags.forc and not _has_holes(self.layout.dtype)

    def overlaps(self, other: "Region") -> bool:
        if self.owner != other.owner or self.low >= other.high or other.low >= self.high:
            return False
        if self.layout == other.layout:
            return True
        try:
            return np.shares_memory(self.window, other.window, _OVERLAP_EFFORT)
        except np.exceptions.TooHardError:
            return True

    def contains(self, other: "Region") -> bool:
        inside = self.low <= other.low and other.high <= self.high
        return inside and (self.layout == other.layout or self.is_packed)


class _Intervals:
    """Regions, sorted by `start`."""

    __slots__ = ("_widths", "regions")

    def __init__(self) -> None:
        self.regions: list[Region] = []
        self._widths: dict[int, int] = {}  # How many regions have each width.

    def add(self, region: Region) -> None:
        bisect.insort(self.regions, region, key=_start)
        self._widths[region.width] = self._widths.get(region.width, 0) + 1

    def remove(self, region: Region) -> None:
        first = bisect.bisect_left(self.regions, region.start, key=_start)
        del self.regions[self.regions.index(region, first)]
        self._widths[region.width] -= 1
        if not self._widths[region.width]:
            del self._widths[region.width]

    def near(self, start: int, end: int) -> list[Region]:
        first = bisect.bisect_right(self.regions, start - max(self._widths), key=_start)
        return self.regions[first : bisect.bisect_left(self.regions, end, key=_start)]


class Block:
    __slots__ = ("_by_layout", "_by_period", "owner", "trapped")

    def __init__(self, owner: object) -> None:
        self.owner = owner
        self.trapped: dict[int, Held] = {}
        self._by_layout: dict[Layout, Region] = {}
        self._by_period: dict[int, _Intervals] = {}

    @property
    def is_written(self) -> bool:
        return bool(self._by_period)

    def regions(self) -> list[Region]:
        return [region for index in self._by_period.values() for region in index.regions]

    def add(self, region: Region) -> None:
        region.block, region.stamp = self, next(_stamps)
        if region.period not in self._by_period:
            self._by_period[region.period] = _Intervals()
        self._by_period[region.period].add(region)
        self._by_layout[region.layout] = region

    def remove(self, region: Region) -> None:
        self._by_period[region.period].remove(region)
        if not self._by_period[region.period].regions:
            del self._by_period[region.period]
        if self._by_layout.get(region.layout) is region:
            del self._by_layout[region.layout]

    def view(self, region: Region) -> Array | None:
        """Return a new array for a region, unless the script has no array around it."""
        held = self.trapped.get(region.anchor)
        return None if held is None else region.view_of(held.instance)

    def exactly(self, layout: Layout) -> Cell | None:
        """Return the cell whose version is, as it stands, the ordinary array with this layout."""
        region = self._by_layout.get(layout)
        return region.cell if region and region.cell.is_plain and not region.cell.covered else None

    def overlapping(self, wanted: Region) -> list[Region]:
        """Return the regions that share memory with `wanted`, oldest first."""
        near: list[Region] = []
        for period, index in self._by_period.items():
            if not period:
                near += index.near(wanted.low, wanted.high)
            elif period == wanted.period:
                for start in wanted.start - period, wanted.start, wanted.start + period:
                    near += index.near(start, start + wanted.width)
            else:
                near += index.regions
        return sorted(filter(wanted.overlaps, near), key=_stamp)


def assembled(wanted: Region, regions: list[Region]) -> Apply:
    """Return the mark with which a worker builds `wanted` from the regions that overlap it."""
    origin = wanted.layout.address - wanted.layout.address % wanted.layout.dtype.alignment
    pieces: list[object] = []
    if not is_covered(wanted, regions):
        for region in regions:
            if region.writeable:  # What is out of date may be rubbish that differs on each run.
                region.window[...] = np.zeros((), region.layout.dtype)
        pieces += [wanted.layout.relative_to(origin), wanted.view_of(regions[0].block.owner)]
    for region in regions:
        pieces += [region.layout.relative_to(origin), Ref(region.cell.version, region.index)]
    return Apply(assemble, wanted.layout.relative_to(origin), *pieces)


def is_covered(wanted: Region, regions: list[Region]) -> bool:
    if any(region.contains(wanted) for region in regions):
        return True
    tiles = [region for region in regions if region.cell.is_plain and not region.cell.covered]
    tiles = [tile for tile in tiles if not _has_holes(tile.layout.dtype)]
    return sum(tile.nbytes for tile in tiles if wanted.contains(tile)) == wanted.nbytes
