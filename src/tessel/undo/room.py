"""Making room when a disk fills, since the job line by line would have had it.

Only what can be had again goes: recorded programs, and leftovers whose paths have the same bytes.
If that is not enough, and the store is a real part of the trouble, the run stops, resumably.
See `stop_for_room` in `intercept/log.c`. A run that nothing could resume drops its log instead.
"""

import errno
import os
import stat
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path

from tessel.system.removal import discard_folder
from tessel.undo import applying, asides, files, plans
from tessel.undo.choices import Notify, named
from tessel.undo.footprints import undone_paths
from tessel.undo.jobs import LoggedRun, State
from tessel.undo.records import Head

RECORDED = "calls"  #: In the job's store.
_LAST_WORDS, _SPARE = "if-full", "spare"  # In a run's folder. The observer knows these names.
_SPARE_BYTES = 1 << 20
_DOUBLES = "doubles"  # An undone run's list of its leftovers that went, and their twins.
_LARGEST_RESERVE_BYTES = 1 << 30
_ALL = 2**62  # Later than any mark.


def prepare(run: LoggedRun) -> None:
    """Leave the words with which a run stops if it has no room, and some room for its undo."""
    with suppress(OSError), open(f"{run.folder}/{_SPARE}", "wb") as spare:
        os.posix_fallocate(spare.fileno(), 0, min(_reserve(run.folder), _SPARE_BYTES))
    text = (
        f"tessel: the disk is full, and the job's undo log in {run.index.folder} needs room for old"
        " contents. Nothing is lost. Free some room, and give the same command again. Paths that"
        " the script gives to tessel.untracked take none, and are not undone."
    )
    undone = (each for each in run.index.logged() if each.entry.state == State.UNDONE)
    earlier = (each for each in undone if not plans.load(each).foreign)  # Or others' work is there.
    if left := [folder for each in earlier for folder in _folders(each, applying.FOLDER)]:
        text += f" Stopped runs' outputs wait in {named(left)}. You may delete those."
    if run.index.is_resumable:
        Path(run.folder, _LAST_WORDS).write_bytes(os.fsencode(text + "\n"))


def release(run: LoggedRun) -> None:
    """It has ended."""
    Path(run.folder, _SPARE).unlink(missing_ok=True)


def tend(run: LoggedRun, *, looks_ahead: bool) -> None:
    """Answer a process that has met a full disk, or act before one does."""
    wanted = run.log[Head.WANTS_ROOM]
    is_asked = wanted != run.log[Head.MADE_ROOM]
    if is_asked or (looks_ahead and _free_bytes(run.folder) < _reserve(run.folder) / 2):
        has_freed = not run.log[Head.REHEARSER] and _make_room(run)
        if is_asked:
            run.log[Head.IS_FULL] = not has_freed and _is_burden(run)
    is_full = run.log[Head.IS_FULL] or run.log[Head.GAVE_UP] in (errno.ENOSPC, errno.EDQUOT)
    if is_full and not run.index.is_resumable and run.log[Head.STEPS_LOST] < _ALL:
        _drop_log(run)
    if is_asked:
        run.log[Head.MADE_ROOM] = wanted


def note_double(run: LoggedRun, item: str, path: str) -> None:
    """An undone run's leftover goes, since a later run has the same at a path."""
    if status := files.status_of(path):
        run.note(_DOUBLES, [item, path, status.st_size, status.st_mtime_ns])


def give_back(run: LoggedRun, notify: Notify) -> None:
    """Its undo is about to be reversed. Its leftovers that went get their twins' bytes."""
    gone = [(run.relocate(i), run.relocate(p), rest) for i, p, *rest in run.noted(_DOUBLES)]
    for later in run.index.logged()[run.entry.number + 1 :] if gone else ():
        twins = undone_paths(plans.load(later)) if later.entry.state == State.UNDONE else {}
        for item, path, size_and_time in gone:
            status = None if files.exists(item) else files.status_of(twins.get(path, ""))
            if status and [status.st_size, status.st_mtime_ns] == size_and_time:
                files.move(twins[path], item)
    if changed := {path for item, path, _ in gone if not files.exists(item)}:
        notify(f"{named(changed)} cannot come back: the script made it again, and then changed it")
    Path(run.folder, _DOUBLES).unlink(missing_ok=True)


def explain(run: LoggedRun) -> str:
    """Say why a run cannot be undone, or return ""."""
    if not (error := run.log[Head.GAVE_UP]):
        return ""
    what = f"the original of {path}" if (path := run.log.culprit()) else "the job's originals"
    return f"{what} could not be kept ({os.strerror(error)}), so its changes cannot be undone"


def _make_room(run: LoggedRun) -> bool:
    """Return whether anything went."""
    if has_freed := bool(_bytes_in(recorded := f"{run.index.folder}/{RECORDED}")):
        _empty(recorded)
    for each in (each for each in run.index.logged() if each.entry.state == State.UNDONE):
        for path, item in undone_paths(plans.load(each)).items():
            status = files.status_of(path) if item else None
            if not (status and stat.S_ISREG(status.st_mode) and status.st_blocks):
                continue
            if _are_twins(path, item, status.st_size, status.st_ctime_ns) and files.exists(item):
                files.sync([path, os.path.dirname(path)])
                os.unlink(item)
                note_double(each, item, path)
                has_freed = True
    return has_freed


@cache
def _are_twins(path: str, item: str, *state: int) -> bool:
    return files.are_equal(path, item)


def _drop_log(run: LoggedRun) -> None:
    """Its before-images are of what the script itself has destroyed, and have no further use."""
    run.log[Head.GAVE_UP], run.log[Head.STEPS_LOST] = errno.ENOSPC, _ALL
    for folder in _folders(run, "items"):
        _empty(folder)
    for item in filter(files.exists, run.noted(asides.SPENT)):
        os.unlink(item)


def _folders(run: LoggedRun, name: str) -> list[str]:
    found = (f"{store}/{name}" for store in (run.folder, *run.other_stores()))
    return list(filter(files.is_folder, found))


def _is_burden(run: LoggedRun) -> bool:
    names = "items", asides.FOLDER, applying.FOLDER
    held = (folder for each in run.index.logged() for n in names for folder in _folders(each, n))
    return (
        sum(_bytes_in(folder) / max(_reserve(folder), 1) for folder in filter(_is_full, held)) >= 1
    )


def _is_full(folder: str) -> bool:
    """Only a trial shows a quota."""
    try:
        with tempfile.TemporaryFile(dir=os.path.dirname(folder)) as trial:
            os.posix_fallocate(trial.fileno(), 0, _SPARE_BYTES)
    except OSError:
        return True
    return _free_bytes(folder) < _reserve(folder)


def _reserve(folder: str) -> int:
    disk = os.statvfs(folder)
    return min(disk.f_blocks * disk.f_frsize // 100, _LARGEST_RESERVE_BYTES)


def _free_bytes(folder: str) -> int:
    disk = os.statvfs(folder)
    return disk.f_bavail * disk.f_frsize


def _bytes_in(folder: str) -> int:
    return sum(status.st_blocks * 512 for path, status in files.walk(folder) if path != folder)


def _empty(folder: str) -> None:
    for path in (f"{folder}/{name}" for name in files.names_in(folder)):
        with suppress(FileNotFoundError):
            discard_folder(path) if files.is_folder(path) else os.unlink(path)
