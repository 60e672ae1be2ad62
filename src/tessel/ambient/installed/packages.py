"""Which modules are surveyed, and which packages each package uses."""

import functools
import re
import sys
from builtins import len  # The script may replace it, and its calls lead here.
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from tessel.values.modules import by_class, is_user_file

#: Tessel has tables for these, or else they are for each process to set up.
_NOT_SURVEYED = re.compile(
    r"(tessel|cloudpickle|numpy|numba|llvmlite|joblib|threadpoolctl|IPython|ipykernel|_?pytest)\b"
    r"|(pandas\._config|xarray\.core\.options|donfig)\b"
    r"|matplotlib($|\.(pyplot|_pylab_helpers|style|cm|dates)\b)"
)


def of(item: Any) -> str:
    """Return the package of a module, a definition or an object, if it is surveyed."""
    name = module_of(item)
    home = item.__globals__.get("__name__", name) if type(item) is FunctionType else name
    is_passed_over = not is_surveyed(name) or _NOT_SURVEYED.match(home)
    return "" if is_passed_over else name.partition(".")[0]


def module_of(item: Any) -> str:
    cls = type(item)
    if issubclass(cls, ModuleType):
        return str(names_of(item).get("__name__"))
    return str(getattr(item if is_definition(item) else cls, "__module__", ""))


def is_definition(item: Any) -> bool:
    """The class of nanobind's functions names a module that does not exist."""
    cls = type(item)
    is_compiled = cls is type(len) or (callable(item) and cls.__module__ not in sys.modules)
    return issubclass(cls, type) or hasattr(cls, "__get__") or is_compiled


def is_surveyed(module: str) -> bool:
    package = module.partition(".")[0]
    return package in sys.modules and _is_installed(package) and not _NOT_SURVEYED.match(module)


def is_plain_python(module: str) -> bool:
    """Say whether a module's objects may be any library's. A compiled function may name none."""
    return module in (
        "builtins",
        "collections",
        "functools",
        "_contextvars",
        "_thread",
        "ctypes",
        "None",
    )


@functools.cache
def _is_installed(package: str) -> bool:
    names = names_of(sys.modules[package])
    file = names.get("__file__") or next(iter(names.get("__path__", ())), "")
    return bool(file) and package not in sys.stdlib_module_names and not is_user_file(file)


def names_of(module: Any) -> dict[str, Any]:
    """A lazy module would load itself if it were asked."""
    is_module = issubclass(type(module), ModuleType)
    return object.__getattribute__(module, "__dict__") if is_module else {}


def held_objects() -> dict[int, str]:
    """Return the names of the globals that are instances of surveyed classes, by id."""
    return _held_objects(len(sys.modules))


@functools.lru_cache(maxsize=1)
def _held_objects(module_count: int) -> dict[int, str]:
    names = sorted(filter(is_surveyed, [*sys.modules]), key=len, reverse=True)
    return {
        id(item): f"{name}.{key}"
        for name in names
        for key, item in [*names_of(sys.modules.get(name)).items()]
        if has_instances(type(item))
    }


@by_class
def has_instances(cls: type) -> bool:
    """Say whether a class is a surveyed library's, and of objects that are no definitions."""
    return bool(of(cls)) and not (issubclass(cls, type) or hasattr(cls, "__get__"))


def used_by(packages: Iterable[str]) -> set[str]:
    """Return these, and the packages that they have imported, however indirectly."""
    found = [*packages]
    for package in found:
        found += _imported_by(package, len(sys.modules)).difference(found)
    return set(found)


def modules() -> dict[str, list[Any]]:
    """Return all that are loaded, by package."""
    return _modules(len(sys.modules))


@functools.lru_cache(maxsize=1)
def _modules(count: int) -> dict[str, list[Any]]:
    found: dict[str, list[Any]] = {}
    for name, module in [*sys.modules.items()]:
        found.setdefault(name.partition(".")[0], []).append(module)
    return found


@functools.lru_cache(maxsize=1024)
def _imported_by(package: str, module_count: int) -> frozenset[str]:
    modules = _modules(module_count).get(package, ())
    values = {id(value): value for module in modules for value in [*names_of(module).values()]}
    kinds = ModuleType, FunctionType, type, type(len)
    homes = {module_of(value) for value in values.values() if issubclass(type(value), kinds)}
    return frozenset(home.partition(".")[0] for home in homes if is_surveyed(home))
