"""The first things that a run does. They come before the slow imports, which they overlap."""

import os
import shlex
import sys
import time
from typing import TYPE_CHECKING

from tessel.script.start.options import RunOptions

if TYPE_CHECKING:
    from tessel.script.session import Session

_NAME_START = 1000  # What is kept of a job's name if it is too long.


def fix_hash_seed() -> None:
    """Start the interpreter again, unless its hash seed is fixed already.

    A loop over a set of strings must submit its tasks in the same order when the job resumes.
    """
    if "PYTHONHASHSEED" not in os.environ and not sys.flags.ignore_environment:
        os.execve(
            sys.executable,
            [sys.executable, *sys.orig_argv[1:]],
            {**os.environ, "PYTHONHASHSEED": "0"},
        )


def start_session(options: RunOptions) -> "Session":
    started = time.perf_counter()
    job = _job_name(options)
    embedded = None
    if options.cluster is None:
        from tessel.launch.embedded import Embedded

        embedded = Embedded(job)
    else:
        from tessel.wire.cluster import Cluster

        options = options._replace(cluster=options.cluster.absolute())
        Cluster(options.cluster).settings()  # type: ignore[arg-type]

    from tessel.script.session import Session

    return Session(options, job, embedded, started)


def _job_name(options: RunOptions) -> str:
    name = options.job or shlex.join([os.path.realpath(options.script), *options.arguments])
    if len(name) > _NAME_START:  # As for `study.py data/*.nc`. Others are spared the imports.
        import getpass
        import hashlib

        from tessel.wire.heads import MAX_NAME_CHARACTERS

        if len(name) + len(getpass.getuser()) > MAX_NAME_CHARACTERS:
            return f"{name[:_NAME_START]} ... {hashlib.sha256(os.fsencode(name)).hexdigest()[:32]}"
    return name


def options_from_environment(
    script: str, arguments: list[str], job: str | None = None
) -> RunOptions:
    from pathlib import Path

    cluster = os.environ.get("TESSEL_CLUSTER")
    job = os.environ.get("TESSEL_JOB") or job
    return RunOptions(Path(script), arguments, Path(cluster) if cluster else None, job)
