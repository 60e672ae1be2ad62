"""Undeclared files that a library reads once in each process, such as a `matplotlibrc`.

A read is *kept* if it is made during an import, or by a library's function that then remembers
something. All of the worker's later calls depend on that file. Each looks at it again, which makes
it the call's own read, and one that finds it otherwise needs a new worker.

The script's own libraries are imported before any call's files are in place. A worker's next call
reports what they found, and the job stops if the script has something else there.
"""

import functools
import os
import re
import sys
from collections.abc import Container, Iterator
from contextlib import contextmanager
from enum import IntEnum
from itertools import zip_longest
from pathlib import PurePath
from traceback import walk_stack
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tessel.values import origin, sights
from tessel.values.modules import is_user_file, library_folders
from tessel.values.sights import Shape, Sight
from tessel.values.software import installed_folders
from tessel.values.uses import Read, name_of
from tessel.worker.files import purposes

_MAX_KEPT = 256
_UNSET = None, id(None), id(False)
_CALLERS = __name__.partition(".")[0] + ".", "threading", "concurrent.", "asyncio."
_HARMLESS = re.compile(r"/\.cache/|matplotlib|fontlist")  # Its settings go with each call.
_of_imports: dict[str, Sight] = {}


class _Evidence(IntEnum):
    """That a library has kept a file's content."""

    NONE = 0
    SOME = 1  # Enough to make later calls depend on the file,
    CLEAR = 2  # and to refuse a change to it.


class _State(NamedTuple):
    """Of what a function can remember in."""

    values: tuple[int, ...]
    sizes: tuple[int, ...]


class _Function:
    """One of a library's, as it was when the running call first read a file in it."""

    def __init__(self, frame: FrameType) -> None:
        code, names = frame.f_code, frame.f_globals
        self._names = code.co_names
        owner: Any = names.get(code.co_qualname.partition(".")[0])
        function: Any = vars(owner).get(code.co_name) if isinstance(owner, type) else owner
        function = function.__func__ if type(function) in (staticmethod, classmethod) else function
        self._is_cached = type(function) is functools._lru_cache_wrapper
        holders = [names[name] for name in self._names if name in names]
        if isinstance(owner, type):
            holders += owner, *(each for each in list(names.values()) if type(each) is owner)
        self._tables: list[Any] = [names, *filter(None, map(_attributes_of, holders))]
        self._before, self._modules = self._state(), len(sys.modules)

    def evidence(self, path: str, *, is_chosen: bool) -> _Evidence:
        """As it first reads a file of the user's choice, it may only have loaded its plug-ins."""
        before, now = self._before, self._state()
        has_grown = now.sizes != before.sizes
        if self._is_cached or (has_grown and any(_is_named(path, c) for c in self._containers())):
            return _Evidence.CLEAR
        was_unset = any(old in _UNSET and old != new for old, new in zip_longest(before[0], now[0]))
        if was_unset or now.sizes.count(0) < before.sizes.count(0):
            has_imported = len(sys.modules) != self._modules
            return _Evidence.SOME if has_imported and not is_chosen else _Evidence.CLEAR
        return _Evidence(now.values != before.values or (has_grown and is_chosen))

    def _values(self) -> Iterator[Any]:
        return (table[name] for table in self._tables for name in self._names if name in table)

    def _containers(self) -> Iterator[Any]:
        return (each for each in self._values() if issubclass(type(each), dict | list | set))

    def _state(self) -> _State:
        return _State(tuple(map(id, self._values())), tuple(map(len, self._containers())))


class _Reading(NamedTuple):
    functions: list[_Function]
    is_sure: bool
    is_chosen: bool  # By the library, and not passed to it.


@contextmanager
def noting_imports() -> Iterator[None]:
    """For a template."""
    viewer, found = sights.Viewer(), dict[str, Sight]()
    installed = tuple(f"{folder}/" for folder in installed_folders())

    def sight_of(path: str) -> Sight:
        return viewer.sight(real := os.path.realpath(path), sights.status_of(real))

    def hear(path: str, start: FrameType) -> None:
        if path in found or path.startswith(installed) or _HARMLESS.search(path):
            return
        if any(_is_importing(frame) for frame, _ in walk_stack(start)):
            found[path] = sight_of(path)

    purposes.listen(hear)
    try:
        yield
    finally:
        purposes.listen(None)
    installed += tuple(f"{folder}/" for folder in library_folders())
    for path, sight in found.items():
        real = os.path.realpath(os.path.join(origin.directory, path))
        is_plain = sight.shape in (Shape.FILE, Shape.MISSING) and not real.startswith(installed)
        if is_plain and sight == sight_of(path):  # Otherwise the library has written it.
            _of_imports[real] = sight


def take_imports_reads() -> list[Read]:
    reads = [Read(name_of(path), sight, is_of_import=True) for path, sight in _of_imports.items()]
    _of_imports.clear()
    return reads


class ReadOnce:
    def __init__(self) -> None:
        self.kept: dict[str, Sight] = {}
        self.is_spent = False  #: Whether no more calls may run in this process.
        self._viewer = sights.Viewer()
        self._functions: dict[CodeType, _Function] = {}  # These two are of the running call.
        self._readings: dict[str, dict[object, _Reading]] = {}

    def hear(self, path: str, start: FrameType) -> None:
        stack = [frame for frame, _ in walk_stack(start)]
        is_in_import, frames = any(map(_is_importing, stack)), []
        if is_in_import and not any(is_user_file(each.f_code.co_filename) for each in stack):
            if not _HARMLESS.search(path):
                _of_imports[path] = self._viewer.sight(path, sights.status_of(path))
            return
        for frame in () if is_in_import else stack:
            module = str(frame.f_globals.get("__name__"))
            if is_user_file(frame.f_code.co_filename) or module.startswith(_CALLERS):
                break
            frames.append(frame)
            if frame.f_code not in self._functions:
                self._functions[frame.f_code] = _Function(frame)
        if frames or is_in_import:
            functions = [self._functions[frame.f_code] for frame in frames]
            is_chosen = is_in_import or not _is_named(path, _arguments_of(frames[-1]))
            reading = _Reading(functions, is_in_import, is_chosen)
            self._readings.setdefault(path, {})[tuple(functions)] = reading

    def hear_of_compiled(self, path: str) -> None:
        """A library's compiled code has read a file whose name is built into it."""
        self._readings[path] = {None: _Reading([], is_sure=True, is_chosen=True)}

    def note(self, reads: dict[str, Read], written: Container[str]) -> None:
        """Mark the kept reads of a call that has ended."""
        for path, readings in list(self._readings.items()):
            read = reads.get(path)
            is_plain = read and read.sight.shape in (Shape.FILE, Shape.MISSING, Shape.UNSTEADY)
            if read and is_plain and path not in written and (found := _evidence(path, readings)):
                self.kept[path], read.is_kept = read.sight, found is _Evidence.CLEAR
        self.is_spent |= len(self.kept) > _MAX_KEPT
        self.forget()

    def forget(self) -> None:
        self._functions, self._readings = {}, {}

    def look_again(self) -> bool:
        """A call is about to start, with its files in the view. Return whether it may."""
        for path, sight in self.kept.items():
            now = self._viewer.sight(path, sights.status_of(path), whole=bool(sight.digest))
            self.is_spent |= now != sight and not (now.digest and now.digest == sight.digest)
        return not self.is_spent


READ_ONCE = ReadOnce()


def _evidence(path: str, readings: dict[object, _Reading]) -> _Evidence:
    if any(each.is_sure for each in list(readings.values())):
        return _Evidence.CLEAR
    return max(
        function.evidence(path, is_chosen=each.is_chosen)
        for each in list(readings.values())
        for function in each.functions
    )


def _is_importing(frame: FrameType) -> bool:
    spec = frame.f_globals.get("__spec__") if frame.f_code.co_name == "<module>" else None
    return getattr(spec, "_initializing", False)


def _attributes_of(holder: object) -> Any:
    if issubclass(type(holder), ModuleType | FunctionType) or not type(holder).__dictoffset__:
        return None
    try:
        return object.__getattribute__(holder, "__dict__")
    except (AttributeError, TypeError):
        return None


def _arguments_of(frame: FrameType) -> list[Any]:
    code = frame.f_code
    names = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    given: list[Any] = list(map(frame.f_locals.get, (*names, "args")))
    return [*given, *(each for item in given if type(item) in (list, tuple) for each in item)]


def _is_named(path: str, items: Any) -> bool:
    texts = (str(each) for each in list(items) if issubclass(type(each), str | PurePath))
    names = filter(None, (os.path.basename(text.rstrip("/")) for text in texts))
    return any(f"/{name}/" in f"{path}/" or f"/{name}." in path for name in names)
