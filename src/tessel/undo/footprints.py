"""What later runs have done about the paths that an undone run had changed.

A later run has *dealt with* such a path if it changed it, or removed or renamed a folder above it.
One that only looked for it has *missed* it. After an edit, a leftover returns only if no later run
could have *met* it in any way: then that run would have done the same with the leftover in place.
"""

import os
import stat
from collections.abc import Iterator

from tessel.undo import files, stores
from tessel.undo.jobs import LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.records import CHANGES, Kind, Look, Record, changed_paths

REMOVED = "removed"  #: In a run's folder: what its tasks removed, on disk or not.


class Footprint:
    """A path in a renamed folder counts under its first name too."""

    def __init__(self, later: list[LoggedRun], plan: Plan) -> None:
        self.undone = undone_paths(plan)
        self.read, self.new = set[str](), set[str]()
        self.removed = set[str]()  #: What the runs or their tasks made, and then took away.
        self._seen, self._listed, self._read_empty = set[str](), set[str](), set[str]()
        self._vacated, self._origins = set[str](), dict[str, str]()
        self._sought_elsewhere, records = set[str](), list[Record]()
        self._own_listed, self._claimed = set[str](), set[str]()  # Those count with all below them.
        # Folders with the runs' own files, and those of them that were then listed.
        self._filled, self._listed_late = set[str](), set[str]()
        self._last_new = Record(Kind.NEW, "")
        for run in later:
            records += run.records()
            self.removed.update(map(run.relocate, files.load(f"{run.folder}/{REMOVED}") or ()))
        self.touched = changed_paths(records)
        for record in records:
            self._add(record)
        for run in later:
            self._listed -= stores.temporary_folders(run.index.directory)
        self.touched |= self.removed
        self._vacated |= self.removed

    def has_dealt_with(self, path: str) -> bool:
        if not self.touched.isdisjoint(self._names(path)) or files.is_within(path, self.removed):
            return True
        if files.is_within(path, self._vacated) and path not in self._sought_elsewhere:
            return True
        if not files.exists(path):
            return False
        # SQLite moves this into the database only as the script exits.
        ahead = files.status_of(f"{path}-wal") if f"{path}-wal" in self.touched else None
        return files.is_within(path, self.new) or bool(ahead and ahead.st_size)

    def has_met(self, path: str, top: str) -> bool:
        """Ask about a leftover. `top` is it, or the highest folder that went with it."""
        if self.has_dealt_with(path) or files.is_within(path, self._claimed):
            return True
        undone = (each for each in files.upwards(path) if len(each) >= len(top))
        return any(each in self._seen or self._would_list(each) for each in undone)

    def redone(self) -> set[str]:
        """Return the undone paths that the runs have dealt with."""
        return {
            path
            for path, leftover in self.undone.items()
            if self.has_dealt_with(path) and not self._was_only_opened(path, leftover)
        }

    def perhaps_redone(self) -> set[str]:
        """Return those beside which the runs made other files, and then listed the folder.

        They may have been made again under other names, as by the time or by chance.
        """
        listed = self._listed_late | set(filter(files.names_in, self._own_listed))
        free = (path for path, item in self.undone.items() if item and not files.exists(path))
        return {p for p in free if next(filter(files.exists, files.upwards(p)), "") in listed}

    def missed(self, redone: set[str]) -> list[str]:
        """Return the others that a look or a listing would have met."""
        listed = self._listed - {each for path in redone for each in files.upwards(path)}

        def would_show(path: str) -> bool:
            absent = (each for each in files.upwards(path) if not files.exists(each))
            return any(each in self._seen or os.path.dirname(each) in listed for each in absent)

        return [p for p in self.undone.keys() - redone if p in self._seen or would_show(p)]

    def forget_looks_of(self, maker: "Footprint") -> None:
        """Leave out those that the undone run made too, and listings, which meet any file."""
        self._seen -= maker._seen
        self._listed.clear()

    def _would_list(self, path: str) -> bool:
        folder = os.path.dirname(path)
        return (folder in self._listed or folder in self._own_listed) and not files.exists(path)

    def _was_only_opened(self, path: str, leftover: str) -> bool:
        """Opening a file to add to has made it, and what was then read there was nothing."""
        status = files.status_of(path) if leftover and path in self._read_empty else None
        return bool(status and not status.st_size and os.lstat(leftover).st_size)

    def _add(self, record: Record) -> None:
        names = self._names(record.path)
        if record.kind in CHANGES:
            self.touched.update(names)
        if record.kind == Kind.NEW or (
            record.kind == Kind.DECLARED and record.path in self.touched
        ):
            self._filled.add(os.path.dirname(record.path))
        if (record.kind, record.a) == (Kind.LOOK, Look.LISTED) and record.path in self._filled:
            self._listed_late.add(record.path)
        if record.kind == Kind.OWN_LISTING:
            self._own_listed.update(names)
        elif record.kind == Kind.DECLARED:
            self._claimed.update(names)
        elif record.kind == Kind.LOOK:
            (self._listed if record.a == Look.LISTED else self._seen).update(names)
            if record.b < 0:
                self._sought_elsewhere.update(set(names) - {record.path})
            else:
                self.read.add(record.path)
            if (record.a, record.b) == (Look.READ, 0):
                self._read_empty.add(record.path)
        elif record.kind == Kind.NEW:
            self.new.update(names)
            self._last_new = record
        elif record.kind == Kind.GONE:
            self.removed.update(names)
            if record.inode == self._last_new.inode:  # It was renamed to that.
                self._claimed.add(self._last_new.path)
        elif record.kind == Kind.FOLDER:
            self._vacated.update(names)
        elif record.kind == Kind.MOVED:
            self.touched.update(self._names(record.other))
            self._claimed.add(record.other)
            self._origins[record.other] = names[-1]
            self._vacated.update(names)
            if record.other == names[-1]:
                self._vacated.remove(record.other)  # It is back.

    def _names(self, path: str) -> list[str]:
        moved = next((each for each in files.upwards(path) if each in self._origins), None)
        return [path, self._origins[moved] + path[len(moved) :]] if moved else [path]


def undone_paths(plan: Plan) -> dict[str, str]:
    """Return the job's files that a plan changes, each with its leftover if it has one."""
    paths = {move.now: "" for move in plan.moves if move.now and move.then}
    paths |= {each.then: "" for each in plan.rewrites} | dict(_left_files(plan))
    own = paths.keys() - set(plan.foreign)
    return {path: paths[path] for path in own if not stores.is_inside(path)}


def _left_files(plan: Plan) -> Iterator[tuple[str, str]]:
    for move in plan.leftovers():
        for item, status in files.walk(move.slot):
            if not stat.S_ISDIR(status.st_mode):
                yield move.now + item[len(move.slot) :], item
