"""Beginning a run, and the other things that can be done to a job that is not running."""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from os import lstat

from tessel.intercept import observer
from tessel.system.removal import remove
from tessel.undo import (
    dry_runs,
    files,
    finding,
    flags,
    last_words,
    leftovers,
    machines,
    members,
    neighbours,
    resuming,
    room,
    stores,
    survivors,
    tidying,
    watcher,
)
from tessel.undo.choices import Choice, Notify, Refused, named
from tessel.undo.jobs import Entry, Index, Job, LoggedRun, locked
from tessel.undo.records import Head, Record
from tessel.undo.running import ENDING, FINISHING, Run


def begin(
    job: Job,
    *,
    version: str = "",
    variables: str = "",
    script: str = "",
    choice: Choice = Choice(),  # noqa: B008 (it is frozen)
    expected: str | None = None,
    exempt: Iterable[str] = (),
    notify: Notify,
    is_resumable: bool = True,
    with_open_files: bool = True,
) -> Run:
    """Undo the job's last run, and start to observe this process as its next.

    `version` stands for the script and its arguments. `expected` is the last `Run.token` that is
    known elsewhere.
    """
    with observer.paused():
        _seal_neighbours(job)
    with observer.paused(), refusing(), _opened(job, choice, expected, notify) as index:
        is_edited = False
        if choice.dry_run:
            dry_runs.remember(index, choice.dry_run, notify)
        if choice.keep:
            resuming.keep(index, choice, notify, version)
        else:
            is_edited = resuming.undo(index, choice, notify, version, variables)
        index.is_resumable = is_resumable
        logged = _add_run(index, version, os.path.realpath(script) if script else "")
        logged.entry.is_edited, logged.entry.variables = is_edited, variables
        logged.entry.has_other_variables = index.runs[-2:][0].variables != variables
        observer.attach(logged.folder)
        try:
            logged.log[Head.NOTES_GONE] = logged.entry.number > 0
            logged.log[Head.REHEARSER] = os.getpid() if choice.dry_run else 0
            logged.log[Head.KEEPS] = choice.keep or bool(choice.kept_paths)
            room.prepare(logged)
            index.save()
            flags.put_up(job, index)
            run = Run(logged, notify, choice)
            for path in exempt:
                run.exempt(path)
            last_words.listen(logged)
            watcher.start(logged)
        except BaseException:
            observer.detach()
            raise
    if with_open_files:
        observer.adopt()
    return run


def reopen(job: Job, version: str, work: list[members.Work], notify: Notify) -> None:
    """Put other members' files back, as a run of a new job that then stops."""
    owners: dict[str, list[str]] = {}
    for each in work:
        owners.setdefault(each.variables, []).append(each.path)
    notify(
        f"a stopped run with other variables left {named([each.path for each in work])}, which"
        " goes back in place. The same command resumes that run, and --fresh gives it up"
    )
    endings = [name for name in files.names_in(_folder_for(job)) if name.startswith(ENDING)]
    run = begin(job, version=version, notify=notify, with_open_files=False)
    try:
        with refusing():
            for name in endings:  # The finished job's process has still to exit.
                files.store(f"{run.folder}/{name}", None)
            files.store(f"{run.log_folder}/{members.OWNERS}", owners)
            for each in (each for each in work if each.saved):
                if files.exists(each.path):
                    os.unlink(each.path)
                os.makedirs(os.path.dirname(each.path), exist_ok=True)
                with observer.paused():  # What comes from there is new, and does not go back there.
                    files.move(each.saved, draft := f"{run.scratch(each.path)}/returning")
                os.rename(draft, each.path)
            observer.sync()
    finally:
        observer.detach()


def is_open(job: Job) -> bool:
    """Whether a run of this job has begun here, and the job is not finished."""
    return bool(finding.find(job) or flags.read(job))


def folder_of(job: Job) -> str | None:
    """Return `Run.folder` of an open job."""
    return index.folder if (index := finding.find(job)) else None


def live_run(job: Job) -> LoggedRun | None:
    run = index.standing() if (index := finding.find(job)) else None
    return run if run and survivors.is_alive(run) else None


def discard(job: Job, notify: Notify, moved_from: str | None = None) -> None:
    """Give a job up. Its files stay as they are, and its originals and leftovers are saved."""
    with observer.paused(), refusing():
        if moved_from or finding.find(job):
            with _opened(job, Choice(fresh=True, asks=False, moved_from=moved_from), None, notify):
                pass
        flags.take_down(job)


def adopt(job: Job, changes: Callable[[LoggedRun], Iterable[Record]]) -> None:
    """Make these the log of a job's stopped run, which has been ended and sealed just now."""
    with observer.paused(), refusing(), _opened(job, Choice(keep=True), None, print) as index:
        assert not index.runs
        run = _add_run(index, "", "")
        run.log.create()
        run.log.append(changes(run))
        files.store(f"{run.folder}/ended", None)
        index.save()
        flags.put_up(job, index)


@contextmanager
def _opened(job: Job, choice: Choice, expected: str | None, notify: Notify) -> Iterator[Index]:
    """Yield the index of an open job, or of a new one. It is locked, and has no live run."""
    if moved := finding.choose(job, choice, expected):
        if os.path.basename(moved.folder) != job.name or moved.identity != job.identity:
            _end_last_run(moved, notify)
        finding.bring(moved, job)
    folder = moved.folder if moved else _folder_for(job)
    try:
        with locked(folder):
            if (index := Index.load(folder)) and choice.dry_run:
                dry_runs.refuse_if_running(index)
            if index and not index.is_finished:
                _end_last_run(index, notify)
                index = Index.load(folder)  # It may have finished instead.
            if index and not index.is_finished:
                _settle_doubt(index, expected, notify)
            if index and (index.is_finished or choice.fresh):
                _close(index, choice, notify)
            else:
                _check_ending(folder, choice, index.id if index else "")
                yield index or Index(folder, job.title, job.directory, job.identity)
                return
        with locked(folder):
            _check_ending(folder, choice)
            yield Index(folder, job.title, job.directory, job.identity)
    finally:
        tidying.remove_if_unused(folder)


def _seal_neighbours(job: Job) -> None:
    """Do what their watchers could not, before this run meets their placeholders or files."""
    with suppress(OSError, Refused):
        for run in neighbours.beside(job.directory, job.name):
            if not files.exists(f"{run.folder}/seal") and survivors.has_died(run):
                with locked(run.index.folder):
                    if Index.load(run.index.folder) == run.index:
                        resuming.sealed(run)


def _folder_for(job: Job) -> str:
    """That of a job that has just finished is used again, since it may hold a note."""
    folders = (f"{root}/{job.name}" for root in stores.roots_above(job.directory))
    return next(filter(files.is_folder, folders), f"{stores.root_for(job.directory)}/{job.name}")


def _end_last_run(index: Index, notify: Notify) -> None:
    for run in index.logged()[-1:]:
        if files.exists(run.log.file):
            survivors.end(run, notify)


def _settle_doubt(index: Index, expected: str | None, notify: Notify) -> None:
    """A run was cut off just before its commit. It has finished, unless its ledger is there."""
    if (has_updates := files.load(note := f"{index.folder}/{FINISHING}")) is None:
        return
    if expected and expected.startswith(index.id):
        remove(note)
        return files.sync_names([note])
    if has_updates:
        files.store(f"{index.folder}/{ENDING}.{index.id}.0", None)
    # That it finished is only inferred, and its job may still be listed as one to resume.
    leftovers.save_originals(index, notify)
    index.is_finished = True
    return index.save()


def _close(index: Index, choice: Choice, notify: Notify) -> None:
    """End a job that is given up, or complete a commit that was cut off."""
    if not index.is_finished:
        resuming.keep(index, choice, notify)
    leftovers.settle(index, notify, may_return=index.is_finished)
    if not index.is_finished:
        leftovers.save_originals(index, notify)
    ending = next((name for name in files.names_in(index.folder) if name.startswith(ENDING)), "")
    tidying.remove_job(index, notify, but_for=f"{index.folder}/{ending}" * index.is_finished)


def _check_ending(folder: str, choice: Choice, open_id: str = "") -> None:
    for name in files.names_in(folder):
        if name.startswith(ENDING):
            _, job_id, process = name.split(".")
            if not (
                choice.fresh or choice.keep or job_id == open_id or int(process) == os.getpid()
            ):
                raise Refused(
                    "the last run was stopped as it ended. Its job has finished and its files are"
                    " complete, so this run would update them twice. To do that, add --fresh"
                )
            remove(f"{folder}/{name}")


def _add_run(index: Index, version: str, script: str) -> LoggedRun:
    remove(folder := f"{index.folder}/run-{len(index.runs)}")  # Of a run that never began.
    os.mkdir(folder, 0o700)
    entry = Entry(
        number=len(index.runs),
        version=version,
        script=script,
        directory=index.directory,
        folder=index.folder,
        identities=[index.identity, machines.identity_of(folder)],
        host=machines.host(),
        cache=machines.cache_of(folder),
        began_ns=lstat(folder).st_mtime_ns,
        outputs=files.outputs(),
    )
    index.runs.append(entry)
    return LoggedRun(index, entry)


@contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        where = f" ({error.filename})" if error.filename else ""
        raise Refused(
            f"cannot keep or undo the job's changes of files: {error.strerror}{where}. Nothing is"
            " lost. Mend that, and give the same command again"
        ) from error
