"""Environment variables. Import it before the script's first line, to see `os.putenv`.

A task's change ends with its task. That is harmless until something else reads the variable, so
each process tells what is set and seen, and the script compares those in program order.
"""

import ctypes
import itertools
import os
import re
import sys
import time
from collections.abc import Iterator
from types import FrameType
from typing import Any

from tessel.ambient import figures, workdir
from tessel.ambient.tables import Table, announce
from tessel.values import hooks, origin
from tessel.values.modules import is_user_file

#: Among the watched names, which no variable can have, if the user's code asks for a file's time.
TIMES = "=times"
_watched: set[str] = set()
_direct: dict[str, Any] = {}  # What `os.putenv` and `os.unsetenv` have done behind `os.environ`.
#: What tasks' compiled code has set, which `os.environ` does not show. None if it has unset one.
unseen: dict[str, str | None] = {}
SETTERS = frozenset({"setenv", "putenv", "unsetenv"})  #: Of the C library.
_libc = ctypes.PyDLL(None)
_environ = ctypes.POINTER(ctypes.c_char_p).in_dll(_libc, "environ")
_Plain: Any = type(os.environ)


class _Environment(_Plain):  # type: ignore[misc]
    def __getitem__(self, name: str) -> Any:
        if name in _watched and _is_asked_for(name):
            _tell_read(name)
        return super().__getitem__(name)

    def __setitem__(self, name: str, value: str) -> None:
        super().__setitem__(name, value)
        _tell_change(name, value)

    def __delitem__(self, name: str) -> None:
        super().__delitem__(name)
        _tell_change(name, "\0")  # No variable can have this value.


def watch(names: list[str]) -> None:
    figures.watch()
    if workdir.NAME in names:
        workdir.watch()
    _watched.update(names)
    if not all(name.startswith("=") for name in names):
        if type(os.environ) is not _Environment:
            sys.addaudithook(_hear)
        os.environ.__class__ = _Environment


def is_watched(name: str) -> bool:
    return name in _watched


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    """A shell reads the variables that its command names."""
    if event == "os.system" or (event == "subprocess.Popen" and arguments[3] is None):
        for name in _watched.intersection(re.findall(r"\$\{?(\w+)", str(arguments))):
            _tell_read(name)


def _tell_read(name: str) -> None:
    hooks.tell("saw", name, os.fsdecode(os.environb.get(os.fsencode(name), b"\0")))


def _tell_change(name: str, value: str) -> None:
    if name in _watched and any(is_user_file(frame.f_code.co_filename) for frame in _callers()):
        hooks.tell("set", name, value)


def _is_asked_for(name: str) -> bool:
    """A copy of the whole environment is no read: the child that gets it may not care."""
    lookups = ("get", "getenv", "__contains__")
    frame = next(frame for frame in _callers() if frame.f_code.co_name not in lookups)
    # `dict(os.environ)` reads every variable from a frame that does not name it.
    if name not in frame.f_code.co_consts:
        return False
    # A library that looks as it is imported would line by line have been imported only once.
    importing = (each.f_code.co_filename.startswith("<frozen importlib") for each in _callers())
    return is_user_file(frame.f_code.co_filename) or not any(importing)


def _callers() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals is not globals():
            yield frame
        frame = frame.f_back


def read(_: Any = None) -> dict[str, str]:
    """Return the environment that a child program would get."""
    return {
        name: value for name, value in (dict(os.environ) | _direct).items() if value is not None
    }


def differences(old: dict[str, Any], new: dict[str, Any]) -> dict[str, str | None]:
    return {name: new.get(name) for name in sorted(old | new) if old.get(name) != new.get(name)}


def behind() -> tuple[dict[str, str], dict[str, str]]:
    """Return the environment as Python has it, and as the C library has."""
    entries: Iterator[bytes] = (_environ[at] for at in itertools.count()) if _environ else iter(())
    parts = (os.fsdecode(entry).partition("=") for entry in itertools.takewhile(bool, entries))
    return read(), {name: value for name, _, value in parts}


def set_since(before: tuple[dict[str, str], dict[str, str]]) -> dict[str, str | None]:
    """Return what compiled code has set since `behind`, but for libraries' private notes."""
    seen, actual = behind()
    return {
        name: value
        for name, value in differences(before[1], actual).items()
        if not name.startswith("_") and not before[0].get(name) != seen.get(name) == value
    }


def take_on(changes: dict[str, str | None]) -> None:
    """Do as compiled code has done in another process."""
    for name, value in changes.items():
        if value is None:
            _libc.unsetenv(os.fsencode(name))
        else:
            _libc.setenv(os.fsencode(name), os.fsencode(value), 1)
    unseen.update(changes)
    hooks.state_changed()


def undo_unseen() -> None:
    if unseen:
        seen = read()
        take_on({name: seen.get(name) for name in unseen})
        unseen.clear()


def _write(_: Any, name: str, value: str | None) -> None:
    if value is None:
        os.environ.pop(name, None)
        os.unsetenv(os.fsencode(name))
    else:
        os.environ[name] = value
    if name == "TZ":
        time.tzset()


def _note(name: Any, value: Any = None) -> None:
    _direct.pop(os.fsdecode(name), None)
    unseen.pop(os.fsdecode(name), None)
    if type(name) is str and name != origin.FORTRAN_UNBUFFERED:  # `os.environ` passes bytes.
        _direct[name] = value and os.fsdecode(value)


TABLE = Table("os", read, _write)
announce(os, "putenv", "unsetenv", then=_note)
