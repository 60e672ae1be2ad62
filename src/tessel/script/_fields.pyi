from typing import Any

#: The real type behind each class from `native.make_stand_in`.
real_types: dict[type, type]

def real_type(instance: object, /) -> type: ...
def array_address(array: object, /) -> int:
    """Return the address of the first item. This and the next two must be given an array."""

def array_base(array: object, /) -> Any: ...
def is_writeable(array: object, /) -> bool: ...
