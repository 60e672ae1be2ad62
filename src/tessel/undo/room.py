"""Making room when a disk fills, since the job line by line would have had it.

Recorded programs go first: they only save time. Then the before-images go, and the job can only be
resumed with `--keep`. That is done only if they are a real part of the trouble, since a job that
dies of a full disk is just the kind that needs an undo. Leftovers never go.
"""

import errno
import os
from contextlib import suppress

from tessel.system.removal import discard_folder
from tessel.undo import asides, files
from tessel.undo.jobs import LoggedRun, State
from tessel.undo.records import Head

RECORDED = "calls"  #: In the job's store.
_LARGEST_RESERVE_BYTES = 1 << 30
_ALL = 2**62  # Later than any mark.


def tend(run: LoggedRun) -> None:
    """Answer a process that has met a full disk, or act before one does."""
    wanted = run.log[Head.WANTS_ROOM]
    is_asked = wanted != run.log[Head.MADE_ROOM]
    if is_asked or _free_bytes(run.folder) < _reserve(run.folder) / 2:
        _make_room(run)
    if run.log[Head.GAVE_UP] in (errno.ENOSPC, errno.EDQUOT) and run.log[Head.STEPS_LOST] < _ALL:
        run.log[Head.STEPS_LOST] = _ALL
        for folder in _image_folders(run):
            _empty(folder)
        for item in filter(files.exists, run.noted(asides.SPENT)):
            os.unlink(item)
    if is_asked:
        run.log[Head.MADE_ROOM] = wanted


def explain(run: LoggedRun) -> str:
    """Say why a run cannot be undone, or return ""."""
    if not (error := run.log[Head.GAVE_UP]):
        return ""
    what = f"the original of {path}" if (path := run.log.culprit()) else "the job's originals"
    return f"{what} could not be kept ({os.strerror(error)}), so its changes cannot be undone"


def _make_room(run: LoggedRun) -> None:
    kept = [each for each in run.index.logged() if each.entry.state == State.KEPT]
    spare = [f"{run.index.folder}/{RECORDED}", *(f for each in kept for f in _image_folders(each))]
    spent = [item for each in kept for item in each.noted(asides.SPENT) if files.exists(item)]
    if (held := [folder for folder in spare if _bytes_in(folder)]) or spent:
        for folder in held:
            _empty(folder)
        for item in spent:
            os.unlink(item)
    elif not run.log[Head.GAVE_UP] and any(_is_burden(run, each) for each in _image_folders(run)):
        run.log[Head.GAVE_UP] = errno.ENOSPC
        run.log.sync()


def _image_folders(run: LoggedRun) -> list[str]:
    return [f"{store}/items" for store in (run.folder, *run.other_stores())]


def _is_burden(run: LoggedRun, folder: str) -> bool:
    store = os.path.dirname(folder)
    spent = (files.status_of(item) for item in run.noted(asides.SPENT) if item.startswith(store))
    held = _bytes_in(folder) + sum(status.st_blocks * 512 for status in spent if status)
    return files.is_folder(store) and held >= _reserve(store)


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
