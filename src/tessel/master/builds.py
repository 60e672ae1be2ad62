"""Tells a package from one that was changed, and installed again with the same version.

That reads every package's list of files. The master does it, since the script's time to its first
call is the job's, and the master has to wait for the script anyway.
"""

import os
import re
import site
from contextlib import suppress
from functools import cache
from pathlib import Path

import xxhash

from tessel.protocol.job_names import Wanted

#: A line of a package's RECORD for a file that is the same in every installation of one build.
_RECORDED = re.compile(rb"^(?!\.\./|[^/\n]*\.dist-info/|_*editable).*,sha256=[\w-]+", re.MULTILINE)


def read_ahead() -> None:
    """The script most likely has the packages that this process has."""
    for folder in site.getsitepackages():
        builds_in(os.path.realpath(folder))


def add_to(job: Wanted) -> None:
    """Put each package's build after its version."""
    builds: dict[bytes, bytes] = {}
    for folder in reversed(job.package_folders):
        builds |= builds_in(os.fsdecode(folder))
    for key in job.software:
        kind, _, name = key.partition(b":")
        if kind == b"package" and name != b"Python":
            job.software[key] += b" " + builds.get(name, b"")


@cache
def builds_in(folder: str) -> dict[bytes, bytes]:
    """Return a digest of each package's files, by its name."""
    builds = {}
    for record in Path(folder).glob("*.dist-info/RECORD"):
        with suppress(OSError):
            lines = sorted(_RECORDED.findall(record.read_bytes()))
            name = record.parent.name.partition("-")[0].replace(".", "_").lower()
            builds[os.fsencode(name)] = xxhash.xxh3_64_hexdigest(b"".join(lines)).encode()
    return builds
