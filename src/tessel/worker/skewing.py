"""Making a trial's outputs show what in them comes from a clock, chance or unset memory.

A rounded duration is often the same in two clean runs, and less in a warm one. So here each reading
of a clock is over a day later than the last. The worker runs nothing afterwards.
"""

import ctypes
import datetime
import gc
import itertools
import os
import sys
import time
from collections.abc import Callable
from ctypes import POINTER, PYFUNCTYPE, c_void_p, py_object, pythonapi
from typing import Any

import numpy as np

from tessel.ambient.installed import packages

_CLOCKS = "time", "monotonic", "perf_counter", "process_time", "thread_time"
_STEP_SECONDS = 90_061.777  # It changes the days, hours, minutes, seconds and their fractions.
_TRUE_FOR = {*sys.stdlib_module_names, __name__.partition(".")[0]} - {"timeit"}  # For timeouts.
_SET_HANDLER = 304  # Of `PyDataMem_SetHandler`, in NumPy's table of C functions.
_SOIL = 0xA5
_handlers: list[object] = []  # NumPy only points to them.
_readings = itertools.count()
has_drawn = False  #: Whether anything has asked the system for random bytes.


def begin() -> None:
    stand_ins = {id(os.urandom): _noting(os.urandom)}
    for name in _CLOCKS:
        seconds, nanoseconds = getattr(time, name), getattr(time, f"{name}_ns")
        stand_ins[id(seconds)] = _skewed(seconds, float)
        stand_ins[id(nanoseconds)] = _skewed(nanoseconds, lambda skew: int(skew * 1e9))
    for names in map(packages.names_of, [*sys.modules.values()]):
        found = [key for key, each in names.items() if id(each) in stand_ins]
        # Like a built-in function, it must not become a method of a class that holds it.
        names |= {key: staticmethod(stand_ins[id(names[key])]) for key in found}
    (methods,) = gc.get_referents(vars(datetime.datetime))
    methods["now"] = classmethod(_skewed(methods["now"], lambda skew: datetime.timedelta(0, skew)))
    pythonapi.PyType_Modified(py_object(datetime.datetime))


class _Allocator(ctypes.Structure):
    """Python's `PyMemAllocatorEx`, which NumPy's allocators are laid out like."""

    Malloc = ctypes.CFUNCTYPE(c_void_p, c_void_p, ctypes.c_size_t)
    _fields_ = ("context", c_void_p), ("malloc", Malloc), ("others", c_void_p * 3)


class _Handler(ctypes.Structure):
    _fields_ = ("name", ctypes.c_char * 127), ("version", ctypes.c_uint8), ("allocator", _Allocator)


def soil_new_arrays() -> None:
    """Otherwise `np.empty` gives the same bytes in each new process, and others in a used one."""

    def allocate(_: int, size: int) -> int | None:
        address = raw_malloc(size)
        return address and ctypes.memset(address, _SOIL, size)

    raw_malloc = PYFUNCTYPE(c_void_p, ctypes.c_size_t)(("PyMem_RawMalloc", pythonapi))
    wrap = PYFUNCTYPE(py_object, c_void_p, c_void_p, c_void_p)(("PyCapsule_New", pythonapi))
    unwrap = PYFUNCTYPE(POINTER(c_void_p), py_object, c_void_p)(("PyCapsule_GetPointer", pythonapi))
    _handlers.append(handler := _Handler(b"mem_handler", 1))  # Its capsule needs that name too.
    pythonapi.PyMem_GetAllocator(0, ctypes.byref(handler.allocator))
    handler.allocator.malloc, address = _Allocator.Malloc(allocate), ctypes.addressof(handler)
    table = unwrap(np._core.multiarray._ARRAY_API, None)  # type: ignore[attr-defined]
    PYFUNCTYPE(py_object, py_object)(table[_SET_HANDLER])(wrap(address, address, None))


def _skewed(clock: Callable[..., Any], convert: Callable[[float], Any]) -> Any:
    def read(*args: Any, **kwargs: Any) -> Any:
        package = str(sys._getframe(1).f_globals.get("__name__")).partition(".")[0]
        skew = 0 if package in _TRUE_FOR else next(_readings) * _STEP_SECONDS
        return clock(*args, **kwargs) + convert(skew)

    return read


def _noting(draw: Callable[[int], bytes]) -> Any:
    def note(size: int) -> bytes:
        global has_drawn
        has_drawn = True
        return draw(size)

    return note
