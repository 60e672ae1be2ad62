"""Which cluster's job a log belongs to. All jobs of one command in one folder find the same log."""

import os
from contextlib import suppress
from itertools import chain
from pathlib import Path

from tessel.intercept import observer
from tessel.system.renames import new_places
from tessel.undo import flags, opening, stores
from tessel.undo.choices import Notify, Refused
from tessel.undo.jobs import Job, LoggedRun

LEDGER = "ledger"  #: In a log's store: its job's id, and how long that one's ledger is known to be.
RUN_OF = "job"  #: In a run's folder: the id of its job, unless it has none, as with `--sequential`.


def owner_of(job: Job) -> str:
    """Return the id of the job that last recorded anything with this log, if any has."""
    with suppress(OSError, Refused), observer.paused():
        if folder := opening.folder_of(job):
            return _owner_in(folder)
    return ""


def discard_log(job: Job, job_id: str, notify: Notify, *, may_be_running: bool) -> None:
    """Give up a discarded job's log, unless another job has taken it over."""
    if owner_of(job) != job_id:  # Its folder may have been renamed.
        tops = job.directory, os.path.dirname(job.directory)
        places = chain([os.getcwd()], *(new_places(job.directory, top) for top in tops))
        others = (Job(place, job.title) for place in filter(os.path.isdir, places))
        job = next((other for other in others if owner_of(other) == job_id), job)
        if owner_of(job) != job_id:
            with suppress(OSError):
                _word_of(job_id).parent.mkdir(parents=True, exist_ok=True)
                _word_of(job_id).touch()
        if not os.path.isdir(job.directory):
            notify(
                f"{job.directory} is gone, so the job's undo log stays. If that folder has moved,"
                " the same command there puts back what its tasks had set aside"
            )
            return
    with opening.refusing():
        if owner_of(job) not in (job_id, ""):
            return
        if not (run := opening.live_run(job)) or (may_be_running and _is_of(run, job_id)):
            opening.discard(job, notify)


def discarded_owner(job: Job) -> str:
    """Return the id of this log's job, if that was discarded while its folder was not found."""
    with observer.paused():
        return owner if (owner := owner_of(job)) and _word_of(owner).exists() else ""


def discard_left_behind(job: Job, notify: Notify) -> None:
    """Give up the log of a job that was discarded after its folder had moved here, as a copy.

    That log may hold inputs that were set aside, and no job is left that could be brought here.
    """
    with observer.paused(), opening.refusing():
        if (flag := flags.read(job)) and not os.path.lexists(flag.directory):
            owner = _owner_in(flag.folder)
            if owner and _word_of(owner).exists() and not opening.folder_of(job):
                opening.discard(job, notify, moved_from=flag.directory)


def _owner_in(store: str) -> str:
    with suppress(OSError):
        return Path(store, LEDGER).read_text().partition(" ")[0]
    return ""


def _word_of(job_id: str) -> Path:
    return Path(stores.home(), "discarded", job_id)


def _is_of(run: LoggedRun, job_id: str) -> bool:
    note = Path(run.folder, RUN_OF)
    return note.exists() and note.read_text() == job_id
