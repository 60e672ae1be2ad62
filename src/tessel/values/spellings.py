"""What a task's code calls where it takes a private path for its text.

`tessel.script.path_text` puts the calls there, and finds this module among the built-ins.
"""

import builtins
import functools
import operator
import os
import sys
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

NAME = "__tessel_spellings__"
#: Left out are those whose result goes on to compiled code, or into a slice of the private text.
TEXT_METHODS = frozenset(name for name in dir(str) if name[0] != "_") - {"encode", "join", "format"}
TEXT_METHODS -= {"find", "rfind", "index", "rindex"}
PATH_MEMBERS = frozenset({"parts", "relative_to", "is_relative_to", "match", "full_match"})
_FILE_FORMATS = ("netCDF4", "h5netcdf", "scipy.io")

#: In a worker: replaces each private path in some text, or returns the very same text.
restore: Callable[[str], str] = lambda text: text  # noqa: E731


def scripts(value: Any) -> Any:
    """Return a value as it would be in the script. It is the same object if it is no different."""
    cls: Any = type(value)
    if cls is str:
        return restore(value)
    if cls is bytes or isinstance(value, PurePath):
        text = os.fsdecode(value)
        restored = restore(text)
        return value if restored is text else (os.fsencode if cls is bytes else cls)(restored)
    if cls in (list, tuple, set, frozenset, dict):
        old = list(value.items() if cls is dict else value)
        new = list(map(scripts, old))
        return value if all(map(operator.is_, old, new)) else cls(new)
    return value


def key(path: Any, table: Any) -> Any:
    """The task may have filled the table itself, or have it from the script."""
    spelling = scripts(path)
    is_own = spelling is path or not hasattr(table, "__contains__") or path in table
    return path if is_own else spelling


def stored(value: Any, owner: Any) -> Any:
    """An attribute of an open dataset goes into its file. Any other may yet be opened."""
    return scripts(value) if type(owner).__module__.startswith(_FILE_FORMATS) else value


def both(value: Any) -> Any:
    is_private = isinstance(value, str | PurePath) and scripts(value) is not value
    return _Both(value) if is_private else value


class _Both:
    """Does a thing to both spellings. The private result is preferred, since it can be opened."""

    def __init__(self, private: str | PurePath) -> None:
        self._private = private

    def __getitem__(self, cut: slice) -> Any:
        return self._call("__getitem__", cut)

    def __getattr__(self, name: str) -> Any:
        if name == "parts":
            return scripts(self._private).parts
        is_pure = isinstance(self._private, str) or name in PATH_MEMBERS
        return functools.partial(self._call, name) if is_pure else getattr(self._private, name)

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        right = getattr(scripts(self._private), name)(*scripts(args), **kwargs)
        try:
            private = getattr(self._private, name)(*args, **kwargs)
        except ValueError:
            return right
        return private if scripts(private) == right else right


vars(builtins)[NAME] = sys.modules[__name__]
