"""Knowing that a large array has not been written, without reading it.

Linux 6.7 and later can note the first write to each page of a range, by the process or by the
kernel for it, and the writer notices nothing (`userfaultfd`'s asynchronous write protection). Where
that is not to be had, no array gets a guard, and each look at one hashes it.
"""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import struct
from typing import Any

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from tessel.values import arrays

_MIN_BYTES, _MAX_SPANS, _MAX_HASHES = 256 * 1024, 4096, 1024
# From linux/userfaultfd.h and linux/fs.h.
_SYSTEM_CALLS = {"x86_64": 323, "aarch64": 282}
_USER_MODE_ONLY, _API_VERSION, _FEATURES, _TRACK_WRITES, _PROTECTED = 1, 0xAA, 5 << 13, 2, 1
_API, _REGISTER, _UNREGISTER, _PROTECT = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC018AA06
_SCAN, _FAIL_IF_UNTRACKED, _WRITTEN = 0xC0606610, 2, 2
_found = ctypes.create_string_buffer(24)  # For one range of pages.


class Guard:
    """Call it to learn whether some whole pages have stayed unwritten since it was made."""

    def __init__(self, low: int, high: int) -> None:
        self.low, self.high, self.holds = low, high, True
        self.hashes: dict[Any, tuple[int, int]] = {}  #: Of edges and of contents, by layout.
        where = low, high, 0, ctypes.addressof(_found), 1, 1
        self._scan = struct.pack("12Q", 96, _FAIL_IF_UNTRACKED, *where, 0, _WRITTEN, 0, _WRITTEN)

    def __call__(self) -> bool:
        try:
            self.holds = self.holds and not fcntl.ioctl(_files()[1], _SCAN, bytearray(self._scan))
        except OSError:  # The memory has been freed.
            self.holds = False
        return self.holds


class _Span:
    """The memory of an array and its views. It is guarded once hashing it has cost enough."""

    def __init__(self, low: int, high: int) -> None:
        self.low, self.high = low + -low % mmap.PAGESIZE, high - high % mmap.PAGESIZE
        self.guard: Guard | None = None
        self._patience = self._left = 2 * (high - low)

    def note_read(self, size: int) -> None:
        self._left -= size
        if self._left < 0:
            # Writing guarded pages is slow, so an array that keeps changing is soon left alone.
            self._patience = self._left = 4 * self._patience
            for other in _spans.values():
                if other.low < self.high and self.low < other.high:
                    other.end_guard()
            with contextlib.suppress(OSError):
                _request(_REGISTER, self.low, self.high - self.low, _TRACK_WRITES, 0)
                _request(_PROTECT, self.low, self.high - self.low, _PROTECTED)
                self.guard = Guard(self.low, self.high)

    def end_guard(self) -> None:
        if self.guard is not None:
            self.guard.holds, self.guard = False, None
            with contextlib.suppress(OSError):
                _request(_UNREGISTER, self.low, self.high - self.low)


_spans: dict[tuple[int, int], _Span] = {}


def content_hash(array: np.ndarray) -> int:
    """Do as `arrays.content_hash`, from memory if the array's pages have not been written."""
    if (span := _span_of(array)) is None:
        return arrays.content_hash(array)
    if span.guard is not None and not span.guard():
        span.end_guard()
    if span.guard is None:
        span.note_read(array.nbytes)
    if (guard := span.guard) is None:
        return arrays.content_hash(array)
    low, high = byte_bounds(array)
    parts = (low, min(high, guard.low)), (max(low, guard.high), high)
    edges = xxhash.xxh3_64_intdigest(
        b"".join(ctypes.string_at(a, b - a) for a, b in parts if a < b)
    )
    layout = low, array.shape, array.strides, array.dtype
    if (known := guard.hashes.get(layout)) is None or known[0] != edges:
        if len(guard.hashes) >= _MAX_HASHES:
            guard.hashes.clear()
        known = guard.hashes[layout] = edges, arrays.content_hash(array)
    return known[1]


def guard_of(array: np.ndarray) -> Guard | None:
    """Return a guard for all of an array's memory, if there is one."""
    if (span := _span_of(array)) is None or (guard := span.guard) is None:
        return None
    low, high = byte_bounds(array)
    return guard if guard.low <= low and high <= guard.high else None


def is_private_map(owner: object) -> bool:
    return type(owner) is mmap.mmap and "ACCESS_COPY" in repr(owner)


def _span_of(array: np.ndarray) -> _Span | None:
    """Return None for a small array, and for memory that could change by way of a file."""
    owner: Any = array.base
    while type(owner) is np.ndarray:
        array, owner = owner, owner.base
    if array.nbytes < _MIN_BYTES:
        return None
    owner = owner.obj if type(owner) is memoryview else owner
    if not (owner is None or type(owner) in (bytes, bytearray) or is_private_map(owner)):
        return None
    if (span := _spans.get(bounds := byte_bounds(array))) is None:
        if len(_spans) >= _MAX_SPANS:
            _spans.pop(next(iter(_spans))).end_guard()
        span = _spans[bounds] = _Span(*bounds)
    return span if span.low < span.high else None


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


def _forget_parent() -> None:
    for span in _spans.values():
        if span.guard is not None:
            span.guard.holds = False
    _spans.clear()
    _files.cache_clear()


os.register_at_fork(after_in_child=_forget_parent)
