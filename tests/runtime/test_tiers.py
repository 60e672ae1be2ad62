"""Nodes with a local disk: whatever one holds for another must outlive that disk."""

import asyncio
import os
import shutil
from unittest import mock

import pytest

from tessel.node.job import JobData
from tessel.protocol.nodes import Free, Hold, Keep, pack_number
from tessel.protocol.work import LARGE_BYTES
from tessel.store import bare
from tessel.store.layout import Allocator
from tessel.store.parts import make_part
from tessel.store.tiers import TieredDisk
from tessel.trees import tree

PACK = pack_number(1, 1)
pytestmark = pytest.mark.parametrize("size", [100, 5000, 2 * LARGE_BYTES + 1])


@pytest.fixture(autouse=True)
def local_disk(monkeypatch):
    usage = mock.Mock(free=2**40)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    return usage


def start(folder):
    """A node's start loses its local disk."""
    shutil.rmtree(folder / "local", ignore_errors=True)
    return JobData("job", TieredDisk(folder / "lasting", folder / "local"), mock.Mock())


def store(data, folder, size):
    part = make_part([os.urandom(size)], str(folder))
    data.shelf.add(extent := Allocator(PACK).place(part), part)
    return extent


async def holds(data, extent):
    answers = asyncio.Queue()
    data.hold(Hold(PACK, [extent], [], []), answers.put_nowait, trim=True)
    return not (await answers.get()).missing


def test_what_a_node_makes_stays_local_until_that_disk_is_low(tmp_path, size, local_disk):
    async def scenario():
        for is_low in False, True:
            data = start(tmp_path)
            local_disk.free = 2**20 if is_low else 2**40
            data.shelf.disk.own(PACK)
            extent = store(data, tmp_path, size)
            assert await holds(data, extent)
            assert any((tmp_path / "lasting").iterdir()) == is_low
        assert await holds(start(tmp_path), extent)

    asyncio.run(scenario())


@pytest.mark.parametrize("order", [Hold, Keep])
def test_a_readers_copy_is_moved_before_it_counts(tmp_path, size, order):
    async def scenario():
        data, answers = start(tmp_path), asyncio.Queue()
        extent = store(data, tmp_path, size)
        being_read = data.transfers.locate(extent)[0]
        if order is Hold:
            assert await holds(data, extent)
        else:
            data.keep(Keep(0, "job", [extent], [None], ("127.0.0.1", 2)), answers.put_nowait)
            assert await answers.get() == b""
        assert os.path.exists(being_read)
        data = start(tmp_path)
        assert await holds(data, extent)
        data.free(Free([], [PACK]))
        assert not any((tmp_path / "lasting").iterdir())

    asyncio.run(scenario())


def test_a_readers_copy_that_cannot_be_moved_does_not_count(tmp_path, size):
    async def scenario():
        data = start(tmp_path)
        extent = store(data, tmp_path, size)
        os.truncate(data.transfers.locate(extent)[0], 50)
        assert not await holds(data, extent)
        assert not any((tmp_path / "lasting").iterdir())

    asyncio.run(scenario())


def test_a_file_that_was_laid_bare_before_it_is_stored_spills_whole(tmp_path, size, local_disk):
    async def scenario():
        data, length, mode = start(tmp_path), bare.BARE_FROM_BYTES + size, 0o100644
        local_disk.free = 2**20
        data.shelf.disk.own(PACK)
        part = make_part([os.urandom(length), tree.tail_of(mode, length)], str(tmp_path))
        bare.lay_bare(part.path, mode, length, str(tmp_path / "lock"))
        data.shelf.add(extent := Allocator(PACK).place(part), part)
        assert await holds(start(tmp_path), extent)

    asyncio.run(scenario())
