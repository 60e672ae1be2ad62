"""Changes that an earlier release made and did not note. No run may repeat one in silence."""

import os
from collections.abc import Sequence
from typing import NamedTuple

from tessel.undo import files, looks, machines, stores
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import Kind, Look, changed_paths

_FILE = "doubts"


class Doubts(NamedTuple):
    since_ns: int = 0  #: That release may have changed any file whose time is between these.
    until_ns: int = 0
    paths: Sequence[str] = ()  #: It has changed these.
    kept: Sequence[str] = ()  #: The user has vouched for these.
    earliest_ns: int = 0  #: The job may have begun as early as this,
    noted: Sequence[str] = ()  #: which makes no difference to those that its journal has.
    is_blind: bool = False  #: That release noted none of the script's own changes.

    def covers(self, path: str, time_ns: int) -> bool:
        if self.since_ns <= time_ns <= self.until_ns or files.is_within(path, self.paths):
            return True
        is_meanwhile = 0 < self.earliest_ns <= time_ns <= self.until_ns
        return is_meanwhile and not files.is_within(path, self.noted)

    def save(self, job_folder: str) -> None:
        if any(self):
            files.store(f"{job_folder}/{_FILE}", self)


def markers(run: LoggedRun) -> set[str]:
    """Return the files and folders in doubt that a run has gone by, after an undo."""
    doubts = Doubts(*files.load(f"{run.index.folder}/{_FILE}") or ())
    if not (doubts.noted and any(each.entry.number == 0 for each in looks.undone_before(run))):
        return set()
    records, found, searched = run.records(), set[str](), set[str]()
    for each in records:
        if (each.kind, each.a) == (Kind.LOOK, Look.LISTED):
            found.update(f"{each.path}/{name}" for name in files.names_in(each.path))
            searched.add(each.path)
        elif each.kind == Kind.LOOK and each.b < 0:
            searched.add(os.path.dirname(each.path))
        elif each.kind in (Kind.LOOK, Kind.PRESENT):
            found.add(each.path)
    used = {*changed_paths(records), *doubts.kept, run.entry.script}
    near = {run.index.directory, *map(os.path.dirname, doubts.noted)}
    times = {p: os.lstat(p).st_mtime_ns for p in found if files.is_file(p)}
    if not doubts.is_blind:
        times, searched = {p: times[p] for p in times if files.is_within(p, near)}, set()
    else:
        around = {each for path in used for each in files.upwards(path)}
        times |= {p: machines.birth_of(p) for p in found - around if files.is_folder(p)}
        above = around.union(*map(files.upwards, doubts.noted))
        searched = {p for p in searched if files.is_folder(p) and not stores.is_common(p)}
        times |= {p: os.lstat(p).st_mtime_ns for p in searched - above if files.is_within(p, near)}
    dated = (path for path in times if doubts.since_ns <= times[path] <= doubts.until_ns)
    own = {*used, *doubts.noted, stores.home()}
    # That release may have used up others of the inputs that this run has.
    taken = {e.path for e in records if e.kind == Kind.OLD or (e.kind == Kind.MOVED and not e.a)}
    spent = (path for path in taken - {*doubts.noted, *doubts.kept} if not files.exists(path))
    return {
        *(path for path in dated if not (files.is_within(path, own) or stores.is_inside(path))),
        *searched.intersection(map(os.path.dirname, spent)),
    }


def repeated(run: LoggedRun) -> set[str]:
    """Return the files in doubt that a run has built on, and changed."""
    if (saved := files.load(f"{run.index.folder}/{_FILE}")) is None:
        return set()
    doubts, records = Doubts(*saved), run.records()
    changed = changed_paths(records)
    rewritten = {each.other for each in records if each.kind == Kind.BLOCK}
    found = [
        (each.path, each.b, each.c)
        for each in records
        if each.kind == Kind.LOOK and each.a in (Look.READ, Look.UPDATED)
    ]
    appended = (each for each in records if each.kind == Kind.SIZE and each.other not in rewritten)
    found += [(each.path, each.a, each.b) for each in appended]
    return {
        path
        for path, size, time_ns in found
        if doubts.covers(path, time_ns)
        if size > 0 and files.is_within(path, changed) and not files.is_within(path, doubts.kept)
    }
