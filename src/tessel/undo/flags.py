"""The flag, by which a run that cannot reach a job's store still knows that there is one.

It is an attribute of the working directory, which no listing shows, and which goes along with a
rename or `cp -a`. Where that is refused, it is a file beside the store's root.
"""

import json
import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tessel.undo import files, stores
from tessel.undo.jobs import Index, Job, short_digest


class Flag(NamedTuple):
    folder: str  #: The store's.
    token: str  #: The latest run's.
    directory: str
    identity: list[int]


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
    found = filter(None, map(files.load, _files(job)))
    flags = (Flag(*fields) for fields in found)
    return next(flags, None)


def put_up(job: Job, index: Index) -> None:
    flag = Flag(index.folder, token_of(index), job.directory, job.identity)
    try:
        os.setxattr(job.directory, _attribute(job), json.dumps(flag).encode())
    except OSError:
        with suppress(OSError):  # A copy may have brought one, which must not outrank the file.
            os.removexattr(job.directory, _attribute(job))
        files.store(_file_beside(stores.root_of(index.folder), job), flag)
    else:
        files.sync([job.directory])


def take_down(job: Job) -> None:
    with suppress(OSError):
        os.removexattr(job.directory, _attribute(job))
        files.sync([job.directory])
    for file in _files(job):
        Path(file).unlink(missing_ok=True)
        files.sync_names([file])


def _attribute(job: Job) -> str:
    return f"user.tessel-undo-{short_digest(job.title)}"


def _file_beside(root: str, job: Job) -> str:
    return f"{root}-{short_digest((job.title, job.identity))}"


def _files(job: Job) -> list[str]:
    roots = map(stores.root_in, (*files.upwards(job.directory), stores.home()))
    return [file for root in roots if files.exists(file := _file_beside(root, job))]
