"""Files that Tessel has set aside, while a task's output is awaited at their paths.

That is an observed rename, so a resume needs nothing more. But a run that is killed would leave
placeholders for the user to find, so its seal puts the files back.
"""

import os
import stat
from contextlib import suppress

from tessel.undo import files
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import BEGUN, Kind, Record

PLACEHOLDER = "/a-tessel-task-is-writing-this-path/call-tessel.sync-first"
FOLDER = "aside"  #: The one folder in a store in which the observer tracks changes.
LIST = "asides"  #: Of each path, and where its file went.
FOLLOWED = "followed"  #: A list of the files that went back to a folder with a new name.


def placeholder_for(item: str) -> str:
    """Return its target. That leads past the file, so a reader is told that nothing is there."""
    return f"{item}.absent{PLACEHOLDER}"


def is_placeholder(path: str) -> bool:
    try:
        return os.readlink(path).endswith(PLACEHOLDER)
    except OSError:
        return False


def put_back(run: LoggedRun) -> set[str]:
    """Do so after a run's end, as a change of that run. Return the paths that may have changed."""
    items = {run.relocate(path): run.relocate(item) for path, item in run.noted(LIST)}
    waiting = {
        path: status
        for path, item in items.items()
        if (status := files.status_of(item)) and is_placeholder(path)
    }
    if waiting:
        run.log.append(
            Record(Kind.MOVED, items[path], status.st_ino, other=path, state=BEGUN)
            for path, status in waiting.items()
        )
    for path in waiting:
        with suppress(PermissionError):
            if is_placeholder(path) and files.is_folder(items[path]):
                os.unlink(path)
            os.rename(items[path], path)
    gone = (item for path, item in items.items() if not files.exists(path))
    if strays := set(filter(files.exists, gone)):
        _follow_renames(run, strays)
    return set(waiting)


def _follow_renames(run: LoggedRun, items: set[str]) -> None:
    """A stranger has renamed their folders. With no record of this, an undo leaves them there."""
    for path, status in files.walk(run.index.directory):
        if stat.S_ISLNK(status.st_mode) and is_placeholder(path):
            item = os.readlink(path).removesuffix(placeholder_for(""))
            if item in items:
                with suppress(OSError):
                    os.rename(item, path)
                    run.note(FOLLOWED, item)
