"""Asking the kernel which pages of this process have been written.

Linux 6.7 and later can note the first write to each page of a range, by the process or by the
kernel for it, and the writer notices nothing (`userfaultfd`'s asynchronous write protection). Each
such write counts as a page fault. Where that is not to be had, these functions raise OSError.

A page has only one such note, so to protect or release it may hide a write from another user. Each
user therefore has a *listener*, which hears of the range first.
"""

import ctypes
import fcntl
import functools
import os
import struct
import threading
from collections.abc import Callable

# From linux/userfaultfd.h and linux/fs.h.
_SYSTEM_CALLS = {"x86_64": 323, "aarch64": 282}
_USER_MODE_ONLY, _API_VERSION, _FEATURES, _TRACK_WRITES, _PROTECTED = 1, 0xAA, 5 << 13, 2, 1
_API, _REGISTER, _UNREGISTER, _PROTECT = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC018AA06
_SCAN, _FAIL_IF_UNTRACKED, _TRACKED_AND_WRITTEN = 0xC0606610, 2, 3
Bounds = tuple[int, int]

#: Each is called with the bounds of some pages, and whether those are about to be released.
listeners: list[Callable[[int, int, bool], None]] = []
#: Hold it from a `protect` until the listener knows of that range.
lock = threading.RLock()


def protect(low: int, high: int) -> None:
    """Have these pages count as unwritten."""
    with lock:
        for listener in listeners:
            listener(low, high, False)
        _request(_REGISTER, low, high - low, _TRACK_WRITES, 0)
        _request(_PROTECT, low, high - low, _PROTECTED)


def release(low: int, high: int) -> None:
    """Stop tracking these pages, and so reporting them."""
    with lock:
        for listener in listeners:
            listener(low, high, True)
        _request(_UNREGISTER, low, high - low)


def written(low: int, high: int, limit: int, *, must_be_tracked: bool = False) -> list[Bounds]:
    """Return up to `limit` ranges of tracked pages that have been written."""
    found = (ctypes.c_uint64 * (3 * limit))()
    wanted = 0, _TRACKED_AND_WRITTEN, 0, _TRACKED_AND_WRITTEN
    into, flags = (ctypes.addressof(found), limit, 0), _FAIL_IF_UNTRACKED * must_be_tracked
    request = struct.pack("12Q", 96, flags, low, high, 0, *into, *wanted)
    count = fcntl.ioctl(page_map(), _SCAN, bytearray(request))
    return [(found[3 * at], found[3 * at + 1]) for at in range(count)]


def page_map() -> int:
    """Return the descriptor that answers for this process's pages."""
    return _files()[1]


def _request(number: int, *words: int) -> None:
    fcntl.ioctl(_files()[0], number, bytearray(struct.pack(f"{len(words)}Q", *words)))


@functools.cache
def _files() -> tuple[int, int]:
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


os.register_at_fork(after_in_child=_files.cache_clear)
os.register_at_fork(after_in_child=lock._at_fork_reinit)  # type: ignore[attr-defined]
