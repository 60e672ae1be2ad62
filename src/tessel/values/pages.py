"""Knowing that an array has not been written, without reading it.

Where `tracker` is not to be had, no array gets a guard, and each look at one hashes it.

A *guard* covers an array and its views, once hashing them has cost enough. That of a large array
leaves out the first and last page, which it may share with busy neighbours. Smaller arrays can come
by the thousand, so theirs are pooled by address, and one scan answers for a *pool*.
"""

import contextlib
import ctypes
import mmap
import os
import resource
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from tessel.values import arrays, tracker
from tessel.values.tracker import Bounds

_MIN_BYTES, _LARGE_BYTES, _POOL_BYTES = 2**14, 2**20, 2**24
_MAX_GUARDS = 8192  # Each may split a mapping in three, and a process can have about 65,000.
_MAX_HASHES, _MAX_DEBTS, _RANGES_AT_ONCE = 1024, 65536, 64


class Guard:
    """Some whole pages. `holds` says that they are unwritten, as of the last call of `refresh`."""

    __slots__ = ("hashes", "high", "holds", "low", "refresh")

    def __init__(self, low: int, high: int, pool: "_Pool | None") -> None:
        self.low, self.high, self.holds = low, high, True
        self.refresh: Callable[[], object] = self.check if pool is None else pool.refresh
        self.hashes: dict[Any, tuple[int, int]] = {}  #: Of edges and of contents, by layout.

    def check(self) -> bool:
        """Unlike a pool's scan, this also notices that the memory was freed."""
        try:
            if self.holds and tracker.written(self.low, self.high, 1, must_be_tracked=True):
                self.holds = False
        except OSError:
            self.holds = False
        return self.holds


class _Pool:
    def __init__(self) -> None:
        self.guards: list[Guard] = []
        self.low, self.high = 2**64, 0
        self.refresh, self._faults = self._refresh, -1  # One object, so that it is called once.

    def _refresh(self) -> None:
        usage = resource.getrusage(resource.RUSAGE_SELF)
        if self._faults != (faults := usage.ru_minflt + usage.ru_majflt):  # Each write is one.
            self._faults = faults
            try:
                bounds = self.low, self.high
                while self.guards and (found := tracker.written(*bounds, _RANGES_AT_ONCE)):
                    for low, high in found:
                        tracker.release(low, high)
            except OSError:
                _end_guards(self.low, self.high)


_guards: dict[Bounds, Guard] = {}  # By the bounds of the array. Some no longer hold.
_large: list[Guard] = []
_pools: dict[int, _Pool] = {}
#: How many more bytes must be hashed before an array gets a guard, and how many that was at first.
_debts: dict[Bounds, tuple[int, int]] = {}


def content_hash(array: np.ndarray) -> int:
    """Do as `arrays.content_hash`, from memory if the array's pages have not been written."""
    if (guard := _find(array, array.nbytes)) is None:
        return arrays.content_hash(array)
    low, high = byte_bounds(array)
    parts = (low, min(high, guard.low)), (max(low, guard.high), high)
    outside = b"".join(ctypes.string_at(start, end - start) for start, end in parts if start < end)
    edges = xxhash.xxh3_64_intdigest(outside)
    layout = low, array.shape, array.strides, array.dtype
    if (known := guard.hashes.get(layout)) is None or known[0] != edges:
        if len(guard.hashes) >= _MAX_HASHES:
            guard.hashes.clear()
        known = guard.hashes[layout] = edges, arrays.content_hash(array)
    return known[1]


def guard_of(array: np.ndarray) -> Guard | None:
    """Return a guard that holds for all of an array's memory, if there is one."""
    if not _guards or (guard := _find(array, 0)) is None:
        return None
    low, high = byte_bounds(array)
    return guard if guard.low <= low and high <= guard.high else None


def is_private_map(owner: object) -> bool:
    return type(owner) is mmap.mmap and "ACCESS_COPY" in repr(owner)


def _find(array: np.ndarray, to_hash: int) -> Guard | None:
    owner: Any = array.base
    while type(owner) is np.ndarray:
        array, owner = owner, owner.base
    if array.nbytes < _MIN_BYTES:
        return None
    owner = owner.obj if type(owner) is memoryview else owner
    if not (owner is None or type(owner) in (bytes, bytearray) or is_private_map(owner)):
        return None  # It could change by way of a file.
    if (guard := _guards.get(bounds := byte_bounds(array))) is not None and guard.check():
        return guard
    left, whole = _debts.get(bounds) or (2 * array.nbytes,) * 2
    if len(_debts) >= _MAX_DEBTS:
        _debts.clear()
    if left >= to_hash:
        _debts[bounds] = left - to_hash, whole
        return None
    # Writing guarded pages is slow, so an array that keeps changing is soon left alone.
    _debts[bounds] = (8 * whole,) * 2
    with contextlib.suppress(OSError), tracker.lock:
        return _protect(bounds)
    return None


def _protect(bounds: Bounds) -> Guard:
    (low, high), page = bounds, mmap.PAGESIZE
    if len(_guards) >= _MAX_GUARDS:  # The arrays that still matter soon earn new ones.
        for old in _guards.values():
            with contextlib.suppress(OSError):
                tracker.release(old.low, old.high)
        _forget()
    is_large = high - low >= _LARGE_BYTES
    low, high = (low + page - 1, high) if is_large else (low, high + page - 1)
    low, high = low - low % page, high - high % page
    tracker.protect(low, high)
    pool = None if is_large else _pools.setdefault(low // _POOL_BYTES, _Pool())
    guard = _guards[bounds] = Guard(low, high, pool)
    peers = _large if pool is None else pool.guards
    peers[:] = [*(other for other in peers if other.holds), guard]
    if pool is not None:
        pool.low, pool.high = min(pool.low, low), max(pool.high, high)
    return guard


def _overlapping(low: int, high: int) -> Iterator[Guard]:
    pools = map(_pools.get, range((low - 2 * _LARGE_BYTES) // _POOL_BYTES, high // _POOL_BYTES + 1))
    for guards in _large, *(pool.guards for pool in pools if pool is not None):
        yield from [guard for guard in guards if guard.low < high and low < guard.high]


def _end_guards(low: int, high: int) -> None:
    for guard in _overlapping(low, high):
        guard.holds = False


def _before_request(low: int, high: int, is_released: bool) -> None:
    for guard in _overlapping(low, high):
        guard.holds = not is_released and guard.check()


def _forget() -> None:
    for guard in *_large, *(guard for pool in _pools.values() for guard in pool.guards):
        guard.holds = False
    for table in _guards, _large, _pools:
        table.clear()


os.register_at_fork(after_in_child=_forget)
tracker.listeners.append(_before_request)
