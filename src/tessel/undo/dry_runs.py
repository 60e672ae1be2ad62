"""Dry runs, which leave the job's files and its log as they were.

One begins as a resume does, by undoing the stopped run, since the script must find the same files.
Afterwards it is undone itself, the stopped run's undo is reversed, and the index is as before.
Until then it is a stopped run like any other, so if it is cut off, the next run undoes it.
"""

import os
import pickle
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from tessel.system.removal import discard_folder
from tessel.undo import (
    applying,
    conflicts,
    flags,
    folder_times,
    neighbours,
    resuming,
    survivors,
    tidying,
)
from tessel.undo.choices import Choice, Notify, Refused, named
from tessel.undo.jobs import Index, Job, LoggedRun, State, locked
from tessel.undo.records import Head


class _Before(NamedTuple):
    job_index: Index
    marker: flags.Marker | None
    process: int  #: The dry run's.


def refuse_if_running(index: Index) -> None:
    """A run would end the live one."""
    if any(map(survivors.is_alive, index.logged()[-1:])):
        raise Refused("the job is running, and a dry run would move its files; see `tessel why`")


def remember(index: Index, file: str, notify: Notify) -> None:
    """Come just before the dry run's first change, with the index locked."""
    resuming.complete_steps(index, notify)
    marker = flags.read_marker(Job(index.directory, index.title))
    Path(file).write_bytes(pickle.dumps(_Before(index, marker, os.getpid())))


def take_back(file: str, notify: Notify) -> None:
    """Its process has ended. Refuse if a stranger has changed what it changed."""
    before = None
    with suppress(FileNotFoundError, EOFError):
        before = pickle.loads(Path(file).read_bytes())
    if before is None or not (index := Index.load(before.job_index.folder)):
        return
    for run in _own_runs(index, before):
        survivors.end(run, lambda _: None)
    with locked(index.folder):
        if index := Index.load(index.folder):
            _restore(index, before, notify)


def _own_runs(index: Index, before: _Before) -> list[LoggedRun]:
    added = index.logged()[len(before.job_index.runs) :]
    is_ours = all(run.log[Head.REHEARSER] == before.process for run in added)
    if index.id != before.job_index.id or not is_ours:
        raise Refused("another run has taken the job over")
    return added


def _restore(index: Index, before: _Before, notify: Notify) -> None:
    added, entries = _own_runs(index, before), before.job_index.runs
    resuming.complete_steps(index, notify)
    were_undone = {entry.number for entry in entries if entry.state == State.UNDONE}
    for run in reversed(index.logged()):
        is_to_go = run.entry.number >= len(entries) or run.entry.number in were_undone
        if is_to_go and run.entry.state != State.UNDONE:
            _undo(run, notify)
    for run in index.logged()[: len(entries)]:
        if run.entry.state == State.UNDONE and run.entry.number not in were_undone:
            applying.start_redo(run)
            index.save()
            resuming.complete_steps(index, notify)
            run.entry.state = entries[run.entry.number].state  # Only one may stand.
    if not entries:
        tidying.remove_job(index, notify)
        return
    stores = {store for run in added for store in (*run.other_stores(), run.folder)}
    index = replace(index, runs=entries)
    flags.put_back(index, before.marker)  # First, since no flag may be ahead of the index.
    index.save()
    for store in stores:
        discard_folder(store)
    folder_times.note_put_back(index)


def _undo(run: LoggedRun, notify: Notify) -> None:
    plan = conflicts.plan_undo(run, resuming.sealed(run), Choice(), lambda _: None)
    if theirs := [*plan.foreign, *plan.late_rows]:
        raise Refused(f"someone else has changed {named(set(theirs))} meanwhile")
    neighbours.check(run, plan)
    applying.start_undo(run, plan)
    run.index.save()
    resuming.complete_steps(run.index, notify)
