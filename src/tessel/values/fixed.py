"""Values that no task can change."""

import types

from tessel.values.by_class import ByClass

_FIXED = {bool, int, float, complex, str, bytes, range, tuple, frozenset, types.NoneType}
_FIXED |= {types.ModuleType, types.FunctionType, types.BuiltinFunctionType}
_FIXED_FAMILIES = {("builtins", "type"), ("enum", "Enum"), ("numpy", "generic"), ("numpy", "dtype")}
_FIXED_FAMILIES |= {("pathlib", "PurePath"), ("pathlib._local", "PurePath"), ("datetime", "date")}
_FIXED_FAMILIES |= {("datetime", "timedelta"), ("decimal", "Decimal"), ("fractions", "Fraction")}


def is_fixed(item: object) -> bool:
    """Say whether this is something that no task can change, or that the whole process shares."""
    return _fixed[type(item)]


@ByClass
def _fixed(cls: type) -> bool:
    names = {(base.__module__, base.__name__) for base in cls.__mro__}
    return cls in _FIXED or not names.isdisjoint(_FIXED_FAMILIES)
