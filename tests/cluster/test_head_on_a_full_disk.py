"""A head that starts on a full disk can still record that a job is discarded."""

import subprocess
import sys

import pytest

from tests.support.commands import TIMEOUT_SECONDS

SCENARIO = """
import asyncio, contextlib
from pathlib import Path
from tessel.records.checked import CheckedStore
from tessel.records.jobs import Jobs
from tessel.records.sqlite import SqliteStore
from tessel.protocol.heads import OpenJob

@contextlib.asynccontextmanager
async def head():
    store = SqliteStore(Path("records.sqlite"))
    yield Jobs(CheckedStore(store))
    await store.close()
    with contextlib.suppress(OSError), open("other", "ab", buffering=0) as other:
        while True:
            other.write(bytes(4096))

async def main():
    async with head() as jobs:
        job = await jobs.open(OpenJob("job", "ann", False, b"token", None))
        await jobs.append(job, 0, bytes(100_000))
    async with head() as jobs:
        assert len(await jobs.unfinished()) == 1
    async with head() as jobs:
        await jobs.cancel(job.id, job.epoch, discard=True)
        assert await jobs.has_ended(job.id)

asyncio.run(main())
"""


def test_a_job_is_discarded_after_restarts_on_a_full_disk(tmp_path):
    line = 'mount -t tmpfs -o size=12M disk "$0" && cd "$0" && "$@"'
    on_own_disk = ["unshare", "--mount", "sh", "-c", line, tmp_path]
    if subprocess.run([*on_own_disk, "true"], capture_output=True).returncode:
        pytest.skip("it needs to mount a file system")
    words = [*on_own_disk, sys.executable, "-c", SCENARIO]
    subprocess.run(words, check=True, timeout=TIMEOUT_SECONDS)
