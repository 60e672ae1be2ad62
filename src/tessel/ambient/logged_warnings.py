"""Warnings that go to the log, by `logging.captureWarnings`.

Python shows a warning once for each line, and forgets what it has shown when the filters change.
Each process has its own memory of that. So a task starts with none, and tells what it shows and
when it changes the filters. `script.printing.repeats` hides what line by line would be a repeat.
"""

import functools
import logging
import sys
import traceback
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tessel.ambient.warned import ALWAYS, actions_for
from tessel.values import hooks
from tessel.values.modules import is_user_file

_module: Any = warnings
_NAMES = [
    name for name in ("_filters_mutated", "_filters_mutated_lock_held") if name in vars(warnings)
]
_forget = vars(warnings)[_NAMES[0]]
_OWN_FOLDER = f"{Path(__file__).parents[1]}/"
#: What the running task has told since it last showed a warning, with None for that.
told: list[str | None] = []
#: In the script, told of each change of the filters. It may be on any thread.
on_change: Callable[[], None] = lambda: None  # noqa: E731


def watch() -> None:
    if _is_captured():
        _wrap()


def end_task() -> None:
    if told:
        _forget()
        told.clear()


def _is_captured() -> bool:
    return vars(logging)["_warnings_showwarning"] is not None


@functools.cache
def _wrap() -> None:
    for name in _NAMES:
        setattr(warnings, name, functools.partial(_change, getattr(warnings, name)))
    if hooks.in_worker:
        _module._showwarnmsg = functools.partial(_show, _module._showwarnmsg)


def _change(original: Callable[[], None]) -> None:
    original()
    if not hooks.in_worker:
        on_change()
    elif _is_captured() and "" not in told:
        frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
        importing = (each for each in frames if each.f_code.co_name == "<module>")
        names = (str(each.f_globals.get("__name__")) for each in importing)
        module = next((name for name in names if name != "__main__"), "")
        if module not in told and any(is_user_file(each.f_code.co_filename) for each in frames):
            told.append(module)
            hooks.tell("filters changed", module)


def _show(original: Callable[[Any], None], warning: warnings.WarningMessage) -> None:
    is_logged = warnings.showwarning is vars(logging)["_showwarning"]
    # Such a name may stand for many places.
    is_placed = not warning.filename.startswith(("<", _OWN_FOLDER))
    if not (is_logged and is_placed) or not ALWAYS.isdisjoint(actions_for(warning)):
        return original(warning)
    told[:] = [None]
    category = warning.category.__qualname__
    hooks.tell("showing", str(warning.message), category, warning.filename, warning.lineno)
    try:
        return original(warning)
    finally:
        hooks.tell("shown")
