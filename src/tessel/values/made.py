"""What a fill of a `cached_property` made, in a form that can be compared with another's."""

import contextlib
import sys
from typing import Any

import numpy as np

from tessel.values import codec, hooks, properties
from tessel.values.marks import Ref
from tessel.values.nodes import ATOMS
from tessel.values.residue import Made


def describe(value: Any) -> Made | None:
    """The script's objects in it count by name, since line by line it follows their changes."""
    names: list[str] = []

    def refer(item: Any) -> Ref | None:
        if hooks.is_pending(item):
            raise LookupError
        if name := properties.can_be_named[type(item)] and hooks.name_of(item):
            names.append(name)
        return Ref(0) if name else None

    with contextlib.suppress(Exception):  # A property may keep anything.
        layout = f"{value.shape}{value.dtype.str}" if type(value) is np.ndarray else ""
        return Made(codec.fingerprint(value, refer), names, layout=layout)
    return None


def can_be_replaced(instance: object, attribute: str) -> bool:
    """Say whether a copy of this value would do. The caller must hold no reference to it."""
    value, probe = vars(instance)[attribute], object()
    if _is_constant(value):
        return True
    if sys.getrefcount(value) != sys.getrefcount(probe) + 1:
        return False
    if type(value) is np.ndarray:
        return value.base is None and not value.dtype.hasobject
    items = value.items() if type(value) is dict else value
    return type(value) in (dict, list) and all(map(_is_constant, items))


def _is_constant(value: Any) -> bool:
    if type(value) is tuple:
        return all(map(_is_constant, value))
    return type(value) in ATOMS or isinstance(value, np.number | np.bool_)
