"""The working directory, if one of the user's functions changes it, perhaps in a task.

It is followed like one of `ambient.variables`: each process tells where the user's code goes,
and where it is whenever it depends on that.
"""

import functools
import os
import sys
from types import FrameType
from typing import Any

from tessel.values import hooks
from tessel.values.modules import is_user_file
from tessel.values.own_errors import watching

NAME = "=directory"  #: No variable can have this name.
#: By audit event: the positions of each path, and of the descriptor that it starts from.
_PATHS: dict[str, list[tuple[int, int | None]]] = {
    **{name: [(0, None)] for name in ("open", "os.listdir", "os.scandir", "os.chdir")},
    **{name: [(0, 1)] for name in ("os.remove", "os.rmdir")},
    "os.mkdir": [(0, 2)],
    "os.rename": [(0, 2), (1, 3)],
}
#: These stand between the user's code and the system.
_GO_BETWEENS = {
    *(("tessel.paths.hooks", name) for name in ("__call__", "_report")),
    *(("tessel.paths.watcher", name) for name in ("<lambda>", "_ask")),
}
_getcwd = os.getcwd
_is_watched = False


def watch() -> None:
    global _is_watched
    if not _is_watched:
        _is_watched = True
        sys.addaudithook(_hear)
        os.getcwd = _told_getcwd


def depend() -> None:
    if _is_watched:
        hooks.tell("saw", NAME, _getcwd())


def note_use(path: Any) -> None:
    if _is_watched and _is_relative(path) and _is_users_doing(through_libraries=True):
        depend()


@functools.wraps(_getcwd, assigned=("__name__", "__qualname__", "__doc__"))
def _told_getcwd() -> str:
    if _is_users_doing(through_libraries=False):
        depend()
    return _getcwd()


_told_getcwd.__module__ = "os"


def _hear(event: str, arguments: tuple[Any, ...], is_over: Any = sys.is_finalizing) -> None:
    if not is_over():  # The hook outlives this module's globals.
        with watching:
            _note(event, arguments)


def _note(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _PATHS:
        for path, folder in _PATHS[event]:
            if folder is None or arguments[folder] == -1:
                note_use(arguments[path])
        if event == "os.chdir" and _is_users_doing(through_libraries=True):
            _tell_move(arguments[0])
    elif event in ("os.system", "subprocess.Popen"):
        inherits = event == "os.system" or _is_relative(arguments[2])
        if inherits and _is_users_doing(through_libraries=False):
            depend()


def _tell_move(path: Any) -> None:
    goal = f"/proc/self/fd/{path}" if isinstance(path, int) else os.fsdecode(path)
    if os.path.isdir(goal := os.path.realpath(os.path.join(_getcwd(), goal))):
        hooks.tell("set", NAME, goal)


def _is_relative(path: Any) -> bool:
    return path is None or (isinstance(path, str | bytes | os.PathLike) and not os.path.isabs(path))


def _is_users_doing(*, through_libraries: bool) -> bool:
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and frame.f_globals is globals():
        frame = frame.f_back
    while frame is not None:
        module = frame.f_globals.get("__name__") or ""
        package, name = module.partition(".")[0], frame.f_code.co_name
        if (module, name) in _GO_BETWEENS:
            pass
        elif package in ("tessel", "importlib", "linecache") or "rmtree" in name:
            return False
        elif package not in sys.stdlib_module_names:
            if is_user_file(frame.f_code.co_filename):
                return True
            if not through_libraries:
                return False
        frame = frame.f_back
    return False
