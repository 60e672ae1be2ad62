"""Showing the script those times of its files that the disk cannot hold.

Nothing can set a change time, and a disk may keep only whole seconds. `intercept/true_times.c`
remembers what they should be, and tells the script's programs. Tessel's own code sees the disk's.
"""

import ctypes
import os
import sys
from functools import cache
from stat import ST_CTIME, ST_MTIME
from typing import Any

from tessel.intercept.preload import loaded

_FILE = ctypes.c_uint64, ctypes.c_uint64, ctypes.c_bool, ctypes.c_long
_put, _get = loaded().tessel_log_date, loaded().tessel_log_true_time
_put.argtypes, _get.argtypes, _get.restype = (*_FILE, ctypes.c_long), _FILE, ctypes.c_long


def give(status: os.stat_result, when: int, *, is_change: bool) -> None:
    """Have a file show one of its times as `when`, until the disk has another."""
    if when != of(status, is_change=is_change):
        watch_fields()
        _put(status.st_dev, status.st_ino, is_change, _found(status, is_change), when)


def of(status: os.stat_result, *, is_change: bool) -> int:
    return int(_get(status.st_dev, status.st_ino, is_change, _found(status, is_change)))


def modified(device: int, inode: int, found: int) -> int:
    return int(_get(device, inode, False, found))


def changed(device: int, inode: int, found: int) -> int:
    return int(_get(device, inode, True, found))


def _found(status: os.stat_result, is_change: bool) -> int:
    return (status.st_ctime_ns if is_change else status.st_mtime_ns) or 0  # None if made by hand.


@cache
def watch_fields() -> None:
    """From now on, the script's code is shown the true times."""
    cls: Any = os.stat_result
    for name in "st_mtime", "st_mtime_ns", "st_ctime", "st_ctime_ns":
        setattr(cls, name, _field(name))
    cls.__getitem__ = _item


def _field(name: str) -> property:
    real, is_change, frame = getattr(os.stat_result, name).__get__, "ctime" in name, sys._getframe

    def get(status: os.stat_result) -> Any:
        caller = frame().f_back
        if caller and str(caller.f_globals.get("__name__")).startswith("tessel."):
            return real(status)
        if (when := of(status, is_change=is_change)) == _found(status, is_change):
            return real(status)
        return when if name.endswith("_ns") else when // 10**9 + when % 10**9 * 1e-9

    return property(get)


def _item(status: os.stat_result, key: Any) -> Any:
    if key in (ST_MTIME, ST_CTIME) and (when := of(status, is_change=key == ST_CTIME)):
        return when // 10**9
    return tuple.__getitem__(status, key)
