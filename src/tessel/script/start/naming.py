"""The script's part in finding its job; see `tessel.protocol.job_names`."""

import os
import shlex
import sys
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path

from tessel.client.options import RunOptions
from tessel.launch import embedded
from tessel.net.cluster import Supply
from tessel.protocol import job_names
from tessel.protocol.job_names import Folder, Wanted
from tessel.protocol.wording import as_text
from tessel.system.renames import identity_of

_TITLE_START = 1000  # What is kept of a title that is too long.


def wanted_by(options: RunOptions) -> Wanted:
    here = os.getcwd()
    return Wanted(
        _title(options),
        Folder(os.fsencode(here), identity_of(here)),
        holds_script=os.path.realpath(options.script.parent) == here,
        is_named=options.job is not None,
        moved_from=bytes(options.moved_from.resolve()) if options.moved_from else None,
        reuse=options.reuse,
        old_results=options.old_results or os.environ.get("TESSEL_OLD_RESULTS", ""),
        script="" if options.job else as_text(shlex.quote(os.path.realpath(options.script))),
    )


def start_embedded(
    wanted: Wanted, supply: Supply | None = None, *, only_looks: bool = False
) -> embedded.Embedded:
    """Each embedded job has a cluster to itself, so it is chosen before any head runs."""
    jobs = [
        job._replace(folder=_folder_in_records(path, wanted.folder))
        if job.title == wanted.title and not job.folder
        else job
        for path, job in embedded.known().items()
    ]
    while True:
        name = job_names.choose(wanted, jobs, _notify)
        try:
            return embedded.Embedded(
                name, wanted.folder, wanted.title, supply, only_looks=only_looks
            )
        except embedded.Busy:
            if not any(job.kept and job.name == name for job in jobs):
                raise
        # Another run has just taken that one up.
        jobs = [job._replace(kept=False) if job.name == name else job for job in jobs]


def refuse_if_running(wanted: Wanted) -> None:
    for path, job in embedded.known().items():
        if job.title == wanted.title and job.folder and job.folder.path == wanted.folder.path:
            os.close(embedded.lock_folder(path, job.name))


def _notify(text: str) -> None:
    print(f"tessel: {text}", file=sys.stderr, flush=True)


def _title(options: RunOptions) -> str:
    title = options.job or shlex.join([os.path.realpath(options.script), *options.arguments])
    title = as_text(title + _array_index(options))
    if len(title) > _TITLE_START:  # As for `study.py data/*.nc`. Others are spared the imports.
        import hashlib

        from tessel.net.accounts import user_name
        from tessel.protocol.heads import MAX_NAME_CHARACTERS

        if len(title) + job_names.TAG_CHARACTERS + len(user_name()) > MAX_NAME_CHARACTERS:
            digest = hashlib.sha256(os.fsencode(title)).hexdigest()[:32]
            return f"{title[:_TITLE_START]} ... {digest}"
    return title


def _array_index(options: RunOptions) -> str:
    """A script that reads its index in a batch array has other work to do for each.

    A name that the user gives is one job, whatever the index, as in a chain of restarts.
    """
    if options.job:
        return ""
    if not (indices := [name for name in job_names.ARRAY_INDICES if name in os.environ]):
        return ""
    from tessel.script.start.software import may_use_variable

    ignored = os.environ.get("TESSEL_IGNORE_ENV", "").replace(",", " ").split()
    for name in filter(partial(may_use_variable, options.script), indices):
        index = os.environ[name]
        if index.isdecimal() and not any(fnmatchcase(name, each) for each in ignored):
            return job_names.with_index(name, index)
    return ""


def _folder_in_records(cluster: Path, here: Folder) -> Folder | None:
    """Look in the ledger of an embedded job that an earlier release left."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    from tessel.protocol import volumes
    from tessel.records.checked import CheckedStore
    from tessel.records.jobs import Jobs
    from tessel.records.sqlite import SqliteStore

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
        return job_names.folder_in_ledger(thread.submit(asyncio.run, read(file)).result(), here)
