"""Having this process, and all that it starts, write a run's undo log. See `observer.h`."""

import ctypes
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from time import time_ns
from typing import Any, Literal

from tessel.intercept import layout, looked_up
from tessel.intercept.preload import loadable_name, loaded

#: A status, a link's own status, a read, a listing, or an opening to add or change.
How = Literal["a", "k", "r", "l", "w"]
NO_EFFECTS = "no-effects"  #: See `effects.c`.

_library = loaded()
_library.tessel_log_sight.restype = _library.tessel_log_next_step.restype = ctypes.c_long
for _name in (
    "is_joined",
    "look_on",
    "has_changed",
    "was_mapped",
    "was_cut",
    "makes_own_calls",
    "is_new",
):
    getattr(_library, f"tessel_log_{_name}").restype = ctypes.c_bool


def attach(run: str) -> None:
    """Start the logs in a run's folder, whose real path must have a name `.tessel-undo-*` in it.

    Exemptions come after this, and then `adopt`.
    """
    with paused():
        os.makedirs(f"{run}/items", 0o700, exist_ok=True)
        for name in *layout.LOGS, "table", "alive", NO_EFFECTS:
            with open(f"{run}/{name}", "wb") as file:
                file.write(layout.new_head() if name in layout.LOGS else b"")
        for path in f"{run}/log", run:
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        if error := _library.tessel_log_attach(os.fsencode(run), loadable_name()):
            raise OSError(error, os.strerror(error), run)


def adopt() -> None:
    """Keep what may be written through the process's functions, streams and mappings so far."""
    looked_up.redirect()
    _library.tessel_log_adopt_streams()
    _library.tessel_log_adopt_mappings()


def detach() -> None:
    """Take this process out of its run."""
    _library.tessel_log_detach()


def end_records(run: str) -> None:
    """If this process belongs to that run, which is fenced and sealed, have it log no more."""
    _library.tessel_log_end_records(os.fsencode(run))


def finish() -> None:
    """Let all of the run's processes go on unobserved."""
    _library.tessel_log_finish()


def is_observed() -> bool:
    """Whether this process belongs to a run, which may be that of a script above it."""
    return bool(_library.tessel_log_is_joined())


def pause(change: int) -> None:
    """While a thread's pauses add up to more than 0, it and what it starts are not observed."""
    _library.tessel_log_pause(change)


def _pausing(change: int, ignored: int) -> Any:
    kind = ctypes.PYFUNCTYPE(None, ctypes.c_int, *[ctypes.py_object] * ignored)
    return partial(kind(("tessel_log_pause", _library)), change)


class paused:
    """A signal's exception cannot leave it in force, for the reasons given at `hooks.unwatched`."""

    _begin, __exit__ = property(_pausing(1, 1)), staticmethod(_pausing(-1, 3))

    def __enter__(self) -> object:
        return self._begin


#: Add this to a thread's count. Above 0, the paths that it misses are no looks of the script's.
own_looks = ctypes.PYFUNCTYPE(None, ctypes.c_int)(("tessel_log_own_looks", _library))


def exempt(prefix: str) -> None:
    """Leave out the real paths that begin so. With a final slash, that includes the folder."""
    _library.tessel_log_add_rule(os.fsencode(prefix), False)


def watch_installed(folders: Iterable[str]) -> None:
    """Count the script's and its programs' changes in these. The list may only grow."""
    for number, folder in enumerate(folders):
        _library.tessel_log_watch_installed(number, os.fsencode(f"{folder}/"))


#: Returns that count. It keeps the interpreter's lock, and so is quick.
installed_changes = ctypes.PyDLL(None, handle=_library._handle).tessel_log_installed_changes


def track(prefix: str) -> None:
    """End the exemption of a shorter prefix."""
    _library.tessel_log_add_rule(os.fsencode(prefix), True)


def sync() -> None:
    if error := _library.tessel_log_sync():
        raise OSError(error, os.strerror(error))


def expect(paths: Iterable[str]) -> None:
    """Those of these names that are free are about to be taken. This takes one sync for all."""
    for path in paths:
        _library.tessel_log_expect(os.fsencode(path))
    _library.tessel_log_sync()


def expect_update(path: str) -> None:
    """An old file that was set aside is about to be replaced, which needs no record."""
    _library.tessel_log_expect_update(os.fsencode(path))


def set_mark(mark: int) -> None:
    """Give this thread's changes a mark of their own. With -1, they have the head's again."""
    _library.tessel_log_set_mark(ctypes.c_long(mark))


def next_step() -> int:
    """Keep the next changes apart from the last, as a new mark does. Return their place."""
    return int(_library.tessel_log_next_step())


def welcome_back(path: str, item: str) -> None:
    """A removed file is at a path again. Drop the other links that kept it, such as `item`."""
    _library.tessel_log_welcome_back(os.fsencode(path), os.fsencode(item))


def set_call(number: int) -> None:
    """Have the programs that this thread starts belong to a recorded call, or with 0 to none."""
    _library.tessel_log_set_call(ctypes.c_long(number))


def is_new(path: str) -> bool:
    """Whether this run has made a file, or keeps no originals any more."""
    return bool(_library.tessel_log_is_new(os.fsencode(path)))


def remember(path: str) -> None:
    """A file that was written out of sight is complete. Unseen changes of it are now others'."""
    _library.tessel_log_remember(os.fsencode(path))


def spare(path: str) -> None:
    """Keep a new file in the job's `calls` folder, if it is removed, replaced or emptied."""
    _library.tessel_log_spare(os.fsencode(path))


def look(path: str, how: How) -> None:
    """Note a look that the observer has not seen, such as a task's."""
    _library.tessel_log_look(os.fsencode(path), ord(how))


def declare(path: str, *, is_update: bool) -> None:
    """Note that a call has declared a path, whether or not it will ever be on disk."""
    _library.tessel_log_declare(os.fsencode(path), is_update, ctypes.c_long(time_ns()))


def sight(path: str, how: How, *, is_exempt: bool = False) -> int:
    """Return a digest of what such a look finds now, as recorded calls have it. 0 is nothing."""
    return int(_library.tessel_log_sight(os.fsencode(path), ord(how), is_exempt))


def makes_own_calls(library: str) -> bool:
    """Whether its code can change a file by a system call that passes no hook."""
    return bool(_library.tessel_log_makes_own_calls(os.fsencode(library)))


def changed_by_others(run: str, paths: Iterable[str], *, or_added: bool = True) -> list[str]:
    """Return those that are known not to be as a run left them, even if only added to.

    Without `or_added`, new files do not count, and nor do rows that follow the run's.
    Nothing is known on another machine, or to a process that belongs to a run.
    """
    with _looking_on(run) as can_tell:
        return [path for path in paths if can_tell and has_changed(path, or_added=or_added)]


def has_changed(path: str, *, or_added: bool = True) -> bool:
    """Ask the same about this process's own run."""
    return bool(_library.tessel_log_has_changed(os.fsencode(path), or_added))


def mapped(run: str, paths: Iterable[str]) -> list[str]:
    """Return those that a run has had in a writable mapping."""
    with _looking_on(run) as can_tell:
        return [p for p in paths if can_tell and _library.tessel_log_was_mapped(os.fsencode(p))]


def cut_short(run: str, paths: Iterable[str]) -> list[str]:
    """Return those in a write to which a process of a run has died."""
    note_ended_programs(run)
    with _looking_on(run) as can_tell:
        return [p for p in paths if can_tell and _library.tessel_log_was_cut(os.fsencode(p))]


def note_ended_programs(run: str) -> None:
    """Unseen changes of their files are others' from now on."""
    with _looking_on(run) as can_tell:
        if can_tell:
            _library.tessel_log_end_dead_outlets()


@contextmanager
def _looking_on(run: str) -> Iterator[bool]:
    with paused():
        can_tell = _library.tessel_log_look_on(os.fsencode(run))
        try:
            yield can_tell
        finally:
            if can_tell:
                detach()
