"""Removing what a job no longer needs from its stores."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from tessel.intercept import observer
from tessel.intercept.layout import HEAD_BYTES
from tessel.intercept.preload import loaded
from tessel.system.removal import discard_folder, remove
from tessel.undo import asides, files, flags, stores
from tessel.undo.choices import Notify
from tessel.undo.jobs import Index, Job, LoggedRun, State, locked
from tessel.undo.records import Head, Kind
from tessel.undo.saving import Saver
from tessel.undo.survivors import TAKEN

SCRATCH = "scratch"  #: A folder in each of a run's stores.
LITTER = "litter"  #: A list of paths outside them.
_LIVE_ONLY = "table", "steps", "calls", "beat.next"  # In a run's folder.


def sweep(run: LoggedRun) -> None:
    """Remove Tessel's own temporary paths, however a run has ended.

    Each run has the same litter, so one that has been replaced leaves that to the next.
    """
    paths = [f"{store}/{SCRATCH}" for store in (run.folder, *run.other_stores())]
    if not files.exists(f"{run.folder}/{TAKEN}"):
        paths += run.noted(LITTER)
    for path in paths:
        with suppress(OSError):
            remove(path)


def shrink(run: LoggedRun) -> None:
    """Remove what only a live run could use, once it is sealed."""
    observer.end_records(run.folder)  # A withdrawn run seals itself, and still maps its log.
    for name in _LIVE_ONLY:
        Path(run.folder, name).unlink(missing_ok=True)
    os.truncate(run.log.file, HEAD_BYTES + run.log[Head.LENGTH])
    if run.log[Head.GAVE_UP]:
        return
    images = {each.other for each in run.records() if each.kind in (Kind.OLD, Kind.SIZE)}
    for folder in (f"{store}/items" for store in (run.folder, *run.other_stores())):
        for path in {f"{folder}/{name}" for name in files.names_in(folder)} - images:
            os.unlink(path)


def remove_job(index: Index, notify: Notify, *, but_for: str = "") -> None:
    """Take down a finished job's flag, and remove its stores. The file `but_for` may stay."""
    saver = Saver(index.id)
    for run in (each for each in index.logged() if each.entry.state != State.UNDONE):
        for item, path in asides.waiting(run).items():
            saver.drop(item, path)
    saver.report(notify)
    with suppress(FileNotFoundError):
        flags.take_down(Job(index.directory, index.title))
    for store in {store for run in index.logged() for store in run.other_stores()}:
        discard_folder(store)
        _remove_if_empty(os.path.dirname(store))
    os.unlink(f"{index.folder}/index")
    files.sync([index.folder])
    for path in (f"{index.folder}/{name}" for name in files.names_in(index.folder)):
        if files.is_folder(path):
            discard_folder(path)
        elif path != but_for:
            Path(path).unlink(missing_ok=True)
    _remove_if_empty(index.folder)


def remove_if_unused(folder: str) -> None:
    """Remove a job's store if it holds only its lock."""
    if files.names_in(folder) == ["lock"]:
        with locked(folder):
            if files.names_in(folder) == ["lock"]:
                os.unlink(f"{folder}/lock")
        _remove_if_empty(folder)


def _remove_if_empty(folder: str) -> None:
    with suppress(OSError):
        os.rmdir(folder)
        os.rmdir(stores.root_of(folder))


class _StreamFunctions(ctypes.Structure):
    _fields_ = [(name, ctypes.c_void_p) for name in ("read", "write", "seek", "close")]


def remove_at_exit(file: str) -> None:
    """Remove the last file of a job's store, and the store, as this process ends."""
    _as_last_act(loaded().tessel_log_remove_after_exit, file)


def seal_before_return(run: LoggedRun) -> None:
    """Have this process's parent hear of its exit only when the watcher is done with the files."""
    _as_last_act(loaded().tessel_log_seal_before_return, run.folder)


def _as_last_act(function: Any, path: str) -> None:
    """Have a function of `witness.c` called with a path as this process ends.

    Finalizers, exit handlers and destructors can take any time, and a kill among them must find the
    step not taken. Only the flushing of streams comes after those, so this is a stream's `write`.
    """
    library = ctypes.CDLL("libc.so.6")
    library.strdup.restype = library.fopencookie.restype = ctypes.c_void_p
    functions = _StreamFunctions(write=ctypes.cast(function, ctypes.c_void_p))
    cookie = ctypes.c_void_p(library.strdup(os.fsencode(path)))
    library.fputc(0, ctypes.c_void_p(library.fopencookie(cookie, b"w", functions)))
