"""The script's part in finding its job; see `tessel.wire.job_names`."""

import ctypes
import os
import shlex
import struct
import sys
from functools import partial
from pathlib import Path

from tessel.launch import embedded
from tessel.script.start.options import RunOptions
from tessel.wire import job_names
from tessel.wire.job_names import Folder, Wanted

_TITLE_START = 1000  # What is kept of a title that is too long.
_STATX_INODE_AND_BIRTH, _STATX_BYTES, _CURRENT_FOLDER = 0x900, 256, -100
_STATX = struct.Struct("=I28xQ40xqI")  # Which fields it has, the inode, and the time of birth.


def wanted_by(options: RunOptions) -> Wanted:
    here = os.getcwd()
    return Wanted(
        _title(options),
        Folder(os.fsencode(here), _identity()),
        holds_script=os.path.realpath(options.script.parent) == here,
        is_named=options.job is not None,
        moved_from=bytes(options.moved_from.resolve()) if options.moved_from else None,
        reuse=options.reuse,
        script="" if options.job else shlex.quote(os.path.realpath(options.script)),
    )


def start_embedded(wanted: Wanted) -> embedded.Embedded:
    """Each embedded job has a cluster to itself, so it is chosen before any head runs."""
    jobs = [
        job._replace(folder=_folder_in_records(path))
        if job.title == wanted.title and not job.folder
        else job
        for path, job in embedded.known().items()
    ]
    while True:
        name = job_names.choose(wanted, jobs, _notify)
        try:
            return embedded.Embedded(name, wanted.folder, wanted.title)
        except embedded.Busy:
            if not any(job.kept and job.name == name for job in jobs):
                raise
        # Another run has just taken that one up.
        jobs = [job._replace(kept=False) if job.name == name else job for job in jobs]


def _notify(text: str) -> None:
    print(f"tessel: {text}", file=sys.stderr, flush=True)


def _title(options: RunOptions) -> str:
    title = options.job or shlex.join([os.path.realpath(options.script), *options.arguments])
    if len(title) > _TITLE_START:  # As for `study.py data/*.nc`. Others are spared the imports.
        import getpass
        import hashlib

        from tessel.wire.heads import MAX_NAME_CHARACTERS

        if len(title) + job_names.TAG_CHARACTERS + len(getpass.getuser()) > MAX_NAME_CHARACTERS:
            digest = hashlib.sha256(os.fsencode(title)).hexdigest()[:32]
            return f"{title[:_TITLE_START]} ... {digest}"
    return title


def _identity() -> str:
    """An inode's number is used again, but not with the same time of birth."""
    found = ctypes.create_string_buffer(_STATX_BYTES)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_CURRENT_FOLDER, b".", 0, _STATX_INODE_AND_BIRTH, found)
    fields, inode, seconds, nanoseconds = _STATX.unpack_from(found)
    is_known = fields & _STATX_INODE_AND_BIRTH == _STATX_INODE_AND_BIRTH and seconds
    return f"{inode} {seconds}.{nanoseconds:09}" if is_known else ""


def _folder_in_records(cluster: Path) -> Folder | None:
    """Look in the ledger of an embedded job that an earlier release left."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    from tessel.records.checked import CheckedStore
    from tessel.records.jobs import Jobs
    from tessel.records.sqlite import SqliteStore
    from tessel.wire import volumes

    async def read(file: Path) -> list[bytes]:
        store = SqliteStore(file)
        try:
            jobs = Jobs(CheckedStore(store))
            found = await jobs.unfinished()
            return await volumes.read_all(partial(jobs.read, found[0].id)) if found else []
        finally:
            await store.close()

    if not (file := cluster / "data" / embedded.HEAD / "records.sqlite").exists():
        return None
    with ThreadPoolExecutor() as thread:  # A notebook has an event loop running already.
        return job_names.folder_in_ledger(thread.submit(asyncio.run, read(file)).result())
