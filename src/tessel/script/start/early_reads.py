"""Files that the cells of a named notebook read or list before a first call starts its job.

The job learns of those reads as it starts, so that it keeps the originals. It starts no sooner,
since cells may yet choose its cluster, unless it has to put back the file that is being read.
A file that they read and then write anew is copied first, and that copy becomes its original.
"""

import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from traceback import walk_stack
from typing import Any

from tessel.script import engine
from tessel.script.files import hooks, uses
from tessel.script.files.flags import Flag
from tessel.script.start import startup
from tessel.values.modules import is_user_file

_MOST_COPIED_BYTES = 2**28  # In all.

_read: dict[str, None] = {}
_listed: dict[str, None] = {}
_written: set[str] = set()  # Cells that run again write these again, before the job starts.
_copies: dict[str, str] = {}
_handlers: dict[str, hooks.Handler] = {}
_room = _MOST_COPIED_BYTES


def watch(names: dict[str, Any]) -> None:
    """`names` are the cells' globals."""
    _handlers["open"] = lambda event: _before_open(_path_of(names, event[0]), event[2])
    for kind in "os.listdir", "os.scandir":
        _handlers[kind] = lambda event: _before_listing(_path_of(names, event[0] or "."))
    hooks.listen(_handlers)


def stop() -> None:
    hooks.stop_listening(_handlers)


def report(saw_rewrite: Callable[[str, str], None]) -> bool:
    """Tell the job that has just started. Return whether a read has started it."""
    for path in _listed:
        sys.audit("os.listdir", path)
    for path in *_read, *_copies:
        sys.audit("open", path, "r", os.O_RDONLY)
    is_for_read = any(
        frame.f_code is _start_if.__code__ for frame, _ in walk_stack(sys._getframe())
    )
    for path, copy in () if is_for_read else _copies.items():  # It may never make a call.
        saw_rewrite(path, copy)
    if _copies:
        with hooks.unwatched:
            _folder().cleanup()
    for table in _read, _listed, _copies:
        table.clear()
    return is_for_read


@cache
def _folder() -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory()


def _path_of(names: dict[str, Any], name: Any) -> str:
    """Return "" unless a cell has named a path."""
    if not isinstance(name, str | bytes | os.PathLike) or uses.is_importing():
        return ""
    if not any(frame.f_globals is names for frame, _ in walk_stack(sys._getframe())):
        return ""
    try:
        path, here = os.path.realpath(os.fsdecode(name)), os.path.join(os.getcwd(), "")
    except (OSError, TypeError, ValueError):
        return ""  # The operation itself will say what is wrong.
    is_hidden = "/." in "/" + (path + "/").removeprefix(here)  # Settings, and libraries' caches.
    return "" if is_hidden else path


def _before_open(path: str, flags: int) -> None:
    if flags & os.O_ACCMODE != os.O_RDONLY:
        _written.add(path)
        if path in _read and not flags & os.O_APPEND:
            _copy(path)
        _read.pop(path, None)
    elif path not in _written and os.path.isfile(path) and is_user_file(path):
        _read[path] = None
        _start_if(lambda flag: flag.may_concern(path))


def _before_listing(path: str) -> None:
    if os.path.isdir(path) and is_user_file(path + "/"):
        _listed[path] = None
        _start_if(_has_taken_inputs)


def _has_taken_inputs(flag: Flag) -> bool:
    names = (os.fsdecode(name) for name, _ in notice.witnesses) if (notice := flag.read()) else ()
    return not all(os.path.lexists(os.path.join(flag.directory, name)) for name in names)


def _copy(path: str) -> None:
    global _room
    with suppress(OSError):
        if (size := os.path.getsize(path)) <= _room:
            _room -= size
            _copies[path] = shutil.copy2(path, f"{_folder().name}/{len(_copies)}")


def _start_if(is_due: Callable[[Flag], bool]) -> None:
    is_main = threading.current_thread() is threading.main_thread()
    job, here = startup.notebook_options().job, os.path.join(os.getcwd(), "")
    if is_main and job and is_due(Flag(here, job)):
        hooks.unwatched.depth -= 1  # Or else the job would not hear the report.
        try:
            engine.get()
        finally:
            hooks.unwatched.depth += 1
