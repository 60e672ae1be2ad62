"""Dropping the script's globals at the exit, so that files are closed and finalizers run.

Python leaves that to the collector, but Tessel's threads and hooks outlast it, and they lead to the
user's functions, and so to their globals.
"""

import gc
import io
import operator
import sys
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

from tessel.script.gating import loader
from tessel.usercode.classes import is_users_class
from tessel.values.finalizers import flush_open_files
from tessel.values.nodes import ATOMS


def arrange() -> None:
    """Have it happen as the interpreter empties `sys.modules`, when no other thread can run."""
    modules: dict[str, Any] = sys.modules
    modules[f"{__name__}.globals"] = _Globals()


class _Globals:
    def __init__(self) -> None:
        places: list[tuple[Any, str, type]] = []
        for names in map(vars, loader.users_modules()):
            classes = [c for c in names.values() if type(c) is type and is_users_class(c)]
            for owner, table in (names, names), *((c, vars(c)) for c in classes):
                places += [(owner, n, type(v)) for n, v in table.items() if _is_data(n, type(v))]
        # The user's finalizers come first, while the globals that they may use are there.
        self._places = sorted(places, key=lambda place: not _has_own_finalizer(place[2]))

    def __del__(self) -> None:
        with suppress(Exception):  # Tessel holds it, so nothing flushes what late finalizers print.
            sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
        files = []  # Tessel still holds those that a task's code names.
        for owner, name, cls in self._places:
            table = owner if type(owner) is dict else vars(owner)
            if name in table:
                if issubclass(cls, io.IOBase):
                    files.append(table[name])
                (operator.delitem if table is owner else delattr)(owner, name)
        flush_open_files()  # Something else may hold one, such as a function's default.
        if files:  # Garbage may still write to them. Otherwise Python's own collection comes next.
            gc.collect()
        for file in reversed(files):
            with suppress(Exception):  # A closed file may raise anything, as gzip's does.
                if file.fileno() > 2:
                    file.close()


def _is_data(name: str, cls: type) -> bool:
    is_code = issubclass(cls, ModuleType | FunctionType | type) or hasattr(cls, "__get__")
    return not (name.startswith("__") or is_code or cls in ATOMS)


def _has_own_finalizer(cls: type) -> bool:
    return hasattr(cls, "__del__") and is_users_class(cls)
