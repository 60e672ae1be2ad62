"""Making the script's own use of a stream wait for the text that tasks still owe to it."""

import contextlib
import functools
import io
import os
import posix
import sys
from collections.abc import Callable, Iterator
from typing import Any

from tessel.paths import hooks

#: Flushing is not among them: what is owed is flushed as it arrives.
USES = frozenset(
    {"write", "writelines", "close", "detach", "fileno", "seek", "tell", "truncate"}
    | {"getvalue", "read", "readline", "readlines"}
)


class Guarded:
    """A stream's files: itself, or those that it holds, as a class that copies to a log does."""

    def __init__(
        self, stream: Any, wait: Callable[[], None], write: Callable[[str], bool] | None = None
    ) -> None:
        """`write` may take the stream's text in turn, and says whether it has."""
        self._stream, self._wait, self._write = stream, wait, write
        self._guards: list[tuple[dict[str, Any], str, Any, Any]] = []
        self._unbuffered: list[Any] = []
        self.statuses: list[os.stat_result] = []  #: Of those that are on a disk.
        for file in _files_of(stream):
            with contextlib.suppress(OSError, ValueError):
                self.statuses.append(os.fstat(file.fileno()))
                hooks.ordered_paths.add(posix.readlink(f"/proc/self/fd/{file.fileno()}"))
            with contextlib.suppress(TypeError, ValueError):  # It has no attributes, or is closed.
                self._guard(file)

    def release(self) -> None:
        """Otherwise a file would refer to itself, and not be flushed when the script drops it."""
        for names, name, guard, earlier in self._guards:
            if names.get(name) is guard:
                del names[name]
                names.update(earlier)
        for file in self._unbuffered:
            with contextlib.suppress(OSError, ValueError):
                file.reconfigure(write_through=False)
        self._guards, self._unbuffered, self.statuses, self._stream = [], [], [], None

    def _guard(self, file: Any) -> None:
        names = vars(file)
        for name in filter(functools.partial(hasattr, file), USES):
            earlier = {name: names[name]} if name in names else {}
            is_in_turn = name == "write" and file is self._stream
            names[name] = guard = functools.partial(self._use, getattr(file, name), is_in_turn)
            self._guards.append((names, name, guard, earlier))
        # A `csv.writer` has taken its `write` already, so its text is caught one level down.
        if type(file) is io.TextIOWrapper:
            if not file.write_through:
                file.reconfigure(write_through=True)
                self._unbuffered.append(file)
            self._guard(file.buffer)

    def _use(self, method: Any, is_in_turn: bool, /, *args: Any, **kwargs: Any) -> Any:
        if is_in_turn and self._write and args and type(args[0]) is str and self._write(args[0]):
            return len(args[0])
        self._wait()
        return method(*args, **kwargs)


def _files_of(stream: Any) -> Iterator[Any]:
    held = [stream] if isinstance(stream, io.IOBase) else getattr(stream, "__dict__", {}).values()
    for value in list(held):
        for item in value if type(value) in (list, tuple) else [value]:
            if issubclass(type(item), io.IOBase) and item not in (sys.__stdout__, sys.__stderr__):
                yield item


def watch_descriptor(wait: Callable[[], None]) -> None:
    """Wait before the script copies descriptor 1, or points it elsewhere."""

    def wrap(original: Any) -> Any:
        @functools.wraps(original)
        def copy(*args: Any, **kwargs: Any) -> Any:
            if 1 in (*args[:2], kwargs.get("fd"), kwargs.get("fd2")):
                wait()
            return original(*args, **kwargs)

        copy.__module__ = "os"
        return copy

    vars(os).update(dup=wrap(posix.dup), dup2=wrap(posix.dup2))
