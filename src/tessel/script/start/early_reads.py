"""Files that the cells of a named notebook read or list before a first call starts its job.

The job learns of those reads as it starts, so that it keeps the originals. It starts no sooner,
since cells may yet choose its cluster, unless it has to put back the file that is being read.
"""

import os
import sys
import threading
from collections.abc import Callable
from traceback import walk_stack
from typing import Any

from tessel.script import engine
from tessel.script.files import hooks, uses
from tessel.script.files.flags import Flag
from tessel.script.start import startup
from tessel.values.modules import is_user_file

_read: dict[str, None] = {}
_listed: dict[str, None] = {}
_written: set[str] = set()  # Cells that run again write these again, before the job starts.
_handlers: dict[str, hooks.Handler] = {}


def watch(names: dict[str, Any]) -> None:
    """`names` are the cells' globals."""
    _handlers["open"] = lambda event: _before_open(_path_of(names, event[0]), event[2])
    for kind in "os.listdir", "os.scandir":
        _handlers[kind] = lambda event: _before_listing(_path_of(names, event[0] or "."))
    hooks.listen(_handlers)


def stop() -> None:
    hooks.stop_listening(_handlers)


def report() -> bool:
    """Tell the job that has just started. Return whether a read has started it."""
    for path in _listed:
        sys.audit("os.listdir", path)
    for path in _read:
        sys.audit("open", path, "r", os.O_RDONLY)
    _read.clear()
    _listed.clear()
    return any(frame.f_code is _start_if.__code__ for frame, _ in walk_stack(sys._getframe()))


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


def _start_if(is_due: Callable[[Flag], bool]) -> None:
    is_main = threading.current_thread() is threading.main_thread()
    job, here = startup.notebook_options().job, os.path.join(os.getcwd(), "")
    if is_main and job and is_due(Flag(here, job)):
        hooks.unwatched.depth -= 1  # Or else the job would not hear the report.
        try:
            engine.get()
        finally:
            hooks.unwatched.depth += 1
