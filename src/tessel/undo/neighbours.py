"""Other jobs that use the same files."""

import fcntl
import os
import signal
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from tessel.intercept import observer
from tessel.undo import files, leftovers, stores, survivors
from tessel.undo.choices import Notify, Refused, named
from tessel.undo.jobs import Index, Job, LoggedRun
from tessel.undo.plans import Plan
from tessel.undo.records import CHANGES, DESTRUCTIVE, Kind, changed_paths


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
    records = (each for other in _standing_runs(run) for each in other.records())
    return {each.path for each in records if each.kind == Kind.ROWS}


def updated_by(job: Job, is_wanted: Callable[[str], bool]) -> dict[str, str]:
    """Return the files that a folder's other jobs have read and replaced, with their titles."""
    found = {}
    with observer.paused(), suppress(OSError):
        for run in (run for run in beside(job.directory, job.name) if is_wanted(run.index.title)):
            records = run.records()
            read = {each.path for each in records if each.kind == Kind.LOOK and each.b >= 0}
            images = {each.other for each in records if each.kind == Kind.BLOCK}
            for each in records:
                is_rewritten = each.kind == Kind.SIZE and each.other in images
                is_replaced = is_rewritten or each.kind in (Kind.OLD, Kind.MOVED)
                if is_replaced and files.is_within(each.path, read):
                    found[each.path] = run.index.title
    return found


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
