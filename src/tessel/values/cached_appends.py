"""The files that a cached function adds to in a worker. Each worker that fills it adds again."""

import contextlib
import ctypes
import os
import sys
import threading
from collections.abc import Iterator
from types import FrameType
from typing import Any

from tessel.values import hooks
from tessel.values.bytecode import summarize
from tessel.values.modules import is_user_file

_WRITING = {"write", "writelines", "writerow", "writerows", "to_csv", "savetxt", "dump", "file"}
_LOCKING = {"flock", "lockf"}
#: A path, and whether it is tracked.
Append = tuple[str, bool]
_watchers: list[list[Append]] = []
#: By thread, the file that it opened last, if to add to it, and the count of opens before that.
_opening: dict[int, tuple[str, int]] = {}


def files_opened() -> int:
    """Return how many files that are not untracked the worker has opened."""
    return int(ctypes.pythonapi.tessel_view_opens()) if hooks.in_worker else 0


def _note_last_open(thread: int) -> None:
    """Call this after an open, since only the count shows whether the file is tracked."""
    name, before = _opening.pop(thread, ("", 0))
    if name and _watchers:
        _watchers[-1].append((name, files_opened() != before))


@contextlib.contextmanager
def watching() -> Iterator[list[Append]]:
    _note_last_open(threading.get_ident())
    _watchers.append([])
    try:
        yield _watchers[-1]
    finally:
        for thread in list(_opening):
            _note_last_open(thread)
        _watchers.pop()


def on_open(path: Any, _: Any, flags: int) -> None:
    """Take the audit event. A look at the file's size would count as the task's read of it."""
    if _opening:
        _note_last_open(threading.get_ident())
    if not (_watchers and flags & os.O_APPEND) or isinstance(path, int):
        return
    frame: FrameType | None = sys._getframe()
    while frame is not None and not is_user_file(frame.f_code.co_filename):
        if frame.f_globals.get("__name__") == "logging":  # The script writes each record, once.
            return
        frame = frame.f_back
    words = summarize(frame.f_code).words if frame else frozenset()
    name = os.path.abspath(os.fsdecode(path))
    if words & _WRITING and not words & _LOCKING:
        _opening[threading.get_ident()] = name, files_opened()
