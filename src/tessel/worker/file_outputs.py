"""What a task does with its output files: those that it leaves open, and those that it adds to."""

import builtins
import gc
import io
import os
from collections.abc import Callable
from typing import Any

from tessel.values.finalizers import flush_open_files


class OpenFiles:
    """Finishes output files that a task left open, as the interpreter's exit would."""

    def __init__(self) -> None:
        self._known = 0
        self.unfinished = False  #: Whether an output may still be open, and so may change.

    def finish(self, is_output: Callable[[str], bool]) -> None:
        descriptors = os.listdir("/proc/self/fd")
        opened = descriptors if len(descriptors) > self._known else ()
        self.unfinished = any(map(is_output, map(_path_of, opened)))
        if self.unfinished:
            gc.collect()
            flush_open_files()
            descriptors = os.listdir("/proc/self/fd")
        self._known = len(descriptors)


class Appends:
    """Notices a task that appends to a WriteFile, and so expects the old content to be there.

    The functions are wrapped only while such a task runs. An audit hook would slow every task.
    """

    def __init__(self) -> None:
        self.found: set[str] = set()
        self._blank: set[str] = set()
        self._plain = open, os.remove, os.unlink
        self._wrapped = self._open, self._remove, self._remove

    def start(self, blank: set[str]) -> None:
        self._blank, self.found = blank, set()
        if blank:
            self._install(*self._wrapped)

    def stop(self) -> None:
        if os.remove is self._wrapped[1]:
            self._install(*self._plain)

    def _install(self, opener: Any, remove: Any, unlink: Any) -> None:
        builtins.open = io.open = opener
        os.remove, os.unlink = remove, unlink

    def _open(self, file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        if "a" in mode and not isinstance(file, int) and not os.path.lexists(file):
            self.found |= self._blank & {os.path.realpath(os.fsdecode(file))}
        return self._plain[0](file, mode, *args, **kwargs)

    def _remove(self, path: Any, **kwargs: Any) -> None:
        self._blank.discard(os.path.realpath(os.fsdecode(path)))
        self._plain[1](path, **kwargs)


def _path_of(descriptor: str) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{descriptor}")
    except OSError:
        return ""
