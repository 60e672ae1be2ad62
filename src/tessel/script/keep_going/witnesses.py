"""The code that a failure meets on its way out, and that must find the script as it then was."""

import contextlib
import traceback
from types import FrameType

from tessel.cpython import blocks
from tessel.cpython._stack import exit_at
from tessel.usercode.catchers import Catchers
from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import imported_names

#: Their managers leave no file that depends on what was done inside the `with`.
_HARMLESS = {"_io", "_thread", "threading", "tempfile", "warnings", "numpy", "tqdm", "rich"}
_HARMLESS_CLASSES = contextlib.chdir, contextlib.redirect_stdout, contextlib.redirect_stderr


def handler_around(frame: FrameType, catchers: Catchers) -> str:
    catcher = catchers.find(frame)
    return f"a `try` or `with` in {_name(catcher)} may catch the error" if catcher else ""


def cleanup_around(start: FrameType) -> str:
    """Name the first that would act on what later turns have done, or return ""."""
    for frame in (start, *(each for each, _ in traceback.walk_stack(start.f_back or start))):
        if sources.is_users(file := frame.f_code.co_filename):
            for cleanup in blocks.cleanups_around(frame.f_code, frame.f_lasti):
                if not (cleanup.depth and _is_harmless(exit_at(frame, cleanup.depth))):
                    what = "`with`" if cleanup.depth else "`finally`"
                    return f"the {what} at {file}:{min(cleanup.lines)} must see no later turn"
    if any("atexit" in imported_names(sources.tree_of(file)) for file in list(sources.texts)):
        return "the script's `atexit` handlers must see no later turn"
    return ""


def _is_harmless(leave: object) -> bool:
    cls = type(getattr(leave, "__self__", None))
    return cls in _HARMLESS_CLASSES or cls.__module__.partition(".")[0] in _HARMLESS


def _name(frame: FrameType) -> str:
    name = frame.f_code.co_name
    return frame.f_code.co_filename if name == "<module>" else f"{name}()"
