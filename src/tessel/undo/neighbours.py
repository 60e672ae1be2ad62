"""Keeping an undo away from a file that another job is writing.

Rows that it appends at that moment would be lost, and the offsets in its own log would be wrong.
"""

import fcntl
import os
import signal
from collections.abc import Iterator
from contextlib import suppress

from tessel.undo import files, stores, survivors
from tessel.undo.choices import Refused
from tessel.undo.jobs import Index, Job, LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.records import Kind


def check(run: LoggedRun, plan: Plan) -> None:
    if not (paths := {each.now for each in plan.rewrites}):
        return
    for other in _live_runs(run):
        writes = (each.path for each in other.records() if each.kind in (Kind.SIZE, Kind.ROWS))
        for path in paths.intersection(writes):
            raise _busy(path, f"the job {other.index.title!r}")
    for path in filter(_is_open_to_write, paths - set(files.outputs())):
        raise _busy(path, "another program")


def stopped_runs(job: Job) -> Iterator[LoggedRun]:
    """Yield the runs of a folder's other jobs that have died unsealed on this machine."""
    ending = job.name[job.name.rindex("-") :]
    for root in stores.roots_above(job.directory):
        for name in files.names_in(root):
            if name.endswith(ending) and name != job.name:
                run = index.standing() if (index := Index.load(f"{root}/{name}")) else None
                if run and not files.exists(f"{run.folder}/seal") and survivors.has_died(run):
                    yield run


def _busy(path: str, writer: str) -> Refused:
    return Refused(
        f"the stopped job changed {path}, and {writer} is writing to it. Run this again when that"
        f" has ended. To leave the file as it is, add --keep {path}"
    )


def _live_runs(run: LoggedRun) -> Iterator[LoggedRun]:
    root = stores.root_of(run.folder)
    for folder in {f"{root}/{name}" for name in files.names_in(root)} - {run.index.folder}:
        with suppress(OSError, Refused):
            other = index.standing() if (index := Index.load(folder)) else None
            if other and not files.exists(f"{other.folder}/ended"):
                yield from [other] * survivors.is_held(f"{other.folder}/alive")


def _is_open_to_write(path: str) -> bool:
    """A lease is refused while it is. Network file systems refuse one for other reasons too."""
    with suppress(OSError), open(path, "rb") as file:
        if not _has_leases(path):
            return False
        return not _can_lease(file.fileno())
    return False


def _has_leases(path: str) -> bool:
    with suppress(OSError):
        file = os.open(os.path.dirname(path), os.O_TMPFILE | os.O_RDWR, 0o600)
        try:
            return _can_lease(file, fcntl.F_WRLCK)
        finally:
            os.close(file)
    return False


def _can_lease(file: int, kind: int = fcntl.F_RDLCK) -> bool:
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The usual signal would end this process.
    try:
        fcntl.fcntl(file, fcntl.F_SETLEASE, kind)
    except BlockingIOError:
        return False
    return True
