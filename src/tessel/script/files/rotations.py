"""Logs that a handler of `logging.handlers` has rotated, on any thread and unseen by the hooks.

The journal has the files that each rotation found. Before a resumed run cuts such a log back, its
parts are joined again, and older backups get their names back.
"""

import functools
import os
import shutil
import sys
from collections.abc import Callable
from contextlib import suppress
from os import lstat  # By name, because the one in `os` gets wrapped.
from typing import Any

from tessel.script.files.hooks import unwatched
from tessel.script.files.journal import Journal
from tessel.script.files.stashes import exists, sync_trees

_journals: dict[int, Journal] = {}  # By process, since a fork's rotations are not the script's.


def watch(journal: Journal) -> None:
    """Call this as the script opens a file to add to it."""
    _journals[os.getpid()] = journal
    module = sys.modules.get("logging.handlers")
    for name in "RotatingFileHandler", "TimedRotatingFileHandler":
        if (cls := getattr(module, name, None)) and not hasattr(cls.doRollover, "__wrapped__"):
            cls.doRollover = _noting(cls.doRollover)


def _noting(rotate: Callable[[Any], None]) -> Any:
    @functools.wraps(rotate)
    def noting(handler: Any) -> None:
        is_asked = not unwatched.depth and sys._getframe(1).f_code.co_name != "emit"
        with unwatched:
            path = os.path.realpath(handler.baseFilename)
            journal = None if is_asked else _journals.get(os.getpid())
            if journal and journal.is_open and not journal.is_sealed and path in journal.ends:
                with suppress(OSError):
                    backups = {} if path in journal.rotations else _backups(path)
                    journal.record("rotated", path, [[_identity(path)], backups])
                return rotate(handler)
        return rotate(handler)

    return noting


def undo(journal: Journal, path: str) -> None:
    """Leave the log as if it had never been rotated, if all its parts are still there."""
    (parts, older), now = journal.rotations[path], _backups(path)
    journal.record("unrotated", path)
    journal.sync()
    if not (now.keys() >= set(parts) and exists(path)):
        return
    files = [now[part] for part in parts]
    if not journal.ends[path].is_start_of(files[0]):
        return
    with open(draft := journal.temporary(os.path.dirname(path)), "wb") as whole:
        for file in *files, path:
            with open(file, "rb") as part:
                shutil.copyfileobj(part, whole)
    shutil.copymode(files[0], draft)
    sync_trees([draft])
    os.rename(draft, path)
    for file in files:
        os.unlink(file)
    # Each has moved to a higher number, so the lowest goes first.
    for key in sorted(older.keys() & now.keys(), key=lambda key: (len(now[key]), now[key])):
        if not exists(older[key]):
            os.rename(now[key], older[key])


def _backups(path: str) -> dict[str, str]:
    """Return the files whose names begin as the log's does, by identity."""
    folder, name = os.path.split(path)
    found, stem = {}, os.path.splitext(name)[0]
    for other in os.listdir(folder):
        if other.startswith(stem) and other != name:
            with suppress(FileNotFoundError):
                found[_identity(f"{folder}/{other}")] = f"{folder}/{other}"
    return found


def _identity(file: str) -> str:
    status = lstat(file)
    return f"{status.st_ino} {status.st_size} {status.st_mtime_ns}"
