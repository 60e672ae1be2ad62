"""A run line by line, beside an unfinished job of the same command.

It is a resume that skips no task: the job's changes go back first, and its own go into the job's
log. If it gets to its end, its files stand.
"""

from tessel import undo
from tessel.client.link import JobStopped
from tessel.client.options import RunOptions
from tessel.paths import transaction
from tessel.script.ending import is_success
from tessel.script.start.naming import wanted_by
from tessel.undo.earlier import converting


def join_unfinished(options: RunOptions) -> None:
    title = wanted_by(options).title
    job = transaction.job_here(options, title)
    if not (undo.is_open(job) or converting.may_concern(job, title)):
        return
    if undo.live_run(job):
        raise JobStopped(
            "this command is running in this folder already; wait for it, or use `tessel cancel`"
        )
    transaction.begin(options, title)


def leave_unfinished(error: BaseException | None) -> BaseException | None:
    """Return what to report."""
    if not (begun := transaction.current):
        return error
    try:
        if is_success(error):
            begun.prepare_commit()
            begun.commit(leaves_job=True)
        else:
            begun.stop(error, has_progressed=False)
    except JobStopped as refusal:
        return refusal
    return error
