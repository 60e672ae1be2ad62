"""Environment variables. Import it before the script's first line, to see `os.putenv`.

The script's own go with each call. What a task sets is residue: see `worker.variables` and
`script.residue.environment`. For the keys, see `intercept.variables`.
"""

import ctypes
import functools
import importlib.machinery
import os
import time
from collections.abc import Callable
from typing import Any

from tessel.ambient import figures, imported, workdir
from tessel.ambient.tables import Table, announce
from tessel.intercept import variables as touches
from tessel.intercept.variables import COMPILED, PYTHONS
from tessel.values import hooks, origin
from tessel.values._guard import Guard
from tessel.values.residue import Settings

#: Among the watched names, which no variable can have, if the user's code asks for a file's time.
TIMES = "=times"
#: The same, if tasks may set variables.
SET_BY_TASKS = "=variables"
_watched: set[str] = set()
_direct: dict[str, Any] = {}  # What `os.putenv` and `os.unsetenv` have done behind `os.environ`.
#: What the script's compiled code has set, which `os.environ` does not show. None has been unset.
unseen: dict[str, str | None] = {}
SETTERS = frozenset({"setenv", "putenv", "unsetenv"})  #: Of the C library.
#: Told the name before a read of `os.environ`, or "" before a listing.
on_read: Callable[[str], None] = functools.partial(touches.note, sets=False)
#: In the script, deals with the touches in the log.
on_capture: Callable[[], None] = lambda: None  # noqa: E731
#: In the script, comes before an extension module is loaded.
on_load: Callable[[], None] = lambda: None  # noqa: E731
#: In a worker, the names that the task has given to `setdefault` before any other read.
defaults: set[str] = set()
_libc = ctypes.PyDLL(None)
_Plain: Any = type(os.environ)
_data: dict[bytes, bytes] = vars(os.environ)["_data"]


class _Environment(_Plain):  # type: ignore[misc]
    def __getitem__(self, name: Any) -> Any:
        if touches.log.is_on and (encoded := self.encodekey(name)):
            on_read(os.fsdecode(encoded))
        return super().__getitem__(name)

    def __iter__(self) -> Any:
        on_read("")
        return super().__iter__()

    def __len__(self) -> Any:
        on_read("")
        return super().__len__()

    def __repr__(self) -> Any:
        on_read("")
        return super().__repr__()

    def __setitem__(self, name: Any, value: Any) -> None:
        _change(super().__setitem__, name, value)

    def __delitem__(self, name: Any) -> None:
        self[name]
        _change(super().__delitem__, name)

    def setdefault(self, name: Any, value: Any) -> Any:
        count = touches.log.count
        if name not in self and touches.log.count > count:
            defaults.add(os.fsdecode(name))
            _change(super().__setitem__, name, value, is_default=True)
        return super().setdefault(name, value)


def _change(method: Callable[..., None], name: Any, *value: Any, is_default: bool = False) -> None:
    if (touches.log.is_on or hooks.in_worker) and (modules := imported.importers()):
        before = both()
        if hooks.in_worker and touches.log.is_on:
            touches.note_walk()
        with touches.paused():
            method(name, *value)
        return imported.tell(modules[0], before, both())
    method(name, *value)
    if not is_default:
        defaults.discard(os.fsdecode(name))
    return touches.note(os.fsdecode(name), sets=True)


@functools.cache
def follow() -> None:
    """From now on, the log of touches has those of `os.environ`, and an import's are set apart."""
    os.environ.__class__ = os.environb.__class__ = _Environment
    loader = importlib.machinery.ExtensionFileLoader
    for name in "create_module", "exec_module":
        setattr(loader, name, _as_import(getattr(loader, name)))


def _as_import(load: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    @functools.wraps(load)
    def load_and_tell(loader: Any, given: Any) -> Any:
        on_load()
        before, count = _encoded(), touches.log.count
        try:
            return load(loader, given)
        finally:
            imported.note_reads(loader.name, touches.take_reads_since(count))
            if (after := _encoded()) != before:  # SciPy alone loads over a hundred.
                old, new = _decoded(*before), _decoded(*after)
                imported.tell(loader.name, *(_only_compiled(e, old, new) for e in (old, new)))

    return load_and_tell


def _only_compiled(settings: Settings, before: Settings, after: Settings) -> Settings:
    """Leave out what has changed in `os.environ` too, which tells of that itself."""
    return {
        key: value
        for key, value in settings.items()
        if before.get(PYTHONS + key[1:]) == after.get(PYTHONS + key[1:]) and not is_private(key[1:])
    }


def watch(names: list[str]) -> None:
    figures.watch()
    if workdir.NAME in names:
        workdir.watch()
    _watched.update(names)


def is_watched(name: str) -> bool:
    return name in _watched


def read(_: Any = None) -> dict[str, str]:
    """Return the environment that a child program would get, but for what is `unseen`."""
    seen = {os.fsdecode(name): os.fsdecode(value) for name, value in [*_data.items()]}
    return {name: value for name, value in (seen | _direct).items() if value is not None}


def differences(old: dict[str, Any], new: dict[str, Any]) -> dict[str, str | None]:
    return {name: new.get(name) for name in sorted(old | new) if old.get(name) != new.get(name)}


def both() -> Settings:
    """Return both environments, by key."""
    return _decoded(*_encoded())


def _encoded() -> tuple[list[bytes], dict[bytes, bytes]]:
    return touches.entries(), _data.copy()


def _decoded(compiled: list[bytes], pythons: dict[bytes, bytes]) -> Settings:
    parts = (os.fsdecode(entry).partition("=") for entry in compiled)
    found: Settings = {COMPILED + name: value for name, _, value in parts}
    return found | {PYTHONS + os.fsdecode(n): os.fsdecode(value) for n, value in pythons.items()}


def put(settings: Settings) -> None:
    """Do as another process has done. That is no touch."""
    with touches.paused():
        for key, value in settings.items():
            name = os.fsencode(key[1:])
            if key[0] == imported.MARK:
                continue
            if value is None:
                _data.pop(name, None) if key[0] == PYTHONS else _libc.unsetenv(name)
            elif key[0] == PYTHONS:
                _data[name] = os.fsencode(value)
            else:
                _libc.setenv(name, os.fsencode(value), 1)
        if COMPILED + "TZ" in settings:
            time.tzset()


def note_unseen(names: set[str]) -> None:
    """The script has set these in one of its environments."""
    seen, actual = read(), both()
    for name in names:
        unseen[name] = actual.get(COMPILED + name)
        if unseen[name] == seen.get(name) or is_private(name):
            del unseen[name]


def is_private(name: str) -> bool:
    """Say whether it is a compiled library's note to itself, if `os.environ` does not have it."""
    return name.startswith("__") or name == origin.FORTRAN_UNBUFFERED


def take_on(changes: dict[str, str | None]) -> None:
    """Give a worker what is `unseen` in the script."""
    put({COMPILED + name: value for name, value in changes.items()})
    unseen.update(changes)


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


def _keep(_: Any, guard: Guard) -> None:
    guard.expect_attribute(touches.log, "changes", touches.log.changes)


def _note(name: Any, value: Any = None) -> None:
    if hooks.in_worker and touches.log.is_on:  # The task's change will be undone.
        return
    _direct.pop(os.fsdecode(name), None)
    unseen.pop(os.fsdecode(name), None)
    if type(name) is str and name != origin.FORTRAN_UNBUFFERED:  # `os.environ` passes bytes.
        _direct[name] = value and os.fsdecode(value)


TABLE = Table("os", read, _write, keep=_keep)
announce(os, "putenv", "unsetenv", then=_note)
