"""Seeing what the standard library does with paths.

One audit hook reports nearly everything, just before it happens. The few functions that raise no
audit event (`os.stat` above all) or too vague a one (`os.open`) are wrapped. Compiled libraries are
made to raise the same events, by `tessel.intercept.libraries`.
"""

import ctypes
import functools
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from tessel.client.threads import is_own_thread
from tessel.intercept import libraries, observer
from tessel.paths import commands
from tessel.system import reading
from tessel.values import _audit, after_import

Handler = Callable[[tuple[Any, ...]], object]

#: Events that start another program, which may use any file and write to standard output.
SPAWNS = (
    "subprocess.Popen",
    "os.system",
    "os.exec",
    "os.fork",
    "os.forkpty",
    "os.posix_spawn",
    "_posixsubprocess.fork_exec",
    "tessel.process",
)

#: Brings a path up to date for a task to read, and says whether it may change again unseen.
before_snapshot: Callable[[str], bool] = lambda path: False  # noqa: E731

#: Logs and redirected output. Tessel writes them in program order, and so not past a failure.
ordered_paths: set[str] = set()

_handlers: dict[str, list[Handler]] = {}


class _Unwatched(threading.local):
    """Inside `with unwatched`, and on Tessel's own threads, nothing is reported.

    Python runs a signal's handler as a Python function starts, and after a call of a compiled one.
    Its exception there would leave the count up for good. So an attribute's look-up takes the count
    up, and compiled code takes it down.
    """

    _begin, __exit__ = property(_audit.enter), staticmethod(_audit.leave)
    depth = property(_audit.depth_of)

    def __init__(self) -> None:
        if is_own_thread():
            _audit.enter()

    def __enter__(self) -> object:
        return self._begin


_audit.tell_steps(ctypes.cast(observer.own_looks, ctypes.c_void_p).value or 0)
unwatched = _Unwatched()


@contextmanager
def watched() -> Iterator[None]:
    """For the script's own code, if that runs inside `unwatched`."""
    for _ in range(depth := unwatched.depth):
        _audit.leave()
    try:
        yield
    finally:
        for _ in range(depth):
            _audit.enter()


def _report(
    event: str, arguments: tuple[Any, ...], handlers: dict[str, list[Handler]] = _handlers
) -> None:
    # The hook outlives this module's globals, at the interpreter's exit.
    if event in handlers and not unwatched.depth:
        with unwatched:
            known = commands.started_by(event, arguments) if event in SPAWNS else None
            for name, given in commands.events_of(known) if known else ((event, arguments),):
                for handler in tuple(handlers.get(name, ())):
                    handler(given)


def is_asked_by_tooling(depth: int) -> bool:
    """Whether an event comes from the import system or from code shipping, not from the script."""
    frame: Any = sys._getframe(depth)
    while frame:
        module = frame.f_globals.get("__name__", "")
        if module.startswith(
            (
                "importlib",
                "_frozen_importlib",
                "tessel.values",
                "tessel.trees",
                "tessel.system.clocks",
                "tessel.launch",
            )
        ):
            return True
        if module.partition(".")[0] not in sys.stdlib_module_names and module != __name__:
            break
        frame = frame.f_back
    return False


class _Wrapped:
    """Stands in for a function of `os`. Not a function itself, which would bind as a method."""

    def __init__(self, name: str) -> None:
        self.__wrapped__ = function = getattr(os, name)
        self.__name__ = self.__qualname__ = name
        self.__module__, self.__doc__ = "os", function.__doc__
        self._report, self._event = _report, f"tessel.{name}"

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        self._report(self._event, (args[0] if args else kwargs.get("path"), kwargs.get("dir_fd")))
        return self.__wrapped__(*args, **kwargs)

    def __reduce__(self) -> str:
        return self.__name__


def _serve_libraries() -> None:
    if unwatched.depth:  # What this thread reports is done for the script.
        _audit.leave()
    libraries.serve()


def is_serving_libraries() -> bool:
    return threading.current_thread() is _server


_server = threading.Thread(target=_serve_libraries, name="tessel-libraries", daemon=True)


def _report_processes(module: Any) -> None:
    """No event tells of one that a fork server starts, or before Python 3.14 of a spawned one."""

    @functools.wraps(start := module.BaseProcess.start)
    def report_and_start(process: object) -> None:
        _report("tessel.process", ())
        start(process)

    module.BaseProcess.start = report_and_start


def _install() -> None:
    after_import.once("multiprocessing.process", _report_processes)
    _audit.install(_report)
    _server.start()
    libraries.listen()
    for event in "fcntl.lockf", "fcntl.fcntl", "sqlite3.connect":
        _audit.want(event)
        _handlers[event] = [lambda _: setattr(reading, "may_hold_locks", True)]
    os.register_at_fork(after_in_child=_handlers.clear)
    # Scripts, and `glob` from Python 3.13, may have taken the functions by name already.
    holders = [
        os,
        sys.modules.get("__main__"),
        getattr(sys.modules.get("glob"), "_StringGlobber", None),
    ]
    for name in "stat", "lstat", "access", "readlink", "open", "umask":
        function, wrapped = getattr(os, name), _Wrapped(name)
        for holder in holders:
            if getattr(holder, name, None) is function:
                setattr(holder, name, wrapped)
        for supported in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks:
            if function in supported:
                supported.add(wrapped)


def listen(handlers: dict[str, Handler]) -> None:
    """Call each handler before its event. A wrapped `os.x` raises "tessel.x" (path, dir_fd)."""
    if not isinstance(os.stat, _Wrapped):
        _install()
    for event, handler in handlers.items():
        _audit.want(event)
        _handlers.setdefault(event, []).append(handler)


def stop_listening(handlers: dict[str, Handler]) -> None:
    for event, handler in handlers.items():
        if handler in _handlers.get(event, ()):
            _handlers[event].remove(handler)
            if not _handlers[event]:
                del _handlers[event]
