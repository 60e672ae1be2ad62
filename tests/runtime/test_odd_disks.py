"""File systems that cannot punch holes, or that have a quota."""

import asyncio
import ctypes
import errno
import json
import os
from pathlib import Path
from unittest import mock

import pytest

from tessel.node import ballast
from tessel.node.directory import DataDirectory
from tessel.store import disk
from tessel.store.layout import Allocator
from tessel.store.parts import checksum, make_part
from tessel.store.shelf import Shelf
from tests.support.commands import tessel


@pytest.mark.parametrize("size", [1000, 80_000])
def test_dead_outputs_go_without_holes(tmp_path, monkeypatch, size):
    monkeypatch.setattr(disk, "_fallocate", lambda *_: -1)
    shelf, allocator, live = Shelf(disk.Disk(tmp_path)), Allocator(1), []
    log = tmp_path / "1.log"

    async def scenario():
        for number in range(40_000_000 // size):
            part = make_part([os.urandom(size)], "")
            shelf.add(extent := allocator.place(part), part)
            live.append(extent)
            if number % 100:
                shelf.erase(live.pop(-2))
            if not number % 7:  # So some are written while a copy is being made.
                shelf.reclaim()
                await asyncio.sleep(0)
        async with asyncio.timeout(60):
            while 512 * log.stat().st_blocks > 8_000_000 or shelf._rewrites._busy:
                shelf.reclaim()
                await asyncio.sleep(0.01)

    asyncio.run(scenario())
    assert os.listdir(tmp_path) == ["1.log"]
    assert all(checksum(shelf.disk.read(one, 0, size)) == one.checksum for one in live)


def test_a_node_is_low_on_space_while_a_quota_is_near(tmp_path, monkeypatch):
    def allocate(file, mode, start, size):
        ctypes.set_errno(errno.EDQUOT)
        return -(stored + start + size > 100 * 2**20)

    monkeypatch.setattr(ballast, "_fallocate", allocate)
    monkeypatch.setattr(ballast, "is_in_memory", lambda _: False)
    monkeypatch.setattr("shutil.disk_usage", lambda _: mock.Mock(total=2**50, free=2**50))
    directory, seen = DataDirectory(tmp_path, 0), []
    for second, megabytes in enumerate([0, 40, 80, 80, 40]):
        stored = megabytes * 2**20
        directory.ballast.tick(second)
        seen.append((directory.room(stored).common > 0, directory.ballast.size >> 20))
    assert seen[:4] == [(True, 0), (True, 10), (False, 0), (False, 0)] and seen[4][0]
    directory.ballast.tick(60)  # With no job.
    assert not directory.ballast.size


def test_a_cluster_whose_path_has_dots_is_no_file_of_the_tasks(tmp_path, monkeypatch):
    (tmp_path / "work").mkdir()
    monkeypatch.chdir(tmp_path / "work")
    Path("script.py").write_text(
        "import tessel\n"
        "value, grow = bytes(80_000), tessel.task(lambda value: value + b'.')\n"
        "for _ in range(9):\n"
        "    tessel.sync(value := grow(value))\n"
    )
    where = "--cluster", "../cluster"
    try:
        tessel("up", *where, "--slots", 1)
        tessel("run", *where, "--report", "../report.json", "script.py")
    finally:
        tessel("down", *where)
    assert json.loads(Path("../report.json").read_text())["executed"] == 9
