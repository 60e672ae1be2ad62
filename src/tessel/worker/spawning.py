"""Letting the processes of a task's pool import the user's modules.

A worker gets those by value, so its `sys.path` lacks their folders. But a new Python takes that
path from its parent, and imports the script.
"""

import functools
import importlib
import os
import sys
from typing import Any

from tessel.values.imports import loaded_modules

#: One of these is imported just before the first such process starts. Its package has a `spawn`.
_STARTERS = ".popen_spawn_posix", ".popen_forkserver", ".popen_loky_posix"


class _Finder:
    """It finds nothing, and only hears of imports."""

    def find_spec(self, name: str, path: Any, target: Any = None) -> None:
        if name.endswith(_STARTERS):
            _add_folders(name.rpartition(".")[0])


def watch() -> None:
    sys.meta_path.insert(0, finder := _Finder())
    for name in list(sys.modules):
        finder.find_spec(name, None)


@functools.cache
def _add_folders(package: str) -> None:
    spawn: Any = importlib.import_module(f"{package}.spawn")
    describe = spawn.get_preparation_data

    def with_folders(*args: Any, **kwargs: Any) -> Any:
        data = describe(*args, **kwargs)
        return data | {"sys_path": [*_users_folders(), *data["sys_path"]]}

    spawn.get_preparation_data = with_folders


def _users_folders() -> dict[str, None]:
    folders: dict[str, None] = {}
    for module in sorted(loaded_modules(), key=lambda each: each.__name__ != "__main__"):
        if file := vars(module).get("__file__"):
            depth = module.__name__.count(".") + 1 + (os.path.basename(file) == "__init__.py")
            folders[file.rsplit("/", depth)[0]] = None
    return folders
