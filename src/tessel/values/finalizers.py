"""What Python does for objects at their end, where Tessel has to do it or to hold it back.

In a worker, `__del__` must not run for a copy of an object that lives on, and must run for what a
task makes and drops. Copies of arguments and results become garbage between tasks. So that garbage
is collected before a task starts, and whatever dies from then until its end is the task's own.
"""

import functools
import gc
import io
import itertools
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from typing import Any

_BUFFERED = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
_ARCHIVES = (  # Outermost first, each with its attribute for the file.
    ("tarfile", "TarFile", "fileobj"),
    ("zipfile", "ZipFile", "fp"),
    ("gzip", "GzipFile", "fileobj"),
    ("bz2", "BZ2File", "_fp"),
    ("lzma", "LZMAFile", "_fp"),
)
_MOST_COLLECTIONS = 8  # A finalizer may make more garbage, even for ever.
_spared: set[int] = set()
is_sparing = False


def flush_open_files() -> None:
    flush_files_among(gc.get_objects())


def flush_files_among(objects: list[Any]) -> None:
    are_files = map(issubclass, map(type, objects), itertools.repeat(_BUFFERED))
    for item in itertools.compress(objects, are_files):
        with suppress(OSError, ValueError):
            item.flush()


def close_archives(descriptors: Collection[int]) -> None:
    """Close the standard library's archives on these files, which are unreadable until then."""
    archives = []
    for module, name, inner in _ARCHIVES:
        for item in instances(module, name):
            with suppress(AttributeError, OSError, ValueError):  # It is closed, or is in memory.
                archives += [item] if getattr(item, inner).fileno() in descriptors else []
    if archives:
        flush_open_files()  # Text may be on its way into one.
    for archive in archives:
        with suppress(AttributeError, OSError, ValueError):
            archive.close()


def instances(module: str, name: str) -> list[Any]:
    """Of a class, if its module has been imported."""
    cls = getattr(sys.modules.get(module), name, None)
    return [each for each in gc.get_objects() if _is_a(each, cls)] if cls else []


def _is_a(item: object, cls: type) -> bool:
    """An abstract class's own check allocates, and a collection would then reorder the garbage."""
    return type.__subclasscheck__(cls, type(item))


class Finalizer:
    """Stands for a user's `__del__`, which runs only from `begin_task` to `end_task`."""

    is_due = False

    def __init__(self, function: Any) -> None:
        self.function = function

    def __get__(self, instance: object, owner: type) -> Callable[..., Any]:
        method: Callable[..., Any] = self.function.__get__(instance, owner)
        return method if Finalizer.is_due or instance is None else lambda: None


def spare(value: Any) -> None:
    """Have `__del__` do nothing for this one object, whose class is a library's."""
    _hold_back(next(each for each in type(value).__mro__ if "__del__" in vars(each)))
    _spared.add(id(value))


@contextmanager
def sparing() -> Iterator[None]:
    """What is decoded meanwhile is a copy, as it always is in a worker."""
    global is_sparing
    outer, is_sparing = is_sparing, True
    try:
        yield
    finally:
        is_sparing = outer


@functools.cache
def _hold_back(cls: Any) -> None:
    original, spared = cls.__del__, _spared

    def finalize(self: Any) -> None:
        if id(self) in spared:
            spared.remove(id(self))
        else:
            original(self)

    cls.__del__ = finalize


def begin_task() -> None:
    _collect()
    Finalizer.is_due = True


def end_task() -> None:
    _collect()
    Finalizer.is_due = False


def _collect() -> None:
    for _ in range(_MOST_COLLECTIONS):
        if not gc.collect():
            return
