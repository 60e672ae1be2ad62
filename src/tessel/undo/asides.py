"""Files that Tessel has set aside, while a task's output is awaited at their paths.

That is an observed rename, so a resume needs nothing more. But a run that is killed would leave
placeholders for the user to find, so its seal puts the files back.

A file's place in the store spells its path. So the rename is its own record, and needs no sync.
"""

import itertools
import os
import stat
from collections.abc import Container, Iterator
from contextlib import suppress

from tessel.system import renames
from tessel.undo import files, machines
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import BEGUN, Kind, Record

PLACEHOLDER = "/a-tessel-task-is-writing-this-path/call-tessel.sync-first"
FOLDER = "aside"  #: The one folder in a store in which the observer tracks changes.
LIST = "asides"  #: Of each path, and where its file went.
SPENT = "spent"  #: A list of the files whose paths have got their outputs.
_MIRROR = "from-"  # With a number, it stands for the root. The observer knows this name.
FOLLOWED = "followed"  #: A list of the files that went back to a folder with a new name.


def placeholder_for(item: str) -> str:
    """Return its target. That leads past the file, so a reader is told that nothing is there."""
    return f"{item}.absent{PLACEHOLDER}"


def is_placeholder(path: str) -> bool:
    try:
        return os.readlink(path).endswith(PLACEHOLDER)
    except OSError:
        return False


def place_for(path: str, folder: str) -> str:
    """Return a free place for a file, under a store's `FOLDER`."""
    name = "folder-" if files.is_folder(path) else _MIRROR  # It would pass for a part of the way.
    for number in itertools.count():
        if not files.exists(item := f"{folder}/{name}{number}{path}"):
            with suppress(FileExistsError, NotADirectoryError):
                os.makedirs(os.path.dirname(item), exist_ok=True)
                break
    return item


def log_unrecorded(run: LoggedRun) -> None:
    """After a loss of power, give a record to each file whose rename has outlived its own."""
    recorded = set[tuple[str, int]]()
    for each in (record for record in run.records() if record.kind == Kind.MOVED):
        recorded.discard((each.path, inode := 0 if run.is_copy else each.inode % 2**64))
        recorded.add((each.other, inode))
    folders = (f"{store}/{FOLDER}" for store in (run.folder, *run.other_stores()))
    mirrors = [f"{f}/{name}" for f in folders for name in files.names_in(f) if _MIRROR in name]
    lost = [
        Record(Kind.MOVED, item[len(mirror) :], status.st_ino, other=item)
        for mirror in mirrors
        for item, status in files.walk(mirror)
        if not stat.S_ISDIR(status.st_mode)
        and (item, 0 if run.is_copy else status.st_ino) not in recorded
    ]
    for each in lost:
        run.note(LIST, [each.path, each.other])
    if lost:
        run.log.append(lost)


def put_back(run: LoggedRun, done: set[str]) -> set[str]:
    """Do so after a run's end, as a change of that run. Return the paths that may have changed.

    `done` collects them as the run knew them, in case the folder moves and this is called again.
    """
    noted = {run.relocate(path): (path, item) for path, item in run.noted(LIST)}
    items = {path: run.relocate(item) for path, (_, item) in noted.items()}
    back = {
        path: status
        for path, item in items.items()
        if (status := files.status_of(item))
        and is_placeholder(path)
        and run.relocate(os.readlink(path)).startswith(item)  # Or it is another job's.
    }
    if back:
        run.log.append(
            Record(Kind.MOVED, noted[path][1], status.st_ino, other=noted[path][0], state=BEGUN)
            for path, status in back.items()
        )
    done.update(noted[path][0] for path in back)
    for path in back:
        with suppress(PermissionError):
            if is_placeholder(path) and files.is_folder(items[path]):
                os.unlink(path)
            os.rename(items[path], path)
    follow_renames(run)
    return set(map(run.relocate, done))


def waiting(run: LoggedRun) -> dict[str, str]:
    """Return the files in the store that nothing has replaced, each with its path."""
    spent = set(map(run.relocate, run.noted(SPENT)))
    items = {run.relocate(item): run.relocate(path) for path, item in run.noted(LIST)}
    return {item: path for item, path in items.items() if item not in spent and files.exists(item)}


def follow_renames(run: LoggedRun) -> dict[str, str]:
    """Put back those whose folders a stranger has renamed. Return any with no folder to go to."""
    strays = {item: path for item, path in waiting(run).items() if not files.exists(path)}
    for folder in filter(files.is_folder, _places_of(run.index.directory) if strays else ()):
        if machines.is_same(machines.identity_of(folder), run.index.identity):
            _replace_placeholders(run, folder, strays)
            break
    homeless = (item for item, path in strays.items() if not files.exists(os.path.dirname(path)))
    return {item: strays[item] for item in filter(files.exists, homeless)}


def _places_of(directory: str) -> Iterator[str]:
    yield directory
    yield from files.upwards(os.path.realpath("/proc/self/cwd"))
    for folder in itertools.takewhile(
        lambda each: not files.exists(each), files.upwards(directory)
    ):
        yield from renames.new_places(directory, folder)


def _replace_placeholders(run: LoggedRun, folder: str, items: Container[str]) -> None:
    """With no record of this, an undo leaves the files there."""
    for path, status in files.walk(folder):
        if stat.S_ISLNK(status.st_mode) and is_placeholder(path):
            item = os.readlink(path).removesuffix(placeholder_for(""))
            if item in items:
                with suppress(OSError):
                    os.rename(item, path)
                    run.note(FOLLOWED, item)
