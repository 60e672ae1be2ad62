"""Which job a run belongs to.

A job has a *title*, which is the command or the name that the user gave, and belongs to one folder.
The *name* that it is stored under is its title and a tag, so that one title can be in use in many
folders. Names never change, so a job's record says where its latest run was. Releases before 0.3.0
stored the bare title, and no folder.

A run with `--reuse` that has nothing to resume takes up a kept job of its folder: one with its
title, or else the latest of the same script. So the record also says the latest run's title.
"""

import itertools
import json
import os
import re
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import msgspec
import xxhash

from tessel.wire.cluster import ClusterError

TAG_CHARACTERS = 18
_TAG = re.compile(r" @[0-9a-f]{16}\Z")
#: The heading of a run's journal, as 0.2.0 noted it in the ledger. See `script.files.trail`.
_HEADING = re.compile(rb"files\.1\.journal\.\d{6}\.0{12}(?:\xc4.|\xc5..)(\[[^\n]*)\n", re.DOTALL)


class Folder(msgspec.Struct, array_like=True, frozen=True):
    path: bytes
    identity: str = ""  #: It stays if the folder is renamed. Empty if the file system has none.

    def __str__(self) -> str:
        return os.fsdecode(self.path)


class Wanted(msgspec.Struct, frozen=True):
    """What a run knows of the job that it belongs to."""

    title: str
    folder: Folder
    holds_script: bool = True  #: The script is in that folder.
    is_named: bool = False  #: The user gave the title.
    moved_from: bytes | None = None  #: The user says that the job ran in or below this.
    reuse: bool = False
    script: str = ""  #: How the titles of its script start, unless it is named.
    #: What is installed; see `tessel.master.variables`.
    software: dict[bytes, bytes] = msgspec.field(default_factory=dict)


class Known(NamedTuple):
    """A job that is unfinished or kept."""

    name: str
    title: str
    folder: Folder | None
    kept: bool
    opened: float


def title_of(name: str) -> str:
    return _TAG.sub("", name)


def choose(wanted: Wanted, every: list[Known], notify: Callable[[str], None]) -> str:
    """Return the name of the user's job to resume or to reuse, or of a new one."""
    here = wanted.folder
    jobs = {job.name: job.folder for job in every if job.title == wanted.title and not job.kept}
    known = {name: folder for name, folder in jobs.items() if folder}
    unplaced = [name for name in jobs if name not in known]
    renamed = [name for name in known if here.identity and known[name].identity == here.identity]
    if own := renamed or [name for name in known if known[name].path == here.path]:
        return own[0]
    if wanted.reuse and (kept := _reusable(wanted, every)):
        return max(kept, key=lambda job: (job.title == wanted.title, job.opened)).name
    # With a name that is in use nowhere, the job has finished or has yet to begin.
    if wanted.moved_from is not None and (jobs or not wanted.is_named):
        return _moved(wanted.title, wanted.moved_from, known, unplaced)
    if unplaced and wanted.holds_script:
        notify(
            "resuming a job of an earlier release, which did not record its folder. If it did not"
            " run in this one, its results are another folder's: stop this run, and add --fresh"
        )
        return unplaced[0]
    if unplaced:
        notify(
            "an earlier release left this command unfinished, and did not record in which folder,"
            " so this is a new job. If it was here, stop this run, `tessel discard` it, and use"
            " `tessel run --moved-from .`"
        )
    elif known and wanted.is_named:
        notify(
            f"{wanted.title!r} is also unfinished in {next(iter(known.values()))}. A job belongs"
            " to its folder, so this is a new one; `--moved-from` brings a job to another folder"
        )
    # A job that has moved away from here keeps the name that it got here.
    tags = (xxhash.xxh3_64_hexdigest(here.path, seed) for seed in itertools.count())
    taken = {job.name for job in every}
    return next(name for tag in tags if (name := f"{wanted.title} @{tag}") not in taken)


def _reusable(wanted: Wanted, every: list[Known]) -> list[Known]:
    def is_here(folder: Folder) -> bool:
        is_renamed = bool(folder.identity) and folder.identity == wanted.folder.identity
        return is_renamed or folder.path in (wanted.folder.path, wanted.moved_from)

    def is_ours(title: str) -> bool:
        is_sibling = bool(wanted.script) and f"{title} ".startswith(f"{wanted.script} ")
        return is_sibling or title == wanted.title

    return [
        job
        for job in every
        if job.kept and job.folder and is_here(job.folder) and is_ours(job.title)
    ]


def _moved(title: str, old: bytes, known: Mapping[str, Folder], unplaced: list[str]) -> str:
    exact = [name for name in known if known[name].path == old]
    below = [name for name in known if known[name].path.startswith(os.path.join(old, b""))]
    if len(found := exact or unplaced or below) != 1:
        count = f"{len(found)} unfinished jobs" if found else "no unfinished job"
        raise ClusterError(f"{title!r} has {count} in {os.fsdecode(old)}; see `tessel jobs`")
    return found[0]


def folder_in_ledger(entries: Iterable[bytes]) -> Folder | None:
    """Return where a job of 0.2.0 last ran. Only one that changed a file has a record of it."""
    headings = _HEADING.findall(b"".join(entry[2:] for entry in entries))
    return Folder(os.fsencode(os.path.normpath(json.loads(headings[-1])[1]))) if headings else None
