"""Damage to an idle copy is repaired, and a read error alone costs no copy."""

import asyncio
import errno
import os
from contextlib import suppress
from unittest import mock

import pytest

from tessel.node.job import JobData
from tessel.node.scrubbing import Scrubber
from tessel.protocol.nodes import Hold
from tessel.protocol.work import LARGE_BYTES, Part
from tessel.store.disk import Disk
from tessel.store.layout import Allocator
from tessel.store.parts import checksum
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

IDLE = """
    import os, time, tessel
    @tessel.task
    def measure():
        return b"".join([b"MEASURED".swapcase(), os.urandom(100_000)])
    value = tessel.sync(measure())
    open("synced", "w").close()
    while True:
        time.sleep(1)
"""


def test_a_copy_that_nobody_reads_is_repaired(tmp_path):
    def copies():
        found = []
        for path in (tmp_path / "c/data/node0").glob("packs-*/*/*.log"):
            with suppress(FileNotFoundError):
                found += [path] * (b"measured" in path.read_bytes())
        return found

    write_files(work := tmp_path / "work", {SCRIPT: IDLE})
    with running_cluster(tmp_path / "c", 2, 1) as cluster, cluster.runner.start(work) as script:
        script.wait_for((work / "synced").exists, "the sync")
        for path in copies():
            with path.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"X", file.read().index(b"measured"))
        script.wait_for(copies, "the repair")


@pytest.mark.parametrize("cause", ["damage", "a move", "the job's end"])
def test_only_what_stays_unreadable_is_reported(cause):
    extent, job, report = Allocator(1).place(Part(9000, 0)), mock.MagicMock(id="job"), mock.Mock()
    job.shelf.packs.return_value, job.shelf.extents.return_value = [1], [extent]
    job.shelf.__contains__.return_value = True
    jobs, reads = {"job": job}, [[extent], [] if cause == "a move" else [extent]]

    def scrub(extents, done):
        if cause == "the job's end":
            jobs.clear()
        done(reads.pop(0))

    job.shelf.disk.scrub = scrub
    scrubber = Scrubber(jobs, report)
    for now in 0, 60:
        scrubber.tick(now)
    assert report.call_args_list == [mock.call(job, [extent])] * (cause == "damage")


@pytest.mark.parametrize("size", [9000, 2 * LARGE_BYTES])
@pytest.mark.parametrize("sources", [[], [("peer", 1)]], ids=["alone", "failing-peer"])
def test_a_copy_outlasts_read_errors(tmp_path, size, sources):
    data = os.urandom(size)
    extent = Allocator(1).place(Part(size, checksum(data)))
    Disk(tmp_path).write(extent, 0, data)

    async def scenario():
        loop, network = asyncio.get_running_loop(), mock.Mock()
        network.ask = lambda address, message, answer: loop.call_soon(answer, None)
        job = JobData("job", Disk(tmp_path), network)

        def hold():
            held = loop.create_future()
            job.hold(Hold(1, [extent], sources, []), held.set_result, trim=True)
            return held

        with mock.patch("os.pread", side_effect=OSError(errno.EIO, "Input/output error")):
            assert (await hold()).missing == [extent.offset]
        assert (await hold()).missing == []

    asyncio.run(scenario())
