"""Which job a run belongs to.

A job has a *title*, which is the command or the name that the user gave, and belongs to one folder.
The *name* that it is stored under is its title and a tag, so that one title can be in use in many
folders. Names never change, so a job's record says where its latest run was. Releases before 0.3.0
stored the bare title, and no folder.

The title ends in the run's index in a batch array, if its script reads that.

A run with `--reuse` that has nothing to resume takes up a kept job of its folder: one with its
title, or else the latest of the same script. So the record also says the latest run's title.
"""

import filecmp
import itertools
import json
import marshal
import os
import re
import shlex
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import PurePath
from typing import NamedTuple

import msgspec
import xxhash

from tessel.system.errors import ClusterError
from tessel.system.renames import identity_of, new_places

TAG_CHARACTERS = 18
#: The master adds this note if 0.3.2 or an earlier release has run the job since it last finished.
#: It holds `Job.began`, as text.
EARLIER_RELEASE = "earlier release"
#: Begins the key of a note for each folder that a job has run in; see `tessel.master.moves`.
FOLDER_NOTE = "folder."
TAKE, REDO = "take", "redo"  #: What may become of results that an earlier release made.
TAKEN = "old results taken"  #: The master adds this note if the user has chosen that.
_RENAMED_LEVELS = 3  # A job's folder, and those above it that are searched for under new names.
_TAG = re.compile(r" @[0-9a-f]{16}\Z")
ARRAY_INDICES = ["SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID"]
ARRAY_INDICES += ["LSB_JOBINDEX", "SGE_TASK_ID"]
_INDEX = re.compile(rf" \[(?:{'|'.join(ARRAY_INDICES)})=\d+\]\Z")
#: The heading of a run's journal, as 0.2.0 noted it in the ledger.
_HEADING = re.compile(rb"files\.1\.journal\.\d{6}\.0{12}(?:\xc4.|\xc5..)(\[[^\n]*)\n", re.DOTALL)
#: A note of receipts, and the size of the first one's name.
_RECEIPT = re.compile(rb"files\.1\.original\.\w{16}.{2,5}?(\[).{4}\(.{4}u(.{4})", re.DOTALL)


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
    old_results: str = ""  #: TAKE or REDO, if the user has said.
    package_folders: list[bytes] = []  #: The script's, in the order of its search.


class Known(NamedTuple):
    """A job that is unfinished or kept."""

    name: str
    title: str
    folder: Folder | None
    kept: bool
    opened: float


def title_of(name: str) -> str:
    return _TAG.sub("", name)


def with_index(variable: str, index: str) -> str:
    return f" [{variable}={index}]"


def without_index(title: str) -> str:
    return _INDEX.sub("", title)


def choose(wanted: Wanted, every: list[Known], notify: Callable[[str], None]) -> str:
    """Return the name of the user's job to resume or to reuse, or of a new one."""
    here = wanted.folder
    unfinished = [job for job in every if not job.kept]
    jobs = {job.name: job.folder for job in unfinished if is_same_command(job, wanted)}
    if not any(folder and folder.path == here.path for folder in jobs.values()):
        jobs |= _but_for_index(wanted, unfinished)
    known = {name: folder for name, folder in jobs.items() if folder}
    unplaced = [name for name in jobs if name not in known]
    renamed = [name for name in known if here.identity and known[name].identity == here.identity]
    at_path = [name for name in known if known[name].path == here.path]
    own = renamed or [name for name in at_path if not _new_place(known[name])]
    old = wanted.moved_from
    is_there = any(not job.kept and job.folder and job.folder.path == old for job in every)
    is_coming = any(known[name].path == old for name in known if name not in own)
    if own and is_coming:
        raise ClusterError(
            f"{wanted.title!r} is unfinished in this folder too. Leave out --moved-from to resume"
            " that job, or `tessel discard` it first"
        )
    if own:
        return own[0]
    if wanted.reuse and not is_coming and (kept := _reusable(wanted, every)):
        return max(kept, key=lambda job: (job.title == wanted.title, job.opened)).name
    # With a name that is in use nowhere, the job has finished or has yet to begin.
    if old is not None and (jobs or is_there or not wanted.is_named):
        return _moved(wanted.title, old, known, unplaced)
    if old is not None and old != here.path:
        notify(f"no job named {wanted.title!r} is unfinished on this cluster, so this is a new one")
    for name in at_path:
        if (place := _new_place(known[name])) and _shares_data(str(here), place):
            raise ClusterError(
                f"{wanted.title!r} is unfinished in the folder that was here, and is now {place}."
                " This one may be its copy. To resume the job here, add `--moved-from .`; to start"
                " another, add `--job` with a new name"
            )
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
    names = (new_name(wanted.title, here.path, seed) for seed in itertools.count())
    taken = {job.name for job in every}
    return next(name for name in names if name not in taken)


def new_name(title: str, folder: bytes, seed: int = 0) -> str:
    return f"{title} @{xxhash.xxh3_64_hexdigest(folder, seed)}"


def _but_for_index(wanted: Wanted, jobs: list[Known]) -> dict[str, Folder | None]:
    """Return this folder's job of the command, if only it or only this run has an array's index.

    Earlier releases noted none, and a user may resume an array's task by hand.
    """
    found = [
        job
        for job in jobs
        if job.folder and job.folder.path == wanted.folder.path and job.title != wanted.title
        if job.title == without_index(wanted.title) or wanted.title == without_index(job.title)
    ]
    if len(found) > 1:
        raise ClusterError(
            f"{len(found)} tasks of an array are unfinished here, such as {found[0].title!r}. To"
            " resume one, set that variable; to start another job, add `--job` with a new name"
        )
    return {job.name: job.folder for job in found}


def is_same_command(job: Known, wanted: Wanted) -> bool:
    """A title has the script's path, which changes if the script moves with the job's folder."""
    if job.title == wanted.title:
        return True
    here, folder = wanted.folder, job.folder
    if not (folder and wanted.script):
        return False
    is_renamed = bool(here.identity) and folder.identity == here.identity
    is_brought = wanted.moved_from is not None and _is_below(folder.path, wanted.moved_from)
    place = os.path.relpath(shlex.split(wanted.script)[0], str(here))
    script = shlex.quote(os.path.normpath(os.path.join(str(folder), place)))
    is_same = job.title == script + wanted.title.removeprefix(wanted.script)
    return is_same and (is_renamed or is_brought)


def _is_below(path: bytes, top: bytes) -> bool:
    return os.path.join(path, b"").startswith(os.path.join(top, b""))


def _new_place(folder: Folder) -> str:
    """Return where a folder is found, if it has left its path.

    Another identity at its path proves nothing: that may be its copy, on another machine.
    """
    path = str(folder)
    if not folder.identity or identity_of(path) in ("", folder.identity):
        return ""
    tops = (path, *map(str, PurePath(path).parents))[:_RENAMED_LEVELS]
    places = (place for top in tops for place in new_places(path, top))
    return next((place for place in places if identity_of(place) == folder.identity), "")


def _shares_data(folder: str, other: str) -> bool:
    """Whether any file but a Python file is the same in both."""
    for top, _, names in os.walk(folder):
        data = [name for name in names if not name.endswith((".py", ".pyc"))]
        twin = os.path.join(other, os.path.relpath(top, folder))
        if any(filecmp.cmpfiles(top, twin, [name])[0] for name in data):
            return True
    return False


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
    below = [name for name in known if _is_below(known[name].path, old)]
    if len(found := exact or unplaced or below) != 1:
        count = f"{len(found)} unfinished jobs" if found else "no unfinished job"
        raise ClusterError(f"{title!r} has {count} in {os.fsdecode(old)}; see `tessel jobs`")
    return found[0]


def folder_in_ledger(entries: Iterable[bytes], here: Folder) -> Folder | None:
    """Return where an older job last ran. Only one that changed a file has a record of it.

    That of 0.1.0 can confirm that it was `here`: its stash names files by their whole paths. Its
    journal has those, if it is in reach.
    """
    ledger = b"".join(entry[2:] for entry in entries)
    if headings := _HEADING.findall(ledger):
        return Folder(os.fsencode(os.path.normpath(json.loads(headings[-1])[1])))
    for receipt in _RECEIPT.finditer(ledger):
        name = ledger[receipt.end() : receipt.end() + int.from_bytes(receipt[2], "little")]
        item = f"/{xxhash.xxh3_64_hexdigest(os.path.join(here.path, name))}-".encode()
        if not os.path.isabs(name) and item in ledger:
            return Folder(here.path)
    for receipt in _RECEIPT.finditer(ledger):
        with suppress(OSError, ValueError, EOFError):
            name, _, stashed, _ = marshal.loads(memoryview(ledger)[receipt.start(1) :])[0]
            if folder := _folder_in_journal(name, stashed):
                return folder
    return None


def _folder_in_journal(name: str, item: str) -> Folder | None:
    """Return the folder that still has a file of this name, whose original 0.1.0 kept as `item`."""
    with open(os.path.join(os.path.dirname(item) or os.devnull, "journal"), "rb") as journal:
        for kind, *details in map(json.loads, journal):
            if kind == "original" and details[1] == item and details[0].endswith(f"/{name}"):
                folder = Folder(os.fsencode(details[0].removesuffix(f"/{name}") or "/"))
                return folder if os.path.lexists(details[0]) else None
    return None
