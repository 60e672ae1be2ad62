"""Why Python uses an undeclared path. `intercept/purposes.c` asks, as the system call is made.

To the view, `os.mkdir` and `os.makedirs(exist_ok=True)` are the same, and so are `getsize` and
`exists`. Whatever is not known to be the harmless one counts as the other.
"""

import ctypes
import os
import sys
from collections.abc import Callable
from contextlib import nullcontext
from threading import get_ident
from types import FrameType

from tessel.intercept.preload import LIBRARY
from tessel.values.own_errors import watching
from tessel.worker.files.table import CONTENT, FIRST_READ, LISTED_WHOLE, MISSED, Table

_PACKAGE = __name__.partition(".")[0]
_IMPORTING = _PACKAGE, "importlib", "_frozen_importlib_external", "zipimport"
PATH_MODULES = "genericpath", "posixpath", "pathlib"
_TESTS = {
    *("exists", "lexists", "isfile", "isdir", "islink", "realpath", "_joinrealpath"),
    *("is_file", "is_dir", "is_symlink", "resolve"),
}
_listeners: list[object] = []  # The library does not keep them alive.


def listen(
    on_read: Callable[[str, FrameType], None] | None,
    table: Table | None = None,
    on_listing: Callable[[str, FrameType], bool] = lambda folder, frame: False,
) -> None:
    """With no table there is no view, and every path is heard of."""
    readers: set[int] = set()  # Threads that are in `on_read`.

    def answer(event: str, path: bytes) -> bool:
        with watching:
            return answer_for(sys._getframe().f_back, event, path)
        return False

    def answer_for(frame: FrameType | None, event: str, path: bytes) -> bool:
        if frame is None or (thread := get_ident()) in readers:
            return False
        if event == LISTED_WHOLE:
            return on_listing(os.fsdecode(path), frame)
        if event == MISSED:
            return _makes_parents(frame)
        if event != FIRST_READ:
            return _is_content(frame) if event == CONTENT else _only_tests(frame)
        if on_read and _package_of(frame) not in _IMPORTING and not path.endswith(b".py"):
            readers.add(thread)
            try:
                with table or nullcontext():
                    on_read(os.fsdecode(path), frame)
            finally:
                readers.remove(thread)
        return False

    _listeners.append(listener := ctypes.py_object(answer))
    ctypes.PyDLL(LIBRARY).tessel_view_listen(on_read and listener, bool(on_read and not table))


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _only_tests(start: FrameType) -> bool:
    frame: FrameType | None = start
    while frame and _package_of(frame) in PATH_MODULES:
        if frame.f_code.co_name in _TESTS:
            return True
        frame = frame.f_back
    return False


def _past_path_modules(frame: FrameType) -> FrameType:
    while _package_of(frame) in PATH_MODULES and frame.f_code.co_name != "mkdir" and frame.f_back:
        frame = frame.f_back
    return frame


def _makes_parents(first: FrameType) -> bool:
    if (package := _package_of(frame := _past_path_modules(first))) == "os":
        return frame.f_code.co_name == "makedirs"
    return package == "pathlib" and bool(frame.f_locals.get("parents"))


def _is_content(first: FrameType) -> bool:
    """Whether a folder is made, or tested for on the way to that, by code that would take any."""
    frame = _past_path_modules(first)
    if (package := _package_of(frame)) not in ("os", "pathlib"):
        return package in (_PACKAGE, "tempfile") and frame is first
    is_for_parent = frame.f_back is not None and frame.f_back.f_code is frame.f_code
    return is_for_parent or bool(frame.f_locals.get("exist_ok"))
