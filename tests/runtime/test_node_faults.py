"""Real nodes and heads with old records, damaged marks, few descriptors and little room."""

import asyncio
import os
import resource
import shutil
import threading
from unittest import mock

import pytest

from tessel.node.directory import DataDirectory
from tessel.node.node import Node
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Attach, Extent, Keep, Read, pack_number
from tessel.protocol.work import LARGE_BYTES, Setup
from tessel.store import disk
from tessel.store.parts import checksum
from tests.promises.conftest import testbed  # noqa: F401
from tests.promises.snippets import run as run_snippet
from tests.promises.test_limits import cramped  # noqa: F401
from tests.support.clusters import running_cluster
from tests.support.commands import tessel
from tests.support.scripts import write_files

MEMBER = Member("node", "machine", ("127.0.0.1", 1), 1, 1)

DRAWS = """
    import os, sys, tessel

    @tessel.task
    def draw(number):
        return os.urandom(4).hex()

    for number in range(int(os.read(0, 10))):
        print(tessel.sync(draw(number)), flush=True)
    os.kill(os.getpid(), 9)
"""


def test_a_head_from_an_old_copy_stops_every_run_until_it_is_restored(tmp_path):
    write_files(tmp_path / "work", {"script.py": DRAWS})
    with running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster:
        head = cluster.folder / "data/head0"

        def run(count):
            return cluster.runner.run(tmp_path / "work", stdin=str(count))

        def swap_head(saved, source):
            cluster.down()
            head.rename(tmp_path / saved)
            shutil.copytree(tmp_path / source, head)
            cluster.up()

        run(5)
        swap_head("old", "old")
        first = run(7).stdout
        swap_head("latest", "old")
        for _ in range(4):  # Each has a later epoch, and might have made the ledger longer.
            refused = run(7)
            assert refused.status == 1 and "lost records" in refused.stderr, str(refused)
            assert first.startswith(refused.stdout)
        swap_head("refused", "latest")
        resumed = [run(7) for _ in range(4)][-1]  # The nodes have seen the refused runs' epochs.
    assert len(first.split()) == 7 and resumed.stdout == first, str(resumed)


def test_nodes_that_took_a_stopped_jobs_copies_over_know_an_old_head(tmp_path):
    write_files(work := tmp_path / "work", {"script.py": DRAWS})
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        head, there = cluster.folder / "data/head0", ("--cluster", cluster.folder)
        cluster.runner.run(work, stdin="2")
        cluster.down()
        shutil.copytree(head, tmp_path / "old")
        cluster.up()
        cluster.runner.run(work, stdin="12")
        tessel("up", *there, "--nodes", 4)
        tessel("drain", *there, "node0", "node1")
        cluster.down()
        shutil.rmtree(head)
        (tmp_path / "old").rename(head)
        tessel("up", *there)
        refused = [cluster.runner.run(work, stdin="12") for _ in range(2)][-1]  # Past the epoch.
    assert refused.status == 1 and "lost records" in refused.stderr, str(refused)


class Line:
    """A node's connection to a master or a peer."""

    def __init__(self, node):
        self._node, self._heard = node, asyncio.Queue()
        self.send = self._heard.put_nowait

    def close(self):
        pass

    async def ask(self, message):
        self._node.on_message(self, message)
        return await self._heard.get()


def start_node(folder, limit=0):
    directory = DataDirectory(folder, limit)
    os.close(directory._lock)  # So that the next can start in this process.
    return Node(MEMBER, directory, mock.Mock())


def keep(offset, data):
    extent = Extent(pack_number(1, 1), offset, len(data), checksum(data))
    return Keep(0, "job", [extent], [data], ("127.0.0.1", 2))


def test_no_flipped_bit_makes_a_mark_claim_more_than_it_did(tmp_path):
    async def scenario():
        attach = Attach("job", "user", 1, Setup({}, b""), "node")
        await Line(start_node(tmp_path)).ask(attach)
        mark, caretaker = tmp_path / "packs-1/job/mark", Attach("job", "", 0, None, "node")
        whole, truth = mark.read_bytes(), await Line(start_node(tmp_path)).ask(caretaker)
        assert truth.epoch == 1
        for bit in range(8 * len(whole)):
            mark.write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
            heard = await Line(start_node(tmp_path)).ask(caretaker)
            assert heard.epoch <= 1 and heard.position == truth.position

    asyncio.run(scenario())


def test_a_node_does_not_bring_back_the_folder_of_a_master_that_is_ending(tmp_path, monkeypatch):
    spool = tmp_path / "spool"
    spool.mkdir()
    monkeypatch.setattr(os, "access", lambda *_: spool.rmdir() or True)

    async def scenario():
        attach = Attach("job", "user", 1, Setup({}, b""), "node", 0, ("machine", str(spool)))
        await Line(start_node(tmp_path / "node")).ask(attach)

    asyncio.run(scenario())
    assert not spool.exists()


@pytest.mark.parametrize("size", [100, 4097, LARGE_BYTES])
def test_a_store_takes_no_more_than_its_limit(tmp_path, size):
    limit = 16 * LARGE_BYTES if size == LARGE_BYTES else LARGE_BYTES

    async def scenario():
        line = Line(start_node(tmp_path, limit))
        for number in range(2 * limit // max(size, 4096)):
            if (await line.ask(keep(number * 8192, os.urandom(size)))).data is None:
                break

    asyncio.run(scenario())
    assert limit / 2 < sum(path.stat().st_blocks * 512 for path in tmp_path.rglob("*.*")) <= limit


def test_freeing_holds_few_descriptors_however_slow_the_disk_is(tmp_path):
    store, slow = disk.Disk(tmp_path), threading.Event()
    extents = [Extent(1, offset, LARGE_BYTES, 0) for offset in range(500)]
    for extent in extents:
        store.write(extent, 0, b"x")
    before = len(os.listdir("/proc/self/fd"))
    disk._cleaner.submit(slow.wait)
    try:
        for extent in extents:
            store.erase_large(extent)
        assert len(os.listdir("/proc/self/fd")) - before < 100
    finally:
        slow.set()
    assert not os.listdir(tmp_path)


def test_a_node_that_is_out_of_descriptors_for_a_moment_loses_nothing(tmp_path):
    async def scenario():
        stored = keep(0, b"kept")
        read = Read(0, "job", stored.extents[0], 0, 4, False)
        running = Line(start_node(tmp_path))
        await running.ask(stored)
        restarted, limits = Line(start_node(tmp_path)), resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            assert (await running.ask(read)).data is None
            checked = asyncio.create_task(restarted.ask(read))
            await asyncio.sleep(0.2)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert (await checked).data == (await running.ask(read)).data == b"kept"

    asyncio.run(scenario())


def test_a_file_that_cannot_be_read_counts_as_a_lost_copy(tmp_path):
    async def scenario():
        stored = keep(0, b"kept")
        line = Line(start_node(tmp_path))
        await line.ask(stored)
        [log] = tmp_path.rglob("*.log")
        log.unlink()
        log.mkdir()  # As with a bad sector, it opens, and each read fails.
        assert not (await line.ask(Read(0, "job", stored.extents[0], 0, 4, False))).data

    asyncio.run(scenario())


def test_a_first_wave_of_unknown_size_does_not_fill_the_disks(cramped, tmp_path):  # noqa: F811
    """Its tasks are sent before any size is known, and end when others have taken the room."""
    body = """
        @task
        def add(total: Accumulate[np.ndarray], number):
            time.sleep(5 if number == 0 else 2 if number < 5 else 0)
            for _ in range(2 if 0 < number < 5 else 1):
                total += np.full(250_000, number)

        total = np.zeros(250_000, int)
        for number in range(100):
            add(total, number)
        print(tessel.sync(total)[-1])
    """
    outcome = run_snippet(cramped, tmp_path / "work", body)
    assert outcome.stdout == f"{sum(range(100)) + 10}\n", str(outcome)
