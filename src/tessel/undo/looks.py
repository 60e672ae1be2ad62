"""What a run's looks at files tell: that its inputs were edited, or that it missed earlier work."""

import os
import re
import stat
from collections.abc import Collection, Iterable, Sequence
from itertools import takewhile

from tessel.undo import files, plans, stores
from tessel.undo.footprints import Footprint
from tessel.undo.jobs import LoggedRun, State
from tessel.undo.records import CHANGES, IS_AHEAD, Kind, Look, Record, changed_paths
from tessel.undo.seals import Seal


def has_edited_input(run: LoggedRun, seal: Seal) -> bool:
    """Whether a stranger has changed something that a run saw. Ask before that run is undone."""
    records = run.records()
    touched = changed_paths(records) | {run.entry.script}  # That is known by its content.
    temporary = stores.temporary_folders(run.index.directory)
    for look in (each for each in _looks(records) if each.path not in temporary):
        status = files.status_of(os.path.realpath(look.path))
        if look.a == Look.LISTED and status:
            if status.st_mtime_ns > seal.ended_ns and _has_other_names(look.path, seal):
                return True
        elif not files.is_within(look.path, touched) and _differs(look, status):
            return True
    present = (each.path for each in records if each.kind == Kind.PRESENT)
    gone = (path for path in present if not (files.exists(path) or stores.is_inside(path)))
    return any(not files.is_within(path, touched) for path in gone)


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


def markers(records: Sequence[Record]) -> dict[str, tuple[int, int]]:
    """Return the paths that the script missed and then made, with the log's places of both."""
    new = {each.path: at for at, each in enumerate(records) if each.kind == Kind.NEW}
    return {
        each.path: (at, new.get(each.path, len(records)))
        for at, each in enumerate(records)
        if each.kind == Kind.LOOK and each.a == Look.MISSED
        if each.path in new or (files.is_within(each.path, new) and files.is_file(each.path))
        if files.exists(each.path) and not stores.is_inside(each.path)
    }


def overtaken(records: Sequence[Record]) -> list[str]:
    """Return the files whose update a run never made, though it went on to later work.

    That is a change of something that it had looked at, such as a marker or another such file.
    """
    seen = {each.path for each in _looks(records)}
    moves = [each for each in records if each.kind == Kind.MOVED]
    returned = {each.path for each in moves if stores.is_inside(each.path)}
    waiting = {each.path: each for each in moves if each.other in returned}
    found, pending = list[str](), list[str]()
    for each in records:
        if each is waiting.get(each.path):
            pending += [each.path] * (each.path in seen)
        elif each.kind in CHANGES and each.path in seen and each.path not in waiting:
            found += pending
            pending.clear()
    return found


def uneven_updates(run: LoggedRun) -> set[str]:
    """Return the paths that calls update, if one got an update after another's was called for."""
    called = {each.path: each.b for each in run.records() if each.kind == Kind.DECLARED and each.a}
    first = sorted(called, key=called.__getitem__)[:2]
    for path in called if len(called) > 1 else ():
        since = called[first[path == first[0]]]
        if any(status.st_mtime_ns >= since for _, status in files.walk(path)):
            return set(called)
    return set()


def early_markers(run: LoggedRun) -> set[str]:
    """Return the markers that the script has made while earlier tasks' files were not on disk."""
    records = run.records() if run.log[IS_AHEAD] else []
    sound = {
        e.path for e in records if e.kind == Kind.DECLARED or (e.kind, e.mark) == (Kind.NEW, 0)
    }
    return {path for path in markers(records).keys() - sound if not files.names_in(path)}


def undone_before(run: LoggedRun) -> list[LoggedRun]:
    """Return the runs whose work was undone for this one, newest first."""
    earlier = reversed(run.index.logged()[: run.entry.number])
    since = takewhile(lambda each: each.entry.state != State.KEPT, earlier)
    return [each for each in since if not each.entry.is_withdrawn]


def missed_work(
    run: LoggedRun, *, is_whole: bool, error: str = ""
) -> tuple[LoggedRun, list[str]] | None:
    """Find an undone run whose files an edited one has looked for, and has not made again.

    Of a run that was cut short, that is known only if it has made none of them, or if the text of
    its `error` names one.
    """
    is_doubtful = False
    for earlier in filter(may_differ_from, undone_before(run)):
        footprint = Footprint([run], plans.load(earlier))
        missed = footprint.missed(again := footprint.redone())
        is_doubtful |= not is_whole and bool(again or footprint.perhaps_redone())
        if is_doubtful:
            missed = named_in(error, missed)
        if missed:
            return earlier, missed
    return None


def skipped_work(run: LoggedRun, tessels: Collection[str]) -> tuple[LoggedRun, list[str]] | None:
    """Ask the same of a whole run in which no edit shows.

    It may have been misled by an untracked file that the earlier one wrote, such as a download.
    Otherwise it counts only if it made none of the files, and the earlier one had not missed them
    too, as any run does its own checkpoint.
    """
    for earlier in (each for each in undone_before(run) if not may_differ_from(each)):
        footprint = Footprint([run], plan := plans.load(earlier))
        again = footprint.redone() | footprint.perhaps_redone()
        unrepeated = _not_undone(earlier) - _not_undone(run)
        unrepeated = {path for path in unrepeated if not files.is_within(path, tessels)}
        if not any(map(files.exists, unrepeated)):
            if again:
                continue
            footprint.forget_looks_of(Footprint([earlier], plan))
        if missed := footprint.missed(again):
            return earlier, missed
    return None


def _not_undone(run: LoggedRun) -> set[str]:
    return {each.path for each in run.records() if each.kind == Kind.NOT_UNDONE}


def named_in(text: str, paths: Iterable[str]) -> list[str]:
    """Return the paths whose last names a text has, or those of their missing folders."""
    words = set(re.split(r"""[/'":,\s]""", text))
    return [
        path
        for path in paths
        if any(os.path.basename(e) in words for e in files.upwards(path) if not files.exists(e))
    ]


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


def _looks(records: Sequence[Record]) -> list[Record]:
    return [each for each in records if each.kind == Kind.LOOK and not stores.is_inside(each.path)]
