"""Runs that are made only to be compared, and must leave no trace; see `check.outcomes`.

One is a run of the job itself that never commits. So if it is cut off, the next run undoes it.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from tessel.undo import files, finding, leftovers, resuming, stores, survivors, tidying
from tessel.undo.choices import Choice, Notify
from tessel.undo.jobs import Job, locked
from tessel.undo.opening import refusing
from tessel.undo.records import Head, Log, changed_paths
from tessel.undo.running import Run


def confine(run: Run) -> None:
    """Have this process killed before any of the run's does what no undo could reach."""
    Log(f"{run.log_folder}/log")[Head.REHEARSER] = os.getpid()


@contextmanager
def taking_back(job: Job, notify: Notify) -> Iterator[set[str]]:
    """Yield the paths that it has changed. Then undo it, and drop what it made.

    If a stranger has changed one of them, that is refused, as it is for a resume.
    """
    if not (index := finding.find(job)) or not (run := index.standing()):
        yield set()
        return
    with refusing():
        survivors.end(run, lambda _: None)
    with refusing(), locked(index.folder):
        tops = {path for path in changed_paths(run.records()) if not stores.is_inside(path)}
        paths = tops | {path for top in tops for path, _ in files.walk(top)}
        try:
            yield {path for path in paths if leftovers.is_work(path, path, job.directory)}
        finally:
            resuming.undo(index, Choice(), notify, run.entry.version, run.entry.variables)
            index.is_finished = True
            if any(plan.foreign or plan.late_rows for _, plan in leftovers.undone_plans(index)):
                leftovers.settle(index, notify, may_return=False)
            tidying.remove_job(index, notify)
