"""What a fill of a `cached_property` made, in a form that can be compared with another's."""

import contextlib
import sys
from typing import Any

import numpy as np

from tessel.values import (
    codec,
    hooks,
    kept_nans,  # noqa: F401  It sets a hook.
    properties,
    sources,
)
from tessel.values.marks import Ref
from tessel.values.modules import is_installed_class
from tessel.values.nodes import ATOMS
from tessel.values.parts import parts
from tessel.values.residue import Made


def describe(value: Any, owner: object, attribute: str) -> Made:
    """The script's objects in it count by name, since line by line it follows their changes.

    A value that cannot be encoded is known by what it may have been made from.
    """
    names: list[str] = []

    def refer(item: Any) -> Ref | None:
        _refuse_pending(item)
        if name := properties.can_be_named[type(item)] and hooks.name_of(item):
            names.append(name)
        return Ref(0) if name else None

    with contextlib.suppress(Exception):  # A property may keep anything.
        layout = f"{value.shape}{value.dtype.str}" if type(value) is np.ndarray else ""
        return Made(codec.fingerprint(value, refer), names, layout=layout)
    return Made(digest_of_sources(getattr(type(owner), attribute).func, owner), [])


def digest(value: Any) -> int | None:
    """Return None for what cannot be encoded, or not without waiting."""
    with contextlib.suppress(Exception):  # A cache may well keep an open file.
        return codec.fingerprint(value, _refuse_pending)
    return None


def is_data(item: Any) -> bool:
    """Any other object of a library's may hold addresses, or more than a copy would."""
    return not is_installed_class(type(item)) or hasattr(type(item), "__array__")


def digest_of_numbers(value: Any) -> int:
    """Digest the arrays and lists of numbers in a value, or a lone float. 0 is unknown.

    Unlike a handle, an id or a time beside them, those may not differ between two fills. A
    library's objects are not looked into, since a fit keeps arrays of its timings.
    """
    if type(value) in ATOMS and not isinstance(value, float | complex):
        return 0
    found = [value] * (type(value) is not np.ndarray)
    with contextlib.suppress(Exception):  # A cache may well keep an open file.
        found += parts(value)[0]
        return codec.fingerprint(sorted(map(codec.fingerprint, filter(_is_numbers, found))))
    return 0


def _is_numbers(item: Any) -> bool:
    if type(item) is np.ndarray:  # A long double has unused bytes.
        return item.dtype.kind in "biufc" and item.dtype.char not in "gG"
    if type(item) is list:
        return all(issubclass(cls, int | float | np.number) for cls in set(map(type, item)))
    return issubclass(type(item), float | complex | np.inexact)


def digest_of_sources(function: Any, *given: object) -> int:
    return codec.fingerprint([*map(digest, sources.of(function, *given))])


def _refuse_pending(item: Any) -> None:
    if hooks.is_pending(item):
        raise LookupError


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
