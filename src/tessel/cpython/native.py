"""Everything that touches the interpreter's internals, through `ctypes`.

Traps need what Python does not offer: giving a live object another type. Types are built and read
through CPython's public C API. Only a few words of memory are read or written directly, and
`self_test` checks each of them before the first use.
"""

import _thread
import ctypes
import gc
import sys
import sysconfig
from collections.abc import Callable
from typing import Any

from tessel.cpython._calling import set_type as set_type
from tessel.cpython._fields import array_base as array_base
from tessel.cpython._fields import array_layout as array_layout
from tessel.cpython._fields import as_real as as_real
from tessel.cpython._fields import is_writeable as is_writeable
from tessel.cpython._fields import real_type as real_type
from tessel.cpython._fields import real_types as real_types

_WORD = 8
#: All of memory, as words: index it with `address >> 3`.
_words = memoryview((ctypes.c_char * (1 << 57)).from_address(0)).cast("B").cast("Q")

# Numbers from typeslots.h, and flags from object.h.
_SLOT_GETBUFFER, _SLOT_TRAVERSE = 1, 71
_FLAG_GC = 1 << 14
_FLAGS_SEQUENCE_MAPPING = (1 << 5) | (1 << 6)
_WEAK_LIST_OFFSET = 26  # Which word of a type that is.
#: No live object has this many references.
_MANY = 1 << 29

_ADDRESS = ctypes.c_void_p
_GETBUFFER = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, _ADDRESS, ctypes.c_int)


class _Slot(ctypes.Structure):
    _fields_ = (("number", ctypes.c_int), ("function", _ADDRESS))


class _Spec(ctypes.Structure):
    _fields_ = (
        ("name", ctypes.c_char_p),
        ("basic_size", ctypes.c_int),
        ("item_size", ctypes.c_int),
        ("flags", ctypes.c_uint),
        ("slots", ctypes.POINTER(_Slot)),
    )


def _api(name: str, result: Any, *parameters: Any) -> Any:
    return ctypes.PYFUNCTYPE(result, *parameters)((name, ctypes.pythonapi))


def _address(function: Any) -> int:
    return ctypes.cast(function, _ADDRESS).value or 0


_get_slot = _api("PyType_GetSlot", _ADDRESS, ctypes.py_object, ctypes.c_int)
_from_spec = _api("PyType_FromSpec", ctypes.py_object, ctypes.POINTER(_Spec))
_get_buffer = _GETBUFFER(("PyObject_GetBuffer", ctypes.pythonapi))
_forever: list[object] = []  # What C code points to.


class _Slotless:
    """Lends its `tp_traverse`, which looks at nothing but the object's type."""

    __slots__ = ()


def make_stand_in(real: type, name: str, before_buffer: Callable[[object], None]) -> type:
    """Make a class, unrelated to `real`, that `set_type` can safely give to instances of `real`.

    The collector sees no references out of such an object, so it keeps what they point to.
    `before_buffer` must put the real type back.
    """

    def get_buffer(instance: object, view: int, flags: int) -> int:
        # An exception cannot leave a callback. The caller makes a SystemError of the -1.
        try:
            before_buffer(instance)
            return int(_get_buffer(instance, view, flags))
        except KeyboardInterrupt:
            _thread.interrupt_main()
        except BaseException:
            pass
        return -1

    callback = _GETBUFFER(get_buffer)
    slots = [_Slot(_SLOT_TRAVERSE, _get_slot(_Slotless, _SLOT_TRAVERSE))]
    if _get_slot(real, _SLOT_GETBUFFER):
        slots.append(_Slot(_SLOT_GETBUFFER, _address(callback)))
    flags = real.__flags__ & (_FLAG_GC | _FLAGS_SEQUENCE_MAPPING)
    spec = _Spec(f"tessel.{name}".encode(), 0, 0, flags, (_Slot * (len(slots) + 1))(*slots))
    stand_in: type = _from_spec(spec)
    # A weak reference that goes must find its object's list, to take itself out.
    _words[(id(stand_in) >> 3) + _WEAK_LIST_OFFSET] = _words[(id(real) >> 3) + _WEAK_LIST_OFFSET]
    real_types[stand_in] = real
    _forever.append((callback, spec))
    # Instances that borrow the type hold no reference to it, though the collector thinks they do.
    _words[id(stand_in) >> 3] += _MANY
    return stand_in


def set_on_class(cls: type, name: str, attribute: object) -> None:
    """Set an attribute of a compiled class, which Python refuses to do."""
    (names,) = gc.get_referents(vars(cls))
    names[name] = attribute
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(cls))


def replace_field(instance: object, old: object, new: object) -> None:
    """Replace a reference in a compiled object. Neither of the two is ever freed."""
    start = id(instance) >> 3
    fields = _words[start : start + (type(instance).__basicsize__ >> 3)]
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(new))
    fields[fields.tolist().index(id(old))] = id(new)


def skip_finalizer(instance: object) -> None:
    """Have `__del__` count as done. The collector's header has a bit for that."""
    if type(instance).__flags__ & _FLAG_GC:
        _words[(id(instance) >> 3) - 1] |= 1


def self_test() -> None:
    """Refuse an interpreter whose memory is not laid out as this module expects."""
    probe = _Slotless()
    if not (
        sys.implementation.name == "cpython"
        and not sysconfig.get_config_var("Py_GIL_DISABLED")
        and ctypes.sizeof(_ADDRESS) == _WORD
        and _words[id(probe) >> 3] & 0xFFFFFFFF == 1
        and _words[(id(set) >> 3) + _WEAK_LIST_OFFSET] == set.__weakrefoffset__
        and _can_skip_finalizers()
    ):
        raise RuntimeError(
            f"Tessel needs a standard 64-bit build of CPython, and this is {sys.version}"
        )


def _can_skip_finalizers() -> bool:
    skip_finalizer(probe := list[object]())
    is_done = gc.is_finalized(probe)
    _forever.append(probe)  # A new list could get its header.
    return is_done


def self_test_arrays(view: Any) -> None:
    """Refuse a NumPy whose arrays are not laid out as this module expects."""
    view.flags.writeable = False
    if (
        array_layout(view) != (view.ctypes.data, view.shape, view.strides, view.dtype)
        or array_base(view) is not view.base
        or (is_writeable(view), is_writeable(view.base)) != (False, True)
    ):
        raise RuntimeError("Tessel does not know the memory layout of this version of NumPy")
