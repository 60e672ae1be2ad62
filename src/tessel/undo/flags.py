"""The flag, by which a run that cannot reach a job's store still knows that there is one.

It is an attribute of the working directory, which no listing shows, and which goes along with a
rename or `cp -a`. Where that is refused, it is a file beside the store's root.

`cp -r`, `rsync` and `tar` leave attributes behind. So once a run has updated a file, a hidden
*marker* in the directory says the same. A script that ends by itself leaves none, since it must
leave the files that plain Python does.
"""

import json
import os
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from tessel.undo import asides, files, looks, machines, stores
from tessel.undo.jobs import Index, Job, LoggedRun, State, short_digest
from tessel.undo.rewinding import Rewound

_ATTRIBUTE, _MARKER = "user.tessel-undo-", f"{stores.PREFIX}marker-"
_MOST_LISTED = 5000  # Each new job looks, so a huge folder must not delay it.
_UNPLACED = "marker"  # In a run's folder. Moving it out succeeds once, and never after `unmark`.
_PLACE = "marker-place"  # Its path, by which `intercept/log.c` does so before an update.


class Flag(NamedTuple):
    folder: str  #: The store's.
    token: str  #: The latest run's.
    directory: str
    identity: list[int]


class Marker(NamedTuple):
    text: bytes
    time_ns: int


def token_of(index: Index) -> str:
    """Return what names a job and its latest run."""
    return f"{index.id}.{len(index.runs)}"


def is_behind(index: Index, token: str) -> bool:
    """Whether a token was made by a later run of this job than any in the index."""
    job, _, runs = token.partition(".")
    return job == index.id and int(runs) > len(index.runs)


def read(job: Job) -> Flag | None:
    with suppress(OSError):
        return Flag(*json.loads(os.getxattr(job.directory, _attribute(job))))
    found = filter(None, map(files.load, [*_files(job), _marker(job)]))
    flags = (Flag(*fields) for fields in found)
    return next(flags, None)


def of_all_jobs(directory: str) -> list[Flag]:
    """Return the attributes and markers that a folder has."""
    found = []
    with suppress(OSError):
        names = (name for name in os.listxattr(directory) if name.startswith(_ATTRIBUTE))
        found += [json.loads(os.getxattr(directory, name)) for name in names]
    with suppress(OSError), os.scandir(directory) as entries:
        paths = (entry.path for entry in islice(entries, _MOST_LISTED))
        found += filter(None, (files.load(path) for path in paths if _MARKER in path))
    return [Flag(*fields) for fields in found]


def put_up(job: Job, index: Index) -> None:
    flag = Flag(index.folder, token_of(index), job.directory, job.identity)
    Path(index.logged()[-1].folder, _UNPLACED).write_text(json.dumps(flag))
    try:
        os.setxattr(job.directory, _attribute(job), json.dumps(flag).encode())
    except OSError:
        with suppress(OSError):  # A copy may have brought one, which must not outrank the file.
            os.removexattr(job.directory, _attribute(job))
        files.store(_file_beside(stores.root_of(index.folder), job), flag)
    else:
        files.sync([job.directory])
    _remove_marker(job)
    if index.is_resumable:
        Path(index.logged()[-1].folder, _PLACE).write_bytes(os.fsencode(_marker(job)))


def mark(run: LoggedRun) -> None:
    """Put the marker in place, if a new job on a copy of the folder would repeat an update."""
    job, unplaced = Job(run.index.directory, run.index.title), f"{run.folder}/{_UNPLACED}"
    with suppress(OSError):
        if run.index.is_resumable and files.exists(unplaced) and _needs_marker(run.index):
            files.sync([unplaced])
            if machines.is_same(job.identity, run.index.identity):
                os.rename(unplaced, _marker(job))
                files.sync([job.directory])


def settle(run: LoggedRun) -> None:
    """The run has ended. Its marker goes if all that it changed is back as it was."""
    mark(run)
    with suppress(OSError):
        if not _needs_marker(run.index):
            unmark(run)


def unmark(run: LoggedRun) -> None:
    Path(run.folder, _UNPLACED).unlink(missing_ok=True)
    _remove_marker(Job(run.index.directory, run.index.title))


def read_marker(job: Job) -> Marker | None:
    status = files.status_of(_marker(job))
    return Marker(Path(_marker(job)).read_bytes(), status.st_mtime_ns) if status else None


def put_back(index: Index, marker: Marker | None) -> None:
    """Have the flag name this index's last run again, and the marker be as it was."""
    put_up(job := Job(index.directory, index.title), index)
    unplaced = Path(index.logged()[-1].folder, _UNPLACED)
    if marker is None:
        unmark(index.logged()[-1])
    else:
        unplaced.write_bytes(marker.text)
        os.utime(unplaced, ns=(marker.time_ns, marker.time_ns))
        files.sync([str(unplaced)])
        unplaced.rename(_marker(job))
    files.sync([job.directory])


def take_down(job: Job) -> None:
    _remove_marker(job)
    with suppress(OSError):
        os.removexattr(job.directory, _attribute(job))
        files.sync([job.directory])
    for file in _files(job):
        Path(file).unlink(missing_ok=True)
        files.sync_names([file])


def _needs_marker(index: Index) -> bool:
    """A resume undoes the run that stands, and may undo one that was kept for another script."""
    return any(
        _has_updates(run) or looks.early_markers(run)
        for run in index.logged()
        if (entry := run.entry).state == State.STANDS
        or (entry.state == State.KEPT and entry.kept_for != entry.version)
        if files.exists(run.log.file)
    )


def _has_updates(run: LoggedRun) -> bool:
    """A file that is only set aside, or is back as it was, has none."""
    nodes = Rewound(run.records(), is_copy=run.is_copy).nodes
    updated = (n for n in nodes if n.size or n.rows or n.then not in ("", n.now))
    paths = (node.then or node.now for node in updated)
    own = (path for path in paths if files.is_within(path, {run.index.directory}))
    return not all(stores.is_inside(path) or asides.is_placeholder(path) for path in own)


def _marker(job: Job) -> str:
    return f"{job.directory.rstrip('/')}{_MARKER}{short_digest(job.title)}"


def _remove_marker(job: Job) -> None:
    with suppress(OSError):
        os.unlink(_marker(job))
        files.sync([job.directory])


def _attribute(job: Job) -> str:
    return _ATTRIBUTE + short_digest(job.title)


def _file_beside(root: str, job: Job) -> str:
    return f"{root}-{short_digest((job.title, job.identity))}"


def _files(job: Job) -> list[str]:
    roots = map(stores.root_in, (*files.upwards(job.directory), stores.home()))
    return [file for root in roots if files.exists(file := _file_beside(root, job))]
