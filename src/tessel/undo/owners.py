"""Which cluster's job a log belongs to. All jobs of one command in one folder find the same log."""

import os
from contextlib import suppress
from itertools import chain
from pathlib import Path

from tessel.intercept import observer
from tessel.system.renames import new_places
from tessel.undo import opening
from tessel.undo.choices import Notify, Refused
from tessel.undo.jobs import Job

LEDGER = "ledger"  #: In a log's store: its job's id, and how long that one's ledger is known to be.


def owner_of(job: Job) -> str:
    """Return the id of the job that last recorded anything with this log, if any has."""
    with suppress(OSError, Refused), observer.paused():
        if folder := opening.folder_of(job):
            return Path(folder, LEDGER).read_text().partition(" ")[0]
    return ""


def discard_log(job: Job, job_id: str, notify: Notify, *, may_be_running: bool) -> None:
    """Give up a discarded job's log, unless another job has taken it over."""
    if not os.path.isdir(job.directory):  # It may have been renamed.
        tops = job.directory, os.path.dirname(job.directory)
        places = chain([os.getcwd()], *(new_places(job.directory, top) for top in tops))
        others = (Job(place, job.title) for place in filter(os.path.isdir, places))
        job = next((other for other in others if owner_of(other) == job_id), job)
    with opening.refusing():
        if owner_of(job) in (job_id, "") and (may_be_running or not opening.is_running(job)):
            opening.discard(job, notify)
