from collections.abc import Callable
from typing import Any

#: The real type behind each class from `native.make_stand_in`.
real_types: dict[type, type]

def real_type(instance: object, /) -> type: ...
def as_real(instance: object, look: Callable[[Any], Any], /) -> Any:
    """Return `look(instance)`, with its real type. No thread can interrupt a compiled `look`."""

def array_layout(array: object, /) -> tuple[int, tuple[int, ...], tuple[int, ...], Any]:
    """Return the address, shape, strides and dtype. This and the rest must be given an array."""

def array_base(array: object, /) -> Any: ...
def is_writeable(array: object, /) -> bool: ...
