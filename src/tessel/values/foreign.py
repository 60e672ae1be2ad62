"""Libraries that the script has loaded with `ctypes`, and the functions that it has set up in them.

A worker loads the same file for itself. Its checksum travels too, so a rebuilt library is new code
to a resumed run, and a node with another build refuses it.
"""

import ctypes
import functools
import operator
import os
from pathlib import Path
from typing import Any

import numpy as np
import xxhash

from tessel.values.marks import Apply

Function: Any = vars(ctypes)["_CFuncPtr"]
_Pointer: Any = vars(ctypes)["_Pointer"]
_USES_ERRNO: int = vars(ctypes)["_FUNCFLAG_USE_ERRNO"]
_RTLD_DI_ORIGIN, _MAX_PATH_BYTES = 6, 8192


def reduce_library(library: ctypes.CDLL) -> tuple[Any, ...]:
    # Each use adds a function to the library, so only those that were set up are part of it.
    functions = [(name, f) for name, f in sorted(vars(library).items()) if isinstance(f, Function)]
    usual = _signature(library._FuncPtr())
    signatures = [(name, found) for name, f in functions if (found := _signature(f)) != usual]
    return _library, (_source(library), tuple(signatures))


def reduce_function(function: Any) -> tuple[Any, ...]:
    library = (function._objects or {}).get("0")
    if not isinstance(library, ctypes.CDLL):
        raise TypeError("it belongs to no library")
    return _function, (_source(library), function.__name__, _signature(function))


def _source(library: ctypes.CDLL) -> tuple[Any, ...]:
    name, flags = library._name, library._FuncPtr._flags_
    if name is not None and "/" in (name := os.fsdecode(name)) and not os.path.isabs(name):
        name = os.path.join(_folder_of(library._handle), os.path.basename(name))
    return type(library), *_locate(name), *([True] if flags & _USES_ERRNO else [])


@functools.cache
def _folder_of(handle: int) -> str:
    """Ask the loader, since the script may have changed its directory after the load."""
    folder = ctypes.create_string_buffer(_MAX_PATH_BYTES)
    ctypes.CDLL(None).dlinfo(ctypes.c_void_p(handle), _RTLD_DI_ORIGIN, folder)
    return os.fsdecode(folder.value)


@functools.cache
def _locate(name: Any) -> tuple[str | None, int | None]:
    """Return what to load, and its checksum unless the system finds it by its name."""
    if name is None or "/" not in (name := os.fsdecode(name)):
        return name, None
    return os.path.abspath(name), xxhash.xxh3_64_intdigest(Path(name).read_bytes())


def _signature(function: Any) -> tuple[Any, ...]:
    arguments = function.argtypes and tuple(map(_portable, function.argtypes))
    return arguments, _portable(function.restype), function.errcheck


def recipe_for_type(kind: Any) -> tuple[Any, ...] | None:
    """Return a function and its arguments, if they give this very type of array of C's numbers."""
    if type(kind) is not type(ctypes.Array) or kind.__base__ is not ctypes.Array:
        return None
    item = kind._type_
    is_built_in = getattr(ctypes, item.__name__, None) is item or recipe_for_type(item)
    is_same = is_built_in and operator.mul(item, kind._length_) is kind
    return (operator.mul, item, kind._length_) if is_same else None


def _portable(kind: Any) -> Any:
    """Types that are made on demand cannot be imported, but asking again gives the same one."""
    ancestors = getattr(kind, "__mro__", ())
    if _Pointer in ancestors:
        return Apply(ctypes.POINTER, _portable(kind._type_))
    if ctypes.Array in ancestors:
        return Apply(ctypes.ARRAY, _portable(kind._type_), kind._length_)
    if Function in ancestors:
        return Apply(ctypes.CFUNCTYPE, *map(_portable, (kind._restype_, *kind._argtypes_)))
    if hasattr(kind, "_ndim_"):
        return Apply(np.ctypeslib.ndpointer, kind._dtype_, kind._ndim_, kind._shape_, kind._flags_)
    return kind


def _library(source: tuple[Any, ...], signatures: tuple[Any, ...]) -> Any:
    library = _load(*source)
    for name, signature in signatures:
        setattr(library, name, _function(source, name, signature))
    return library


def _function(source: tuple[Any, ...], name: str, signature: tuple[Any, ...]) -> Any:
    function = _load(*source)[name]
    function.argtypes, function.restype, check = signature
    if check is not None:
        function.errcheck = check
    return function


def _load(cls: type, name: str | None, checksum: int | None, uses_errno: bool = False) -> Any:
    if _locate(name)[1] != checksum:
        raise OSError(f"this node's {name} is not the library that the script loaded")
    return cls(name, use_errno=True) if uses_errno else cls(name)
