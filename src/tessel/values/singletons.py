"""Library objects of which each process has its own, and which therefore travel by name."""

import enum
import sys
import types
from collections.abc import Iterator
from typing import Any

from tessel.values.modules import (
    by_class,
    find_compiled,
    find_import,
    is_installed_class,
    is_user_module,
)

Name = tuple[str, str]  #: A module, and a dotted name in it. An empty one is the module itself.

#: What these modules hold is theirs even though it has state. Another library's object, such as a
#: table of settings, may have been changed by the script, so it travels by value.
_OWNERS = (
    *("dataclasses", "os", "sys", "random"),
    *("numpy.random.mtrand", "numpy.ma.core", "scipy.stats.", "xarray.backends.locks"),
)
_STREAMS = ("__stdout__", "stdout", "stderr", "stdin", "__stderr__")
_GENERATOR_MODULES = {"random": "random", "numpy.random.mtrand": "numpy.random"}
_BUILTIN_TYPES = {value: name for name, value in vars(types).items() if isinstance(value, type)}


def find(value: Any) -> Name | None:
    """Return where every process keeps its own `value`, if it does."""
    cls = type(value)
    if found := _instances(cls).get(id(value)) or _exported(cls).get(id(value)):
        return found[0]
    if hasattr(cls, "flush"):
        return next((("sys", name) for name in _STREAMS if getattr(sys, name) is value), None)
    return None


def find_method(method: Any) -> Name | None:
    """Name a method of a global random generator by its module's function, which is watched.

    Any other that a package offers as a function goes by that name too.
    """
    owner = getattr(method, "__self__", None)
    found = _instances(type(owner)).get(id(owner))
    if found and found[0][0] in _GENERATOR_MODULES:
        module = _GENERATOR_MODULES[found[0][0]]
        if hasattr(sys.modules[module], method.__name__):
            return module, method.__name__
    return _exported_methods(type(owner)).get(id(method), (None,))[0]


def find_definition(value: Any) -> Name | None:
    """Return the name of a library's module, class or function."""
    if isinstance(value, types.ModuleType):
        return None if is_user_module(value) else (value.__name__, "")
    if isinstance(value, enum.Enum):
        return None
    if type(value) is type and value in _BUILTIN_TYPES:
        return "types", _BUILTIN_TYPES[value]
    if (found := find_import(value)) or not isinstance(value, type):
        return found
    return find_compiled(value) if value.__module__ == "builtins" else None  # It names no module.


@by_class
def _instances(cls: type) -> dict[int, tuple[Name, Any]]:
    home = cls.__module__
    module = sys.modules.get(home)
    if module is None or is_user_module(module):
        return {}
    owner = any(home == name or (name[-1] == "." and home.startswith(name)) for name in _OWNERS)
    owner |= any(
        base.__name__ == "MaskedConstant" for base in cls.__mro__
    )  # No copy has its class.
    return {
        id(value): ((home, name), value)
        for name, value in reversed(vars(module).items())
        if type(value) is cls and (owner or getattr(value, "__dict__", None) == {})
        if owner or not isinstance(value, dict | list | set)
    }


@by_class
def _exported(cls: Any) -> dict[int, tuple[Name, Any]]:
    """Return a package's constants that know their names, and the objects behind its functions."""
    owners = {id(method.__self__) for _, method in _exported_methods(cls).values()}
    is_constant = cls.__hash__ not in (None, object.__hash__)
    return {
        id(value): (name, value)
        for name, value in _globals_around(cls)
        if type(value) is cls
        if id(value) in owners or (is_constant and getattr(value, "name", None) == name[1])
    }


@by_class
def _exported_methods(cls: type) -> dict[int, tuple[Name, Any]]:
    methods = (pair for pair in _globals_around(cls) if type(pair[1]) is types.MethodType)
    return {id(each): (name, each) for name, each in methods if type(each.__self__) is cls}


def _globals_around(cls: type) -> Iterator[tuple[Name, Any]]:
    """Yield the public ones of the installed packages in which a class lies."""
    package = str(cls.__module__) if is_installed_class(cls) else ""
    while package := package.rpartition(".")[0]:
        held = [*getattr(sys.modules.get(package), "__dict__", {}).items()]
        yield from (((package, name), each) for name, each in held if not name.startswith("_"))
