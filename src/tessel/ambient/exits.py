"""Exit handlers that tasks register. Line by line they run at the script's end, so they go there.

One that a library registers as it is imported, or for its own globals, is about this process.
"""

import atexit
import io
import sys
from collections.abc import Callable
from typing import Any

from tessel.ambient import patches
from tessel.values import codec, hooks
from tessel.values.modules import is_user_file

#: Those of the running task.
handlers: list[tuple[Callable[..., Any], tuple[Any, ...], dict[str, Any]]] = []
_register, _unregister = atexit.register, atexit.unregister


def register(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    caller = sys._getframe(1).f_code
    if is_user_file(caller.co_filename) or (args and caller.co_name != "<module>"):
        handlers.append((function, args, kwargs))
    return _register(function, *args, **kwargs)


def unregister(function: Any, /) -> None:
    handlers[:] = [handler for handler in handlers if handler[0] != function]
    _unregister(function)


def watch() -> None:
    atexit.register, atexit.unregister = register, unregister


def end_task() -> None:
    for handler in handlers:
        if patches.can_travel(handler):
            hooks.tell("at exit", b"".join(codec.encode([handler])))
        elif (
            isinstance(file := getattr(handler[0], "__self__", None), io.IOBase) and not file.closed
        ):
            file.flush()  # A later task may still write to it.
    handlers.clear()
