"""The user's globals and modules that a task's code does not name, and that a worker so lacks.

A library may still ask for one, by a formula, an annotation, a pickle or a dotted name. The worker
is told their names, so that such a use is `Unfit`, and never passes for the task's own error.
"""

import os
import re
import sys
import traceback
from collections.abc import Container
from types import CodeType, FrameType, ModuleType
from typing import Any

from tessel.values import errors, imports, singletons
from tessel.values.catalog import catalog
from tessel.values.modules import is_tessel_file, is_user_file
from tessel.values.places import Stranded

#: By module and name. For a library's module or class, it says where a worker has its own.
Table = dict[str, dict[str, singletons.Name | None]]
_FOLDERS = "sys.path"  # In place of a module: its names are the user's folders on that path.
_CLASS_BUILDERS = "collections", "dataclasses"  # What they compile names no global.

running: Table = {}  #: That of the task that is running.
_filled: list[tuple[dict[str, Any], str]] = []


def table(reached: Container[tuple[str | None, str]]) -> Table:
    """In the script, list all but the places that a task reaches."""
    own = (entry for entry in sys.path if is_user_file(os.path.abspath(f"{entry or '.'}/_.py")))
    found: Table = {_FOLDERS: dict.fromkeys(own)}
    for module in imports.loaded_modules():
        key = catalog.keys.get(id(catalog.module_namespace(module)))
        found[module.__name__] = {
            name: _home_of(value)
            for name, value in list(vars(module).items())
            if not (name.startswith("__") or name == "get_ipython" or (key, name) in reached)
        }
    return found


def _home_of(value: Any) -> singletons.Name | None:
    return singletons.find_definition(value) if issubclass(type(value), ModuleType | type) else None


class Finder(imports.Finder):
    def find_spec(self, name: str, path: Any, target: Any = None) -> Any:
        if name in running and name not in self.files:
            raise errors.unsent(
                f"the task imports your module `{name}`, which was not sent. Import it in the"
                " script, and name it in the task's code"
            )
        return super().find_spec(name, path, target)


class LastFinder:
    """It comes after all others. A module that they lack may be in a folder of the user's."""

    def find_spec(self, name: str, path: Any, target: Any = None) -> None:
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
        importer = next((f.f_code for f in frames if "importlib" not in f.f_code.co_filename), None)
        if path is None and importer and is_user_file(importer.co_filename):
            folders = running.get(_FOLDERS, ()) if imports.BY_NAME & {*importer.co_names} else ()
            for stem in (os.path.join(folder, name) for folder in folders):
                if os.path.isfile(f"{stem}.py") or os.path.isdir(stem):
                    raise errors.unsent(
                        f"the task imports your module `{name}`, which was not sent. Put it beside"
                        " the script, or import it there, before the task's first call"
                    )


def before_missing(names: dict[str, Any], name: str, reader: FrameType) -> None:
    """A module lacks an attribute."""
    if name in running.get(module := names.get("__name__", ""), ()) and not _is_search(reader):
        raise errors.unsent(complaint(f"`{module}.{name}`"))


def _is_search(frame: FrameType) -> bool:
    """`pickle` asks every module for a function that names none, as Tessel does."""
    callers = f"{frame.f_code.co_name} {frame.f_back and frame.f_back.f_code.co_name}"
    return "whichmodule" in callers or is_tessel_file(frame.f_code.co_filename)


def before_text(text: object, caller: FrameType) -> None:
    """Text is about to be compiled or run, perhaps with the user's globals. Fill in its names."""
    if not running or caller.f_globals.get("__name__") in _CLASS_BUILDERS:
        return
    words = set(re.findall(r"\w+", _spelling(text)))
    for module, lacking in running.items():
        names = getattr(sys.modules.get(module), "__dict__", {})
        for name in words.intersection(lacking).difference(names):
            names[name] = _stand_in(name, lacking[name])
            _filled.append((names, name))


def _spelling(text: object) -> str:
    if type(text) is CodeType:
        return " ".join([*text.co_names, *map(_spelling, text.co_consts)])
    text = text.decode(errors="replace") if type(text) is bytes else text
    return text if type(text) is str else ""


def _stand_in(name: str, home: singletons.Name | None) -> Any:
    own = sys.modules.get(home[0]) if home else None
    own = getattr(own, home[1], None) if home and home[1] else own
    return Stranded(complaint(f"the global `{name}`")) if own is None else own


def end_task() -> None:
    global running
    running = {}
    while _filled:
        names, name = _filled.pop()
        names.pop(name, None)


def complaint(what: str) -> str:
    return f"the task uses {what}, which its code does not name. Name it there, or pass it"
