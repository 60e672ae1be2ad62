"""What a run's looks at files tell: that its inputs were edited, or that it missed earlier work."""

import os
import stat
from collections.abc import Iterable, Sequence
from itertools import takewhile

from tessel.undo import files, plans, stores
from tessel.undo.jobs import LoggedRun, State
from tessel.undo.records import CHANGES, Kind, Look, Record, changed_paths
from tessel.undo.seals import Seal

REMOVED = "removed"  #: In a run's folder: the leftovers' paths that its tasks have removed.


def has_edited_input(run: LoggedRun, seal: Seal) -> bool:
    """Whether a stranger has changed something that a run saw. Ask before that run is undone."""
    records = run.records()
    touched = changed_paths(records)
    for look in _looks(records):
        status = files.status_of(os.path.realpath(look.path))
        if look.a == Look.LISTED and status:
            if status.st_mtime_ns > seal.ended_ns and _has_other_names(look.path, seal):
                return True
        elif not files.is_within(look.path, touched) and _differs(look, status):
            return True
    return False


def _differs(look: Record, status: os.stat_result | None) -> bool:
    if look.b < 0 or not status:
        return (look.b < 0) != (not status)
    is_same = (status.st_size, status.st_mtime_ns) == (look.b, look.c)
    return stat.S_ISREG(status.st_mode) and not is_same


def _has_other_names(folder: str, seal: Seal) -> bool:
    """Whether a folder that has changed since a run may have gained or lost an input."""
    paths = [f"{folder}/{name}" for name in files.names_in(folder)]
    later = {p for p in paths if (each := files.status_of(p)) and each.st_ctime_ns > seal.ended_ns}
    others = later - seal.paths.keys() - set(files.outputs())
    return not later or not all(map(stores.is_inside, others))


def has_seen_own_paths(run: LoggedRun) -> bool:
    """Whether a run could have told its own files from none, and so taken another way by them."""
    records = run.records()
    changed = changed_paths(records)
    folders = set(map(os.path.dirname, changed))
    return any(
        files.is_within(each.path, changed) or (each.a == Look.LISTED and each.path in folders)
        for each in _looks(records)
    )


def removed_by(run: LoggedRun) -> set[str]:
    """Return the paths that a run or its tasks made, and then removed."""
    by_tasks = map(run.relocate, files.load(f"{run.folder}/{REMOVED}") or ())
    return {*by_tasks, *(each.path for each in run.records() if each.kind == Kind.GONE)}


def missed_work(run: LoggedRun, *, is_whole: bool) -> tuple[LoggedRun, list[str]] | None:
    """Find an undone run whose files an edited one has looked for, and has not made again.

    Of a run that was cut short, that is known only if it has made none of them.
    """
    since = takewhile(lambda each: each.entry.state != State.KEPT, reversed(run.index.logged()))
    undone = [each for each in since if each.entry.number < run.entry.number]
    if not (undone := list(filter(may_differ_from, undone))):
        return None
    uses = _Uses(run)
    for earlier in undone:
        paths = _undone_paths(plans.load(earlier))
        again = set(filter(uses.has_made, paths))
        if again and not is_whole:
            return None
        listed = uses.listed - {each for path in again for each in files.upwards(path)}
        if missed := [path for path in paths - again if _would_show(path, uses.seen, listed)]:
            return earlier, missed
    return None


class _Uses:
    """The paths that a run has used. One in a renamed folder counts under its first name too."""

    def __init__(self, run: LoggedRun) -> None:
        self.seen, self.listed, self._new = set[str](), set[str](), set[str]()
        self._touched, self._origins = removed_by(run), dict[str, str]()
        for each in run.records():
            if each.kind == Kind.LOOK:
                (self.listed if each.a == Look.LISTED else self.seen).update(self._names(each.path))
            elif each.kind in CHANGES:
                self._touched.update(self._names(each.path))
            if each.kind == Kind.NEW:
                self._new.update(self._names(each.path))
            elif each.kind == Kind.MOVED:
                self._touched.update(self._names(each.other))
                self._origins[each.other] = self._names(each.path)[-1]

    def has_made(self, path: str) -> bool:
        if not self._touched.isdisjoint(self._names(path)):
            return True
        if files.is_within(path, self._new) and files.exists(path):
            return True
        # SQLite moves this into the database only as the script exits.
        ahead = files.status_of(f"{path}-wal") if f"{path}-wal" in self._touched else None
        return bool(ahead and ahead.st_size)

    def _names(self, path: str) -> list[str]:
        moved = next((each for each in files.upwards(path) if each in self._origins), None)
        return [path, self._origins[moved] + path[len(moved) :]] if moved else [path]


def _undone_paths(plan: plans.Plan) -> set[str]:
    paths = {path for path, _ in left_files(plan)} | {each.then for each in plan.rewrites}
    paths |= {move.now for move in plan.moves if move.now and move.then}
    return {path for path in paths - set(plan.foreign) if not stores.is_inside(path)}


def _would_show(path: str, seen: set[str], listed: set[str]) -> bool:
    """Whether a look or a listing would have met a path, or a folder that is missing with it."""
    absent = [each for each in files.upwards(path) if not files.exists(each)]
    return path in seen or any(each in seen or os.path.dirname(each) in listed for each in absent)


def is_edited_since(run: LoggedRun) -> bool:
    """Whether the job's latest run has another script, arguments or inputs than this one had."""
    later = run.index.runs[run.entry.number + 1 :]
    return bool(later) and (
        later[-1].version != run.entry.version or any(each.is_edited for each in later)
    )


def may_differ_from(run: LoggedRun) -> bool:
    """The same, or other variables."""
    later = run.index.runs[run.entry.number + 1 :]
    return is_edited_since(run) or any(each.has_other_variables for each in later)


def left_files(plan: plans.Plan) -> Iterable[tuple[str, str]]:
    """Yield each leftover but the folders: its path, and where it now lies."""
    for move in plan.leftovers():
        for item, status in files.walk(move.slot):
            if not stat.S_ISDIR(status.st_mode):
                yield move.now + item[len(move.slot) :], item


def _looks(records: Sequence[Record]) -> list[Record]:
    return [each for each in records if each.kind == Kind.LOOK and not stores.is_inside(each.path)]
