"""The places in which a library's Python code keeps things, by paths that any process can follow.

A *path* is a module's name and then keys. Following one runs none of the library's code.
"""

import array
import collections
import contextlib
import contextvars
import gc
import sys
import threading
import types
from typing import Any

from tessel.ambient.tables import ABSENT
from tessel.values.modules import by_class

Path = tuple[Any, ...]
WHOLE = "[:]"  #: The one key of a list, a set, an array, a closure's cell and a context variable.
CELLS = "[...]"  #: It leads from an array of a subclass to a plain view of it.
BUFFERS = bytearray, array.array
SEQUENCES = list, set, collections.deque, *BUFFERS
_view_of_class = type.__dict__["__dict__"].__get__
_tokens: dict[Any, Any] = {}
_views: dict[int, tuple[Any, Any]] = {}  # By the id of such an array: it, and its view.


def storage(owner: Any) -> Any:
    """Return the object that changes when one of an owner's entries does."""
    if (cls := type(owner)) is dict or cls is list or cls is tuple:
        return owner
    if issubclass(cls, type):
        return gc.get_referents(_view_of_class(owner))[0]
    if issubclass(cls, threading.local):
        return threading.local.__getattribute__(owner, "__dict__")
    if cls.__dictoffset__ and not issubclass(cls, (dict, types.FunctionType)):
        try:
            return _dict_getter(cls).__get__(owner)
        except (AttributeError, TypeError):
            pass
    return owner


def is_array(cls: type) -> bool:
    return cls is getattr(sys.modules.get("numpy"), "ndarray", None)


def is_any_array(cls: type) -> bool:
    return any(map(is_array, cls.__mro__))


@by_class
def is_frame(cls: type) -> bool:
    return not is_any_array(cls) and any(
        callable(vars(each).get("__array__")) for each in cls.__mro__
    )


def entries(owner: Any) -> dict[Any, Any]:
    """Return a copy."""
    cls = type(inner := storage(owner))
    if issubclass(cls, dict):
        return inner.copy() if cls is dict else dict(dict.items(inner))
    if cls in SEQUENCES:
        return {WHOLE: owner.copy() if cls is set else [*owner]}
    if is_array(cls):
        return {WHOLE: owner.ravel().tolist() if owner.dtype.hasobject else owner.tobytes()}
    if cls is contextvars.ContextVar:
        return {WHOLE: owner.get(ABSENT)}
    if cls is types.CellType:
        return {WHOLE: next(iter(gc.get_referents(owner)), ABSENT)}
    if cls is types.FunctionType:
        return dict(zip(owner.__code__.co_freevars, owner.__closure__ or (), strict=True))
    found = {}
    for name, slot in slots_of(cls).items():
        with contextlib.suppress(AttributeError):
            found[name] = slot.__get__(owner)
    return found


def inside(owner: Any) -> dict[Any, Any]:
    """Return what a path can go on to."""
    if (cls := type(owner)) is list or cls is tuple:
        return dict(enumerate(owner))
    if is_any_array(cls) and not is_array(cls):
        plain = sys.modules["numpy"].ndarray
        view = _views.setdefault(id(owner), (owner, plain.view(owner, plain)))[1]
        return entries(owner) | {CELLS: view}
    return entries(owner)


@by_class
def has_only_entries(cls: type) -> bool:
    """Say whether `inside` gives just what `entries` does."""
    return not (cls is list or cls is tuple or is_any_array(cls))


def is_public(path: Path) -> bool:
    return not [key for key in path[1:] if type(key) is str and key[:1] == "_"]


def find(path: Path) -> Any:
    found: Any = sys.modules.get(path[0], ABSENT)
    for key in path[1:]:
        found = (entries if type(key) is str and key == WHOLE else inside)(found).get(key, ABSENT)
    return found


def write(owner: Any, key: Any, value: Any) -> None:
    cls = type(owner)
    if cls is array.array:
        owner[:] = cls(owner.typecode, value)
    elif cls in SEQUENCES:
        owner.clear()
        (owner.update if cls is set else owner.extend)(value)
    elif is_array(cls) and owner.dtype.hasobject:
        for at, item in enumerate(value):
            owner.flat[at] = item
    elif is_array(cls):
        owner[...] = cls(owner.shape, owner.dtype, value)
    elif cls is contextvars.ContextVar:
        set_variable(owner, value)
    elif cls is types.CellType and value is ABSENT:
        del owner.cell_contents
    elif cls is types.CellType:
        owner.cell_contents = value
    elif issubclass(cls, type) or not issubclass(type(inner := storage(owner)), dict):
        base: Any = type if issubclass(cls, type) else object
        base.__delattr__(owner, key) if value is ABSENT else base.__setattr__(owner, key, value)
    else:
        base = next(each for each in type(inner).__mro__ if each.__name__ in _DICTS)
        base.pop(inner, key, None) if value is ABSENT else base.__setitem__(inner, key, value)


_DICTS = "dict", "OrderedDict"


def set_variable(variable: contextvars.ContextVar[Any], value: Any) -> None:
    """Only the token of the first change can make a variable unset again."""
    if value is not ABSENT:
        _tokens.setdefault(variable, variable.set(value))
    elif variable in _tokens:
        variable.reset(_tokens.pop(variable))


def describe(path: Path) -> str:
    return ".".join(str(key) for key in path if key not in (WHOLE, CELLS, "()"))


@by_class
def slots_of(cls: type) -> dict[str, Any]:
    tables = (vars(base) for base in cls.__mro__ if "__slots__" in vars(base))
    return {
        k: v for each in tables for k, v in each.items() if type(v) is types.MemberDescriptorType
    }


@by_class
def _dict_getter(cls: type) -> Any:
    """A proxy may have a property of that name, which would load what it stands for."""
    getters = (vars(base).get("__dict__") for base in cls.__mro__)
    kinds = types.GetSetDescriptorType, types.MemberDescriptorType
    return next((each for each in getters if type(each) in kinds), None)
