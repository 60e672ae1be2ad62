"""Finding the logbook that a user means."""

import os
import sys
from datetime import datetime
from pathlib import Path

from tessel.cli import options
from tessel.cli.choosing import JOB_HELP, matching
from tessel.cli.options import option
from tessel.cli.survey import SHORT_ID, JobState
from tessel.logbook import storage
from tessel.logbook.entries import Run
from tessel.net.accounts import user_name
from tessel.protocol.wording import harmless, plural, some_of
from tessel.system.errors import ClusterError

JOB = option("job", nargs="?", default="", metavar="JOB", help=f"{JOB_HELP} (default: the latest)")
CLUSTER = options.cluster("any; it need not be up")
_MOST_NAMED = 3


def latest_runs(directory: Path | None) -> list[Run]:
    """Return that of each job, newest first."""
    cluster = directory and os.fsencode(os.path.realpath(directory))
    return [run for run in storage.latest_runs() if cluster in (None, run.cluster)]


def as_job(run: Run) -> JobState:
    cluster, counts = os.fsdecode(run.cluster), (run.submitted, run.done, run.skipped)
    known = run.job, run.title, user_name(), run.state, run.number, run.began, cluster
    folder = run.folder.decode(errors="replace")
    return JobState(*known, 0, *counts, failed=run.failed, folder=folder, is_confirmed=False)


def open_jobs(latest: list[Run]) -> list[JobState]:
    """Return the unfinished and kept ones. A new job with an old one's name has ended that."""
    by_name = {(run.cluster, run.name): run for run in reversed(latest)}
    return [as_job(run) for run in by_name.values() if run.ending != "finished"]


def add_counts(job: JobState) -> None:
    """The heads know how far a job is only while it runs."""
    run = storage.latest_run(job.id) if job.state != "running" else None
    if run and run.number >= job.epoch:
        job.submitted, job.done, job.skipped = run.submitted, run.done, run.skipped
        job.failed = run.failed


def runs_of(text: str, directory: Path | None) -> list[Run]:
    """Return the runs of the latest job that fits, oldest first."""
    found = matching(text, list(map(as_job, latest_runs(directory))), loosely=True)
    if not found:
        where = f" of the cluster {directory}" if directory else ""
        raise ClusterError(
            f"no job{where}{f' that matches {text!r}' if text else ''} has a logbook in"
            f" {storage.folder()}. A run keeps one in the TESSEL_HOME of its own account"
        )
    if older := [job.id[:SHORT_ID] for job in found[1:] if text]:
        names = f"{plural(len(older), 'older job')}: {some_of(older, _MOST_NAMED)}"
        print(f"tessel: {text!r} also matches {names}", file=sys.stderr)
    return storage.runs_of(found[0].id)


def heading(run: Run) -> str:
    job = f"Job {run.job[:SHORT_ID]} ({as_job(run).short_name})"
    return f"{job}, run {run.number} of {when(run.began)}, {run.state}"


def when(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds):%Y-%m-%d %H:%M}"


def short(path: str, run: Run) -> str:
    """Spell a path, or a `file:line`, from the job's folder."""
    return harmless(path.removeprefix(os.fsdecode(run.folder) + "/"))
