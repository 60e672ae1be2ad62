"""A run line by line, beside an unfinished job of the same command.

It keeps no journal and puts no original back. So it stops before it updates a file that still holds
the job's update, which a resume would then take for the user's edit, and update once more.
"""

import os
import sys
from pathlib import Path
from typing import Any, NoReturn

from tessel.script.files import uses
from tessel.script.files.flags import Flag
from tessel.script.files.leftovers import differs
from tessel.script.files.log import Log
from tessel.script.files.names import parents
from tessel.script.files.stashes import exists, state_of
from tessel.script.link import JobStopped

_EVENTS = "open", "os.rename", "sqlite3.connect"


class UnfinishedJob:
    def __init__(self, journal: Log) -> None:
        self._journal = journal
        self._originals = {path: item for path, item in journal.originals.items() if item}
        self._updates: dict[str, set[str]] = {}  # By task.
        for use in set[uses.Use]().union(*journal.uses.values()):
            if use.kind in (uses.UPDATE, uses.UPDATE_AGAIN):
                self._updates.setdefault(use.by, set()).add(use.path)
        self._writes_sql = bool(journal.databases) and uses.Uses().writes_sql()
        self._read: set[str] = set()
        self._judged: set[str] = set()  # What these hold from now on is this run's own work.
        self._is_looking = False

    @classmethod
    def watch(cls, title: str) -> "UnfinishedJob | None":
        """Follow the script's uses of files from now on, if this folder has such a job."""
        directory = os.getcwd().rstrip("/") + "/"
        if not (notice := Flag(directory, title).read()):
            return None
        files = sorted(Path(os.fsdecode(notice.home)).glob(f"{notice.job}.*.log"), reverse=True)
        for file in files:
            if (journal := Log.parse(str(file), file.read_bytes())).originals:
                sys.addaudithook((job := cls(journal))._hear)
                return job
        return None

    def before_call(self, function: object, arguments: object) -> None:
        """Programs and compiled code write unseen, so this goes by what the task did in the job."""
        if updated := self._updates.get(uses.task_name(function)):
            from tessel.script.checking.check_files import paths_in  # It imports NumPy.

            for path in sorted(updated.intersection(paths_in(arguments))):
                self._before_update(path)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS or self._is_looking or sys.is_finalizing():
            return
        if event == "open":
            name, flags = arguments[0], arguments[2]
        elif event == "os.rename":
            name, flags = arguments[1], os.O_TRUNC
        else:
            name, flags = arguments[0], os.O_RDWR if self._writes_sql else os.O_RDONLY
        if not isinstance(name, str | bytes | os.PathLike) or "\0" in (name := os.fsdecode(name)):
            return
        if not self._original_of(path := os.path.realpath(name)):
            return
        if event == "open" and flags & os.O_RDWR and path in self._journal.databases:
            return  # SQLite opens it so even to read it.
        if not flags & (os.O_WRONLY | os.O_TRUNC):
            self._read.add(path)
        if flags & (os.O_WRONLY | os.O_RDWR | os.O_TRUNC) and path in self._read:
            self._before_update(path)
        elif flags & os.O_TRUNC and event == "open":
            self._judged.add(path)

    def _original_of(self, path: str) -> tuple[str, str] | None:
        """Return the path that was kept, at or above this one, and where this one's original is."""
        top = next(filter(self._originals.__contains__, (path, *parents(path))), None)
        return (top, self._originals[top] + path.removeprefix(top)) if top else None

    def _before_update(self, path: str) -> None:
        if not self._judged.isdisjoint((path, *parents(path))):
            return
        self._is_looking = True
        try:
            found = self._original_of(path)
            if found and exists(path) and self._is_jobs(found[0], path) and differs(found[1], path):
                _stop(path, found[1])
        finally:
            self._is_looking = False
        self._judged.add(path)

    def _is_jobs(self, top: str, path: str) -> bool:
        """Whether a path holds what the job left there, and has not been written anew since."""
        journal, inside = self._journal, path.removeprefix(top)
        if state_of(top) in journal.states.get(top, ()):
            return True
        traces = journal.traces.get(top, {})
        names = (name for name in traces if uses.is_within(name, inside) and exists(top + name))
        return any(traces[name].is_intact(top + name) for name in names)


def _stop(path: str, original: str) -> NoReturn:
    fix = f"copy its original back from {original}" if exists(original) else "move it away"
    raise JobStopped(
        f"this run would update {path} twice: an unfinished job of this command has updated it, and"
        f" --sequential and --check put no file back. Resume the job without them, or first {fix}."
        " To go on from the files as they are now, add --fresh"
    )
