"""Memory in which synced views of one array meet, while the script does not have that array."""

import mmap
import weakref
from collections.abc import Callable

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.lib.stride_tricks import as_strided

from tessel.values.windows import Extent, phantom

OBJECTS = "|O"
_MAPPED_BYTES, _MOST_WASTE = 2**14, 2**29
_waste = 0  # Bytes of living arenas that take room, though their first view does not lie in them.


def _add_waste(count: int) -> None:
    global _waste
    _waste += count


class Arena:
    """Only the pages that views lie in take room, and only for as long as one of those lives."""

    def __init__(self, extents: list[Extent]) -> None:
        self._memory: Callable[[], np.ndarray | None] = lambda: None
        self._has_declined = False
        self._start, self._end = _bounds(extents[0])
        self.is_wider = len(extents) > 1  #: Than any one array that a version has.
        for extent in extents:
            self.include(extent)

    def include(self, extent: Extent) -> bool:
        """Make room for a view. Return False if it is too late."""
        start, end = _bounds(extent)
        if start < self._start or end > self._end:
            if self.is_in_use:
                return False
            self._start, self._end = min(start, self._start), max(end, self._end)
            self.is_wider = True
        return True

    @property
    def is_in_use(self) -> bool:
        return self._memory() is not None

    def array_at(self, view: Extent) -> np.ndarray | None:
        """Return None if it is the first, and its gaps would take too much room."""
        if not self.include(view):
            return None
        memory, has_objects = self._memory(), view[3] == OBJECTS
        if memory is not None and memory.dtype.hasobject != has_objects:
            return None
        if has_objects:
            return self._objects_at(view, memory)
        if memory is None:
            is_mapped = (size := self._end - self._start) >= _MAPPED_BYTES
            waste = (_room_for(view) if is_mapped else size) - phantom(view).nbytes
            self._has_declined |= waste > 0 and _waste + waste > _MOST_WASTE
            if self._has_declined:
                return None
            block = mmap.mmap(-1, size, mmap.MAP_PRIVATE) if is_mapped else None
            memory = np.empty(size, np.uint8) if block is None else np.frombuffer(block, np.uint8)
            self._memory = weakref.ref(memory)
            if waste > 0:
                _add_waste(waste)
                weakref.finalize(memory, _add_waste, -waste)
        start, shape, strides, dtype = view
        return np.ndarray(shape, dtype, memory, start - self._start, strides)

    def _objects_at(self, view: Extent, memory: np.ndarray | None) -> np.ndarray:
        size = np.dtype(OBJECTS).itemsize
        if memory is None:
            self._memory = weakref.ref(
                memory := np.empty((self._end - self._start) // size, object)
            )
        return as_strided(memory[(view[0] - self._start) // size :], *view[1:3])


def _bounds(extent: Extent) -> tuple[int, int]:
    low, high = byte_bounds(array := phantom(extent))
    shift = array.ctypes.data - extent[0]
    return low - shift, high - shift


def _room_for(view: Extent) -> int:
    """Return about how many bytes the pages have that a view lies in."""
    room = phantom(view).itemsize
    for stride, length in sorted(zip(map(abs, view[2]), view[1], strict=True)):
        room += (length - 1) * min(stride, max(room, mmap.PAGESIZE))
    return room
