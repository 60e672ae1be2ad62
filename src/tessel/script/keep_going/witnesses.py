"""The code that a failure meets on its way out, and that must find the script as it then was."""

import ast
import contextlib
import gc
import traceback
from types import FrameType, GeneratorType

from tessel.cpython import blocks
from tessel.cpython._stack import exit_at
from tessel.usercode.catchers import Catchers
from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import walk

#: Their managers leave no file that depends on what was done inside the `with`.
_HARMLESS = {"_io", "_thread", "threading", "tempfile", "warnings", "numpy", "tqdm", "rich"}
_AT_THE_END = "atexit", "excepthook", "__del__", "finalize"
_HARMLESS_CLASSES = contextlib.chdir, contextlib.redirect_stdout, contextlib.redirect_stderr


def handler_around(frame: FrameType, catchers: Catchers) -> str:
    catcher = catchers.find(frame)
    return f"a `try` or `with` in {_name(catcher)} may catch the error" if catcher else ""


def cleanup_around(start: FrameType) -> str:
    """Name the first that would act on what later turns have done, or return ""."""
    outer = [each for each, _ in traceback.walk_stack(start.f_back or start)]
    paused = (each.gi_frame for each in gc.get_objects() if type(each) is GeneratorType)
    for frame in (start, *outer, *filter(None, paused)):
        if sources.is_users(file := frame.f_code.co_filename):
            for cleanup in blocks.cleanups_around(frame.f_code, frame.f_lasti):
                if not (cleanup.depth and _is_harmless(exit_at(frame, cleanup.depth))):
                    what = "`with`" if cleanup.depth else "`finally`"
                    return f"the {what} at {file}:{min(cleanup.lines)} must see no later turn"
    for file in list(sources.texts):
        if name := _last_word(sources.tree_of(file)):
            return f"the `{name}` in {file} runs at the end, and must see no later turn"
    return ""


def _last_word(tree: ast.Module) -> str:
    """Name a way in which some code arranges to run as the script ends."""
    names = {
        getattr(node, field, "") for node in walk(tree) for field in ("attr", "name", "module")
    }
    names -= {"finalize"} if "weakref" not in names else set()
    return next((name for name in _AT_THE_END if name in names), "")


def _is_harmless(leave: object) -> bool:
    cls = type(getattr(leave, "__self__", None))
    return cls in _HARMLESS_CLASSES or cls.__module__.partition(".")[0] in _HARMLESS


def _name(frame: FrameType) -> str:
    name = frame.f_code.co_name
    return frame.f_code.co_filename if name == "<module>" else f"{name}()"
