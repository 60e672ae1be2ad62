"""Environment variables that one of the user's functions sets, perhaps in a task.

Such a change ends with its task. That is harmless until something else reads the variable, so each
process tells what the user's code sets and sees, and the script compares those in program order.
"""

import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from tessel.values import figures, hooks, workdir
from tessel.values.modules import is_user_file

#: Among the watched names, which no variable can have, if the user's code asks for a file's time.
TIMES = "=times"
_watched: set[str] = set()
_Plain: Any = type(os.environ)


class _Environment(_Plain):  # type: ignore[misc]
    def __getitem__(self, name: str) -> Any:
        if name in _watched and _is_read_by_user(name):
            hooks.tell("saw", name, os.fsdecode(os.environb.get(os.fsencode(name), b"\0")))
        return super().__getitem__(name)

    def __setitem__(self, name: str, value: str) -> None:
        super().__setitem__(name, value)
        _tell_change(name, value)

    def __delitem__(self, name: str) -> None:
        super().__delitem__(name)
        _tell_change(name, "\0")  # No variable can have this value.


def watch(names: list[str]) -> None:
    figures.watch()
    if workdir.NAME in names:
        workdir.watch()
    _watched.update(names)
    if not all(name.startswith("=") for name in names):
        os.environ.__class__ = _Environment


def is_watched(name: str) -> bool:
    return name in _watched


def _tell_change(name: str, value: str) -> None:
    if name in _watched and any(is_user_file(frame.f_code.co_filename) for frame in _callers()):
        hooks.tell("set", name, value)


def _is_read_by_user(name: str) -> bool:
    """A copy of the whole environment is no read: the child that gets it may not care."""
    lookups = ("get", "getenv", "__contains__")
    frame = next(frame for frame in _callers() if frame.f_code.co_name not in lookups)
    # `dict(os.environ)` reads every variable from the user's own frame, which does not name it.
    return is_user_file(frame.f_code.co_filename) and name in frame.f_code.co_consts


def _callers() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals is not globals():
            yield frame
        frame = frame.f_back
