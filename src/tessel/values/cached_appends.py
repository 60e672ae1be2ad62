"""The files that a cached function adds to in a worker. Each worker that fills it adds again."""

import contextlib
import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from tessel.values.bytecode import summarize
from tessel.values.modules import is_user_file

_WRITING = {"write", "writelines", "writerow", "writerows", "to_csv", "savetxt", "dump", "file"}
_LOCKING = {"flock", "lockf"}
_watchers: list[list[str]] = []


@contextlib.contextmanager
def watching() -> Iterator[list[str]]:
    _watchers.append([])
    try:
        yield _watchers[-1]
    finally:
        _watchers.pop()


def on_open(path: Any, _: Any, flags: int) -> None:
    """Take the audit event. A look at the file's size would count as the task's read of it."""
    if not (_watchers and flags & os.O_APPEND) or isinstance(path, int):
        return
    frame: FrameType | None = sys._getframe()
    while frame is not None and not is_user_file(frame.f_code.co_filename):
        if frame.f_globals.get("__name__") == "logging":  # The script writes each record, once.
            return
        frame = frame.f_back
    words = summarize(frame.f_code).words if frame else frozenset()
    name = os.path.abspath(os.fsdecode(path))
    if words & _WRITING and not words & _LOCKING and not name.startswith(("/dev/", "/proc/")):
        _watchers[-1].append(name)
