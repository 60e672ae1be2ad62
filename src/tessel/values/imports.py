"""The user's modules that a task imports for itself.

Where the code names the module, the script imports it, and it then travels by value like all the
user's code. Two kinds cannot, and travel as files for a worker to import: compiled modules, and
those whose names a task works out as it runs.
"""

import builtins
import contextlib
import functools
import importlib.machinery
import importlib.util
import io
import os
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from tessel.values import identity, setup
from tessel.values.modules import is_user_file, is_user_module

#: For each module's name, its file's path and contents. A package without code has no contents.
ModuleFiles = dict[str, tuple[str, bytes]]

BY_NAME = {"import_module", "__import__"}  #: Code with these words may import any module.
_MAX_FILES, _MAX_DEPTH = 1000, 4
_missing: set[str] = set()


def loaded_modules() -> list[ModuleType]:
    """Return the user's Python modules, in an order that is the same on every run."""
    found = [module for _, module in sorted(sys.modules.items()) if type(module) is ModuleType]
    return [m for m in found if is_user_module(m) and _is_file(m)]


def import_own(
    name: str, level: int, wanted: Any, package: str | None, watch: Callable[[str], Any]
) -> list[ModuleType]:
    """Import a module if it is the user's, and return it with the packages that it is in.

    `watch` gives a context for an import that may run code.
    """
    try:
        name = importlib.util.resolve_name("." * level + name, package)
        if not _is_own(name.partition(".")[0]):
            return []
    except Exception:
        return []  # The task will meet an error too, if it gets as far as the import.
    has = getattr(sys.modules.get(name), "__dict__", {})
    with contextlib.nullcontext() if {"__name__", *wanted} <= has.keys() else watch(name):
        try:
            builtins.__import__(name, fromlist=wanted)
        except Exception:
            return []
    parts = name.split(".")
    return [sys.modules[".".join(parts[:count])] for count in range(1, len(parts) + 1)]


def load_libraries(names: list[str]) -> None:
    """Import what the script has, if possible. It has shown what they print already."""
    for name in names:
        if name not in sys.modules and name not in _missing:
            _missing.add(name)
            with contextlib.suppress(Exception), contextlib.redirect_stdout(io.StringIO()):
                setup.import_quietly(name)


def compiled_files() -> ModuleFiles:
    """Return the user's own extension modules that are loaded."""
    files = {
        name: getattr(module, "__dict__", {}).get("__file__")
        for name, module in list(sys.modules.items())
    }
    return {
        name: (file, _read(file))
        for name, file in sorted(files.items())
        if isinstance(file, str) and file.endswith(".so") and is_user_file(file)
    }


def with_packages(files: ModuleFiles) -> ModuleFiles:
    """Add empty packages for modules to be in, where the task reaches nothing else in them."""
    paths = [name.split(".") for name in files]
    return {".".join(path[:n]): ("", b"") for path in paths for n in range(1, len(path))} | files


def unloaded_files() -> ModuleFiles:
    """Return the modules beside the script and in the user's packages that are not loaded."""
    folders = [("", entry or ".") for entry in sys.path[:1]]
    folders += [
        (f"{m.__name__}.", f) for m in loaded_modules() for f in vars(m).get("__path__", ())
    ]
    main = vars(sys.modules["__main__"]).get("__file__")
    found: ModuleFiles = {}
    for prefix, folder in folders:
        for name, file in _walk(prefix, os.path.abspath(folder), _MAX_DEPTH):
            if len(found) < _MAX_FILES and name not in sys.modules and file != main:
                found[name] = file, _read(file) if os.path.isfile(file) else b""
    return found


class Finder:
    """Lets a worker import the files that came with a task's code."""

    def __init__(self, folder: str) -> None:
        self.files: ModuleFiles = {}
        self._folder = folder

    def find_spec(self, name: str, path: Any, target: Any = None) -> Any:
        if name not in self.files:
            package = sys.modules.get(name.rpartition(".")[0])
            if type(package) is ModuleType and is_user_module(package):  # Its folder may be stale.
                raise ModuleNotFoundError(f"No module named {name!r}", name=name)
            return None
        file, data = self.files[name]
        if file.endswith(".so"):
            # In its own place, it can find the libraries that lie beside it.
            if not os.path.isfile(file) or Path(file).read_bytes() != data:
                file = os.path.join(tempfile.mkdtemp(dir=self._folder), os.path.basename(file))
                Path(file).write_bytes(data)
            return importlib.util.spec_from_file_location(name, file)
        is_package = file.endswith("__init__.py") or not file.endswith(".py")
        spec = importlib.machinery.ModuleSpec(name, self, origin=file, is_package=is_package)  # type: ignore[arg-type]
        spec.has_location = True
        return spec

    def create_module(self, spec: Any) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        file, data = self.files[module.__name__]
        exec(identity.watch_all(compile(data, file, "exec", dont_inherit=True)), vars(module))


def _is_file(module: ModuleType) -> bool:
    return module.__name__ == "__main__" or bool({"__file__", "__path__"} & vars(module).keys())


def _is_own(name: str) -> bool:
    spec = getattr(sys.modules[name], "__spec__", None) if name in sys.modules else None
    if name in sys.modules and is_user_module(sys.modules[name]):
        return True
    spec = spec or importlib.util.find_spec(name)
    files = spec and (spec.submodule_search_locations or [spec.origin or ""])
    return any(file.startswith("/") and is_user_file(file) for file in files or ())


def _walk(prefix: str, folder: str, depth: int) -> Iterator[tuple[str, str]]:
    """Yield the name and path of each module in a folder, and of each package after its modules."""
    if not depth or not is_user_file(folder) or not os.access(folder, os.R_OK | os.X_OK):
        return
    for entry in sorted(os.scandir(folder), key=lambda entry: entry.name):
        stem = entry.name.removesuffix(".py")
        if not stem.isidentifier() or stem.startswith("__"):
            continue
        if entry.is_file() and stem != entry.name:
            yield prefix + stem, entry.path
        elif entry.is_dir():
            start = os.path.join(entry.path, "__init__.py")
            inside = list(_walk(f"{prefix}{stem}.", entry.path, depth - 1))
            yield from inside
            if inside or os.path.isfile(start):
                yield prefix + stem, start if os.path.isfile(start) else entry.path


@functools.cache
def _read(file: str) -> bytes:
    """Read a file once, so that an edit in the middle of a run does not reach it."""
    return Path(file).read_bytes()
