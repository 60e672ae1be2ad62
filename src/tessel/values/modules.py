"""Which code is the user's own, and travels by value, and which is installed on every node."""

import functools
import importlib
import os
import posix
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, TypeVar, cast

from tessel.values.stored_names import STORED

_STANDARD_LIBRARY = os.path.dirname(os.path.realpath(os.__file__)) + os.sep
_TESSEL = os.path.dirname(os.path.dirname(os.path.realpath(__file__))) + os.sep

Function = TypeVar("Function", bound=Callable[..., Any])


def by_class(function: Function) -> Function:
    """Cache a function of a class. Type checkers doubt that a class is hashable."""
    return cast(Function, functools.cache(function))


@functools.cache
def is_user_file(path: str) -> bool:
    """Return whether a file belongs to neither Python, Tessel nor an installed package."""
    if path.startswith("<"):
        return not path.startswith("<frozen")
    if path.startswith(_TESSEL):
        return False
    path = _real_file(path)
    if path.startswith(_TESSEL) or _is_in_library_folder(path):
        return False
    # `pip install --target` can put packages in any folder, even beside the script.
    for folder in map(_real_folder, sys.path):
        if path.startswith(folder) and path[len(folder) :].partition("/")[0] in _installed_in(
            folder
        ):
            return False
    return True


def library_folders() -> list[str]:
    """Return the entries of `sys.path` that hold installed packages."""
    folders = [_real_folder(entry) for entry in sys.path if os.path.isdir(entry or ".")]
    return [f.rstrip("/") for f in folders if _is_in_library_folder(f) or _installed_in(f)]


def add_library_folders(folders: list[str]) -> None:
    """It looks at no folder, since in a worker that would count as the task's own look."""
    known = {_real_folder(entry).rstrip("/") for entry in sys.path}
    sys.path += [folder for folder in folders if folder not in known]


def prefer_library_folders(folders: list[str]) -> None:
    """Look for packages in the script's folders first, and last on this process's PYTHONPATH."""
    own = {os.path.abspath(each) for each in os.environ.get("PYTHONPATH", "").split(":") if each}
    rest = [entry for entry in sys.path if entry not in own]
    start = next((at for at, entry in enumerate(rest) if _holds_packages(entry)), len(rest))
    wanted = [folder for folder in folders if _holds_packages(folder)]
    last = [entry for entry in sys.path if entry in own]
    sys.path[:] = dict.fromkeys([*rest[:start], *wanted, *rest[start:], *last])


def _holds_packages(entry: str) -> bool:
    return entry.endswith(("/site-packages", "/dist-packages")) or bool(
        _installed_in(_real_folder(entry))
    )


def _is_in_library_folder(path: str) -> bool:
    return (
        path.startswith(_STANDARD_LIBRARY) or "/site-packages/" in path or "/dist-packages/" in path
    )


def _real_file(path: str) -> str:
    """Do as `realpath`, with one system call if the folder is known."""
    try:
        posix.readlink(path)  # The one in `os` is watched.
    except OSError:
        if os.path.isabs(path):
            return os.path.normpath(_real_folder(os.path.dirname(path)) + os.path.basename(path))
    return os.path.realpath(path)


@functools.cache
def _real_folder(entry: str) -> str:
    return os.path.join(os.path.realpath(entry), "")


@functools.cache
def _installed_in(folder: str) -> set[str]:
    """Return the files and folders in `folder` that an installer put there."""
    names: set[str] = set()
    if _is_in_library_folder(folder) or not os.path.isdir(folder) or not os.access(folder, os.R_OK):
        return names
    for name in os.listdir(folder):
        if name.endswith(".dist-info") and os.path.isfile(record := f"{folder}{name}/RECORD"):
            with open(record, encoding="utf-8") as file:
                names.update(line.partition(",")[0].partition("/")[0] for line in file)
    return names


def is_tessel_file(path: str) -> bool:
    return os.path.realpath(path).startswith(_TESSEL)


def is_user_module(module: ModuleType) -> bool:
    """Return whether a module is Python code that nodes cannot be expected to import."""
    names = vars(module)
    if names.get("__name__") == "__main__":
        return True
    if file := names.get("__file__"):
        return file.endswith((".py", ".pyc")) and is_user_file(file)
    if "__path__" in names:
        return any(map(is_user_file, names["__path__"]))
    return not names.get("__spec__") and sys.modules.get(names.get("__name__", "")) is not module


def is_user_class(cls: type) -> bool:
    module = _nearest_module(cls.__module__)
    return module is None or is_user_module(module)


@by_class
def is_installed_class(cls: type) -> bool:
    package = str(cls.__module__).partition(".")[0]
    return package not in sys.stdlib_module_names and not is_user_class(cls)


def find_import(value: Any, name: str | None = None) -> tuple[str, str] | None:
    """Return the library module and the name under which every node can find `value`."""
    name = name or getattr(value, "__qualname__", None) or getattr(value, "__name__", None)
    if not isinstance(name, str):
        return None
    home = getattr(value, "__module__", None)
    # Compiled functions, such as SciPy's ufuncs, may not say where they live.
    for candidate in [home] if isinstance(home, str) else _modules_that_hold(value, name):
        module = _nearest_module(candidate)
        if module is not None and not is_user_module(module):
            try:
                found: Any = importlib.import_module(candidate)
            except ImportError:
                continue
            for part in name.split("."):
                found = getattr(found, part, None)
            if found is value:
                return STORED.get(candidate, candidate), name
    return None


def find_compiled(value: Any) -> tuple[str, str] | None:
    """Return an extension module that holds `value`, and its name there."""
    for key, module in sorted(sys.modules.items()):
        if type(module) is ModuleType and str(vars(module).get("__file__")).endswith(".so"):
            for name, held in vars(module).items():
                if held is value:
                    return key, name
    return None


def _nearest_module(name: Any) -> ModuleType | None:
    """Return a module or else its package: a class may name one that is not loaded yet."""
    module = sys.modules.get(name) or sys.modules.get(str(name).partition(".")[0])
    return module if isinstance(module, ModuleType) else None


def _modules_that_hold(value: Any, name: str) -> list[str]:
    holders = [
        key
        for key, module in list(sys.modules.items())
        if isinstance(module, ModuleType) and vars(module).get(name) is value
    ]
    return sorted(holders, key=lambda key: (len(key), key))
