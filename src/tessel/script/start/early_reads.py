"""Files that the cells of a named notebook read before its first call, which starts its job.

The job learns of those reads as it starts, so that it keeps the originals. It starts no sooner,
since cells may yet choose its cluster, unless it has to put back the file that is being read.
"""

import os
import sys
import threading
from traceback import walk_stack
from typing import Any

from tessel.script import engine
from tessel.script.files import hooks, uses
from tessel.script.files.flags import Flag
from tessel.script.start import startup
from tessel.values.modules import is_user_file

_read: dict[str, None] = {}
_written: set[str] = set()  # Cells that run again write these again, before the job starts.
_handlers: dict[str, hooks.Handler] = {}


def watch(names: dict[str, Any]) -> None:
    """`names` are the cells' globals."""
    _handlers["open"] = lambda event: _before_open(names, event[0], event[2])
    hooks.listen(_handlers)


def stop() -> None:
    hooks.stop_listening(_handlers)


def report() -> bool:
    """Tell the job that has just started. Return whether a read has started it."""
    for path in _read:
        sys.audit("open", path, "r", os.O_RDONLY)
    _read.clear()
    return any(frame.f_code is _before_open.__code__ for frame, _ in walk_stack(sys._getframe()))


def _before_open(names: dict[str, Any], name: Any, flags: int) -> None:
    if not isinstance(name, str | bytes | os.PathLike) or uses.is_importing():
        return
    if not any(frame.f_globals is names for frame, _ in walk_stack(sys._getframe())):
        return
    try:
        path, here = os.path.realpath(os.fsdecode(name)), os.path.join(os.getcwd(), "")
    except (OSError, TypeError, ValueError):
        return  # The operation itself will say what is wrong.
    if flags & os.O_ACCMODE != os.O_RDONLY:
        _written.add(path)
        _read.pop(path, None)
        return
    is_hidden = "/." in "/" + path.removeprefix(here)  # Settings, and libraries' caches.
    if is_hidden or path in _written or not (os.path.isfile(path) and is_user_file(path)):
        return
    _read[path] = None
    is_main = threading.current_thread() is threading.main_thread()
    if is_main and (job := startup.notebook_options().job) and Flag(here, job).may_concern(path):
        hooks.unwatched.depth -= 1  # Or else the job would not hear the report.
        try:
            engine.get()
        finally:
            hooks.unwatched.depth += 1
