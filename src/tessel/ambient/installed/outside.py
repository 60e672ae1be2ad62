"""What a call does beyond its process. A worker must never do that a second time."""

import contextlib
import os
import sys
import threading
from collections.abc import Iterator
from typing import Any

from tessel.ambient.installed import _around
from tessel.values._guard import open_files
from tessel.values.modules import is_user_file

_REMOTE = (
    *("socket.connect", "socket.send", "socket.bind", "subprocess.", "webbrowser."),
    *("os.system", "os.fork", "os.exec", "os.spawn", "os.posix_spawn", "os.kill"),
)
_ON_FILES = "os.remove", "os.rename", "os.link", "os.symlink", "os.truncate", "shutil."
_SYSTEM = "/proc/", "/sys/", "/dev/", "/etc/", "/usr/", "/lib"


class Effects:
    """Until `end`, on any thread. It passes over imports, which each process makes."""

    def __init__(self) -> None:
        self.acts = False  #: Whether it wrote a file, used the network, or ran a program or a task.
        self.read = ""  #: A file of the user's that it read.
        self.keeps = ""  #: A thread that is all it did, or what it left open for writing.
        self._written: set[str] = set()
        self._sockets: list[Any] = []
        self._outer = _around.listen(self._hear)
        under_way.append(self)

    def end(self) -> None:
        if self in under_way:
            under_way.remove(self)
            _around.listen(self._outer)
        self.keeps = "" if self.acts or self.read else self.keeps
        if any(each.fileno() >= 0 for each in self._sockets):
            self.keeps = "a connection"
        self.keeps = min(self._written and self._written & _open_paths(), default=self.keeps)
        self._sockets.clear()

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and isinstance(arguments[0], str | bytes | os.PathLike):
            self._hear_open(os.path.abspath(os.fsdecode(arguments[0])), arguments[2])
        elif event.startswith("_thread.start") and not _is_incidental():
            self.keeps = "a thread"
        elif event.startswith((*_REMOTE, *_ON_FILES)) and not _is_incidental():
            self.acts = True
            self._sockets += arguments[: event.startswith("socket.")]

    def _hear_open(self, path: str, flags: int) -> None:
        if path.startswith(_SYSTEM) or path.endswith(".py") or _is_incidental():
            return
        if _is_write(path, None, flags):
            self.acts = True
            self._written.add(os.path.realpath(path))
        elif is_user_file(path) and os.path.isfile(path):
            self.read = path


under_way: list[Effects] = []


def note_task() -> None:
    """A call that calls a task is an optimizer or the script's `main`, and may last for hours."""
    for effects in under_way[::-1]:
        effects.acts = True
        effects.end()


@contextlib.contextmanager
def forbidden() -> Iterator[None]:
    """Make any such effect an error. What compiled code does to files stays in a worker's view."""

    def refuse(event: str, arguments: tuple[Any, ...]) -> None:
        is_write = event == "open" and _is_write(*arguments)
        if (is_write or event.startswith((*_REMOTE, *_ON_FILES))) and not _is_incidental():
            raise PermissionError(f"it would act outside its process, by {event}")

    outer = _around.listen(refuse)
    try:
        yield
    finally:
        _around.listen(outer)


def _is_write(path: object, mode: object, flags: int) -> bool:
    return flags & os.O_ACCMODE != os.O_RDONLY and type(path) is not int and path != os.devnull


def _is_incidental() -> bool:
    """Say whether an event is an import's, or part of Tessel's work for the call."""
    if threading.current_thread().name.startswith("tessel"):
        return True
    frame: Any = sys._getframe()
    while frame.f_globals is globals():
        frame = frame.f_back
    while frame is not None and "__tessel__" not in frame.f_globals:
        module = frame.f_globals.get("__name__", "")
        if ".installed." in module:  # It makes the call.
            return False
        if module.startswith(("importlib._bootstrap", "tessel.")):
            return True
        frame = frame.f_back
    return False


def _open_paths() -> set[str]:
    """A listing by `os` would count as the script's own, and wait for its tasks."""
    return {path for path, _ in open_files(0)}
