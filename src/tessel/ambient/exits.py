"""Exit handlers that tasks register. Line by line they run at the script's end, so they go there.

One that a library registers as it is imported, or for its own globals, is about this process.
So is a method of a library's object, unless nothing but its registration holds that object.
"""

import atexit
import contextlib
import functools
import io
import re
import sys
import threading
import types
from collections.abc import Callable
from typing import Any

from tessel.ambient import patches
from tessel.ambient.installed import importing
from tessel.values import codec, hooks
from tessel.values.modules import is_user_file

_HANDLE = re.compile(r"fd|file|desc|sock|handle|ptr|pointer|addr|id$", re.IGNORECASE)
#: Those of the running task.
handlers: list[tuple[Callable[..., Any], tuple[Any, ...], dict[str, Any]]] = []
_own: list[functools.partial[Any]] = []  # Those that libraries have registered for this process.
#: Those of them that the running task has led to, and that are methods.
methods: list[functools.partial[Any]] = []
_register, _unregister = atexit.register, atexit.unregister


def register(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    caller = sys._getframe(1).f_code
    if is_user_file(caller.co_filename) or (args and caller.co_name != "<module>"):
        handlers.append((function, args, kwargs))
    elif not importing.is_any_under_way():
        _own.append(functools.partial(function, *args, **kwargs))
        methods.extend(_own[-1:] if type(function) is types.MethodType else ())
    return _register(function, *args, **kwargs)


def unregister(function: Any, /) -> None:
    handlers[:] = [handler for handler in handlers if handler[0] != function]
    _own[:] = [each for each in _own if each.func != function]
    _unregister(function)


def watch() -> None:
    atexit.register, atexit.unregister = register, unregister


def end_worker() -> bool:
    """Run the methods of objects whose thread may have yet to write. Say if any ran.

    Others mostly tidy up, which could pass for a late write.
    """
    due, _own[:] = [each for each in reversed(_own) if _has_thread(each.func)], []
    for handler in due:
        with contextlib.suppress(Exception):  # Python would only show it.
            handler()
    return bool(due)


def _has_thread(method: Any) -> bool:
    held = [owner := getattr(method, "__self__", None), *getattr(owner, "__dict__", {}).values()]
    return any(isinstance(each, threading.Thread) and each.is_alive() for each in held)


def _may_move(method: Any) -> bool:
    """Say whether no later task can reach its object, and the script can stand in for this process.

    The second reference is that of the call which counts them.
    """
    if sys.getrefcount(method.__self__) > 2 or hasattr(type(method.__self__), "__del__"):
        return False
    parts = getattr(method.__self__, "__dict__", {}).items()
    return not any(type(value) is int and _HANDLE.search(name) for name, value in parts)


def end_task() -> None:
    due = (each for each in methods if each in _own and _may_move(each.func))
    handlers[:0] = [(each.func, (), each.keywords) for each in due]
    methods.clear()
    for handler in handlers:
        if patches.can_travel(handler):
            hooks.tell("at exit", b"".join(codec.encode([handler])))
        elif (
            isinstance(file := getattr(handler[0], "__self__", None), io.IOBase) and not file.closed
        ):
            file.flush()  # A later task may still write to it.
    handlers.clear()
