"""Knowing that an array has not been written, without reading it.

Linux 6.7 and later can note the first write to each page of a range, by the process or by the
kernel for it, and the writer notices nothing (`userfaultfd`'s asynchronous write protection). Where
that is not to be had, no array gets a guard, and each look at one hashes it.

A *guard* covers an array and its views, once hashing them has cost enough. That of a large array
leaves out the first and last page, which it may share with busy neighbours. Smaller arrays can come
by the thousand, so theirs are pooled by address, and one scan answers for a *pool*.
"""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import resource
import struct
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from tessel.values import arrays

_MIN_BYTES, _LARGE_BYTES, _POOL_BYTES = 2**14, 2**20, 2**24
_MAX_GUARDS = 8192  # Each may split a mapping in three, and a process can have about 65,000.
_MAX_HASHES, _MAX_DEBTS, _RANGES_AT_ONCE = 1024, 65536, 64
# From linux/userfaultfd.h and linux/fs.h.
_SYSTEM_CALLS = {"x86_64": 323, "aarch64": 282}
_USER_MODE_ONLY, _API_VERSION, _FEATURES, _TRACK_WRITES, _PROTECTED = 1, 0xAA, 5 << 13, 2, 1
_API, _REGISTER, _UNREGISTER, _PROTECT = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC018AA06
_SCAN, _FAIL_IF_UNTRACKED, _TRACKED_AND_WRITTEN = 0xC0606610, 2, 3
Bounds = tuple[int, int]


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
            self.holds = self.holds and not _written(self.low, self.high, 1, _FAIL_IF_UNTRACKED)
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
                while self.guards and (found := _written(self.low, self.high, _RANGES_AT_ONCE)):
                    for low, high in found:
                        _release(low, high)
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
    with contextlib.suppress(OSError):
        return _protect(bounds)
    return None


def _protect(bounds: Bounds) -> Guard:
    (low, high), page = bounds, mmap.PAGESIZE
    if len(_guards) >= _MAX_GUARDS:  # The arrays that still matter soon earn new ones.
        for old in _guards.values():
            with contextlib.suppress(OSError):
                _release(old.low, old.high)
        _forget()
    is_large = high - low >= _LARGE_BYTES
    low, high = (low + page - 1, high) if is_large else (low, high + page - 1)
    low, high = low - low % page, high - high % page
    # Protecting a page again would hide a write from another guard that has it.
    for other in _overlapping(low, high):
        other.check()
    _request(_REGISTER, low, high - low, _TRACK_WRITES, 0)
    _request(_PROTECT, low, high - low, _PROTECTED)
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


def _release(low: int, high: int) -> None:
    """Stop tracking these pages, and so reporting them."""
    _end_guards(low, high)
    _request(_UNREGISTER, low, high - low)


def _written(low: int, high: int, limit: int, flags: int = 0) -> list[Bounds]:
    """Return up to `limit` ranges of tracked pages that have been written."""
    found = (ctypes.c_uint64 * (3 * limit))()
    wanted = 0, _TRACKED_AND_WRITTEN, 0, _TRACKED_AND_WRITTEN
    into = ctypes.addressof(found), limit, 0
    request = struct.pack("12Q", 96, flags, low, high, 0, *into, *wanted)
    count = fcntl.ioctl(_files()[1], _SCAN, bytearray(request))
    return [(found[3 * at], found[3 * at + 1]) for at in range(count)]


def _request(number: int, *words: int) -> None:
    fcntl.ioctl(_files()[0], number, bytearray(struct.pack(f"{len(words)}Q", *words)))


@functools.cache
def _files() -> tuple[int, int]:
    """Return this process's tracker and page map. Raise OSError if it cannot have them."""
    call = _SYSTEM_CALLS.get(os.uname().machine, -1)
    tracker = ctypes.CDLL(None).syscall(call, os.O_CLOEXEC | _USER_MODE_ONLY)
    if tracker < 0:
        raise OSError("userfaultfd is not available")
    try:
        fcntl.ioctl(tracker, _API, struct.pack("3Q", _API_VERSION, _FEATURES, 0))
        return tracker, os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        os.close(tracker)
        raise


def _forget() -> None:
    for guard in *_large, *(guard for pool in _pools.values() for guard in pool.guards):
        guard.holds = False
    for table in _guards, _large, _pools:
        table.clear()


os.register_at_fork(after_in_child=_forget)
os.register_at_fork(after_in_child=_files.cache_clear)
