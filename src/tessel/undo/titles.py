"""Knowing a job in a folder that was renamed or copied, where its command has another title.

A title has the script's path. That differs between two folders if the script lies outside them, or
if only one of their paths needs quotes. Flags and stores are named by the title that a job began
with, so this works that title out from the folders that the job has been in.
"""

import json
import os
from collections.abc import Callable, Iterator
from contextlib import suppress

from tessel.undo import files, finding, flags, machines, stores
from tessel.undo.choices import Choice, Refused
from tessel.undo.jobs import Index, Job

#: Returns the title that this run's command would have had in another folder.
TitleIn = Callable[[str], str]


def as_begun(job: Job, title_in: TitleIn, moved_from: str | None) -> Job:
    """Return this folder's open job of the command, or the one that it is to take over."""
    if _is_known(job):
        return job
    for other, flag in _flagged(job, title_in):
        if machines.is_same(flag.identity, job.identity):
            return other
    if moved_from and (other := Job(job.directory, title_in(moved_from))) != job:
        with suppress(Refused):  # The run will meet that again.
            if not finding.find_moved(other, moved_from):
                return job
        return other
    return job


def check_copy(job: Job, title_in: TitleIn, choice: Choice) -> None:
    """Refuse a new job in a copy of a stopped one's folder, as `finding` does by one title."""
    if _is_known(job):
        return
    is_meant = choice.keep or choice.fresh
    for other, flag in list(_flagged(job, title_in)):
        if machines.is_same(flag.identity, job.identity):
            continue
        if not is_meant:
            finding.check_copy(other, flag)
        if not choice.dry_run:  # It came with the copy, and would stop each later job here.
            flags.take_down(other)
    for title in () if is_meant else _stopped_elsewhere(job, title_in):
        finding.check_unflagged(Job(job.directory, title))


def _is_known(job: Job) -> bool:
    return bool(flags.read(job) or finding.find(job))


def _flagged(job: Job, title_in: TitleIn) -> Iterator[tuple[Job, flags.Flag]]:
    for flag in flags.of_all_jobs(job.directory):
        index = _load(flag.folder)
        places = {flag.directory, *(run.directory for run in (index.runs if index else ()))}
        for title in {*map(title_in, places)} - {job.title}:
            if flags.read(other := Job(job.directory, title)) == flag:
                yield other, flag


def _stopped_elsewhere(job: Job, title_in: TitleIn) -> set[str]:
    roots = stores.roots_above(job.directory)
    found = (_load(f"{root}/{name}") for root in roots for name in files.names_in(root))
    titles = {each.title for each in found if each and each.title == title_in(each.directory)}
    return titles - {job.title}


def _load(store: str) -> Index | None:
    """Another job may be ending, or a later release's."""
    with suppress(OSError, Refused, json.JSONDecodeError):
        return Index.load(store) if os.path.isdir(store) else None
    return None
