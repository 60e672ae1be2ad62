"""Whether a done task that asked for a folder's time would now be told another.

A folder's time changes with each name that the job makes there, and again with the undo. An
uninterrupted run would not have seen that, so only a stranger's change counts. The same goes for
the change time of a file that the undo has restored, by which a large one is known.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from itertools import filterfalse
from pathlib import Path

from tessel.intercept import observer
from tessel.undo import files, seals, stores
from tessel.undo.choices import Notify
from tessel.undo.jobs import Index, LoggedRun
from tessel.undo.metadata import set_time
from tessel.undo.records import Kind, changed_paths

_MOST_NAMED = 3
_PUT_BACK = "put-back"
_LIST = "folders"  # A run's: those that it changed, and those of them that a stranger did later.
_RESTORED = "restored"  # A run's: the inode and change time of each file, as its undo left it.


def note_before_undo(run: LoggedRun) -> None:
    if not files.exists(run.log.file):
        return
    paths, end = changed_paths(run.records()), seals.last_active_ns(run)
    if put_back := files.status_of(f"{run.index.folder}/{_PUT_BACK}"):
        end = max(end, put_back.st_mtime_ns)
    own = sorted(
        filter(files.is_folder, {*paths, *map(os.path.dirname, paths), run.index.directory})
    )
    later = [path for path in own if (each := files.status_of(path)) and each.st_ctime_ns > end]
    run.note(_LIST, [own, later])


def note_restored(run: LoggedRun, paths: Iterable[str]) -> None:
    found = filter(None, map(files.status_of, paths))
    with suppress(OSError):  # On a full disk, their readers run again.
        run.note(_RESTORED, [(each.st_ino, each.st_ctime_ns) for each in found])


def restore(run: LoggedRun) -> None:
    """This run has just been undone. Give folders the times that it had been told."""
    records, began = run.records(), run.entry.began_ns
    told = {e.path: e.c for e in reversed(records) if e.kind == Kind.PRESENT and 0 < e.c < began}
    changed = changed_paths(records)
    strangers = {run.relocate(path) for _, later in run.noted(_LIST) for path in later}
    folders = told.keys() & set(map(os.path.dirname, changed)) - strangers
    for folder in filter(files.is_folder, folders):
        others = {f"{folder}/{name}" for name in files.names_in(folder)} - changed
        found = map(files.status_of, filterfalse(stores.is_inside, others))
        if not any(each and each.st_ctime_ns > began for each in found):
            with suppress(OSError):
                set_time(folder, told[folder])


def note_put_back(index: Index) -> None:
    """A dry run has just restored the job's files, which is no stranger's change."""
    Path(index.folder, _PUT_BACK).touch()


class FolderTimes:
    def __init__(self, run: LoggedRun, notify: Notify) -> None:
        self._run, self._notify, self._told = run, notify, set[str]()

    def is_outdated(self, folder: str, *, is_sure: bool) -> bool:
        """Take one that has another time than a done task found, and whether that has read it."""
        if folder in self._own:
            return False
        if not (is_sure or folder in self._told) and len(self._told) < _MOST_NAMED:
            self._told.add(folder)
            self._notify(
                f"{folder} has another time than when a done task's program looked at it. The task"
                " is skipped. If its result depends on that time, add --fresh"
            )
        return is_sure

    def was_restored(self, status: os.stat_result) -> bool:
        return (status.st_ino, status.st_ctime_ns) in self._restored

    @cached_property
    def _restored(self) -> set[tuple[int, ...]]:
        with observer.paused():
            notes = [note for run in self._run.index.logged() for note in run.noted(_RESTORED)]
        return {tuple(each) for note in notes for each in note}

    @cached_property
    def _own(self) -> set[str]:
        own, others = set[str](), set[str]()
        with observer.paused():
            for run in self._run.index.logged():
                for changed, later in run.noted(_LIST):
                    own.update(map(run.relocate, changed))
                    others.update(map(run.relocate, later))
        return own - others
