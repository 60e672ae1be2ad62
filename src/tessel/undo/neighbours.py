"""Other jobs that use the same files."""

import fcntl
import os
import shlex
import signal
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from tessel.intercept import observer
from tessel.undo import files, leftovers, looks, stores, survivors
from tessel.undo.choices import AS_THEY_ARE, Notify, Refused, named
from tessel.undo.jobs import Index, Job, LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.records import CHANGES, DESTRUCTIVE, IS_AHEAD, Kind, Look, Record, changed_paths


def check(run: LoggedRun, plan: Plan) -> None:
    """Refuse to cut or take away what another is writing.

    What it writes from then on would be lost, and its log would be wrong.
    """
    paths = {each.now for each in plan.rewrites}
    for move in plan.leftovers():
        found = (path for path, _ in files.walk(move.now))
        paths.update(path for path in found if leftovers.is_work(path, path, run.index.directory))
    if not paths:
        return
    for other in filter(_is_live, _standing_runs(run)):
        kinds = Kind.SIZE, Kind.ROWS, Kind.NEW
        for path in paths.intersection(e.path for e in other.records() if e.kind in kinds):
            raise _busy(path, f"the job {other.index.title!r}")
    for path in written_by_others(paths - set(files.outputs()), lambda: [os.getpid()]):
        raise _busy(path, "another program")


def written_by_others(paths: Iterable[str], own: Callable[[], Iterable[int]]) -> set[str]:
    """Return the files that any but the `own` processes are known to have open to write."""
    busy = (path for path in filter(files.is_file, paths) if not _is_idle(path))
    suspects = {path: (s.st_dev, s.st_ino) for path in busy if (s := files.status_of(path))}
    if not suspects:
        return set()
    writers, ours = _writers(), set(own())
    return {
        path
        for path, file in suspects.items()
        if (writers[file] - ours if file in writers else is_open_to_write(path))
    }


def _writers() -> dict[tuple[int, int], set[int]]:
    """Return the processes that can be seen to have each file open to write."""
    found: dict[tuple[int, int], set[int]] = {}
    for process in filter(str.isdigit, files.names_in("/proc")):
        with suppress(OSError):
            for link in os.scandir(f"/proc/{process}/fd"):
                with suppress(OSError):
                    if link.stat(follow_symlinks=False).st_mode & stat.S_IWUSR:
                        file = link.stat()
                        found.setdefault((file.st_dev, file.st_ino), set()).add(int(process))
    return found


def tables_of_others(run: LoggedRun) -> set[str]:
    """Return the files from which other unfinished jobs have yet to take their rows."""
    return _tables_in(each for other in _standing_runs(run) for each in other.records())


def _tables_in(records: Iterable[Record]) -> set[str]:
    return {each.path for each in records if each.kind == Kind.ROWS}


def updated_by(job: Job, is_wanted: Callable[[str], bool]) -> dict[str, str]:
    """Return the files that a folder's other jobs have read and replaced, with their titles.

    Those are the wanted jobs, and any that stopped ahead of its tasks.
    """
    found: dict[str, str] = {}
    with observer.paused(), suppress(OSError):
        for run in beside(job.directory, job.name):
            if is_wanted(run.index.title) or _has_stopped_ahead(run):
                found |= dict.fromkeys(_updates_of(run), run.index.title)
    return found


def doubt_of(run: LoggedRun) -> str:
    """Say so if a run has built on files that another job left as no line-by-line run could."""
    for other in filter(_has_stopped_ahead, beside(run.index.directory, run.index.folder)):
        records = run.records()
        seen = {each.path for each in records if each.kind in (Kind.LOOK, Kind.PRESENT)}
        read = {each.path for each in records if (each.kind, each.a) == (Kind.LOOK, Look.READ)}
        seen -= (_tables_in(records) & _tables_in(other.records())) - read  # As for its header.
        is_same_script = other.entry.script == run.entry.script
        uneven = looks.early_markers(other) | (_updates_of(other) if is_same_script else set())
        if used := seen & uneven:
            return (
                f"this run has used {named(used)}, which the stopped job {other.index.title!r} may"
                f" have changed ahead of its tasks, so it is undone. {advice_on(other.index.title)}"
            )
    return ""


def advice_on(title: str) -> str:
    return f"To undo that job and take it over, add --job {shlex.quote(title)}. {AS_THEY_ARE}"


def _has_stopped_ahead(run: LoggedRun) -> bool:
    return bool(run.log[IS_AHEAD]) and not _is_live(run)


def _updates_of(run: LoggedRun) -> set[str]:
    records = run.records()
    read = {each.path for each in records if each.kind == Kind.LOOK and each.b >= 0}
    images = {each.other for each in records if each.kind == Kind.BLOCK}
    return {
        each.path
        for each in records
        if each.kind in (Kind.OLD, Kind.MOVED) or (each.kind == Kind.SIZE and each.other in images)
        if files.is_within(each.path, read)
    }


def warn(run: LoggedRun, notify: Notify) -> None:
    """Say if a run has used files that another unfinished job of its folder has updated."""
    for other in beside(run.index.directory, run.index.folder):
        theirs = other.records()
        appended = {each.path for each in theirs if each.kind == Kind.ROWS and each.a >= 0}
        updated = changed_paths(each for each in theirs if each.kind in DESTRUCTIVE) - appended
        used = {each.path for each in run.records() if each.kind in CHANGES | {Kind.LOOK}}
        if shared := [path for path in updated & used if not stores.is_inside(path)]:
            notify(
                f"this run has used {named(shared)} as the unfinished job {other.index.title!r}"
                " had changed it. Only that job's own command, or its name with --job, undoes that"
            )


def beside(directory: str, own: str) -> Iterator[LoggedRun]:
    """Yield the standing runs of a folder's jobs, but for the one whose store has that name."""
    own = os.path.basename(own)
    for root in stores.roots_above(directory):
        for name in files.names_in(root):
            if name.endswith(own[own.rindex("-") :]) and name != own:
                with suppress(Refused):
                    index = Index.load(f"{root}/{name}")
                    if index and _is_open_in(index, directory) and (run := index.standing()):
                        yield run


def _is_open_in(index: Index, directory: str) -> bool:
    """One whose folder was renamed has the old paths, until its own next run."""
    return index.directory == directory and not index.is_finished


def _busy(path: str, writer: str) -> Refused:
    return Refused(
        f"the stopped job changed {path}, and {writer} is writing to it. Run this again when that"
        f" has ended. To leave the file as it is, add --keep {path}"
    )


def _standing_runs(run: LoggedRun) -> Iterator[LoggedRun]:
    root = stores.root_of(run.folder)
    for folder in {f"{root}/{name}" for name in files.names_in(root)} - {run.index.folder}:
        with suppress(OSError, Refused):
            if (index := Index.load(folder)) and (other := index.standing()):
                yield other


def _is_live(run: LoggedRun) -> bool:
    return not files.exists(f"{run.folder}/ended") and survivors.is_held(f"{run.folder}/alive")


def _is_idle(path: str) -> bool:
    with suppress(OSError), open(path, "rb") as file:
        return _can_lease(file.fileno())
    return False


def is_open_to_write(path: str) -> bool:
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
