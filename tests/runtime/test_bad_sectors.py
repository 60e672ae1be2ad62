"""A copy counts only if the disk itself gives it back."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from tessel.protocol.work import LARGE_BYTES, Body
from tessel.store.disk import Disk
from tessel.store.layout import Allocator
from tessel.store.parts import checksum, make_part
from tessel.worker import storage
from tessel.worker.storage import CorruptInput, Inputs


def test_a_copy_that_only_the_page_cache_has_is_not_intact(tmp_path, monkeypatch):
    """After a failed sync, dropping the cache shows what the disk has: here, zeros."""
    disk, part = Disk(tmp_path), make_part([os.urandom(9000)], "")
    disk.write(extent := Allocator(1).place(part), 0, part.data)

    async def verify():
        disk.verify([extent], (found := asyncio.get_running_loop().create_future()).set_result)
        return await found

    def drop_cache(descriptor, start, size, advice):
        assert (start, size, advice) == (0, 0, os.POSIX_FADV_DONTNEED)
        Path(f"/proc/self/fd/{descriptor}").write_bytes(bytes(9000))

    assert asyncio.run(verify()) == [extent]
    monkeypatch.setattr(os, "posix_fadvise", drop_cache)
    assert asyncio.run(verify()) == []


def stored(path, size):
    path.write_bytes(data := os.urandom(size))
    return Inputs(Body([], [], {}, {1: (0, 0, size, checksum(data))}, 1.0), [(str(path), 0)])


def test_an_unreadable_input_is_a_damaged_copy(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EIO, "Input/output error")

    inputs = stored(tmp_path / "extent", 9000)
    monkeypatch.setattr(os, "preadv", refuse)
    with pytest.raises(CorruptInput):
        inputs.read(1)


@pytest.mark.skipif(
    tuple(map(int, os.uname().release.split(".")[:2])) < (5, 14), reason="needs Linux 5.14"
)
def test_so_is_a_mapped_one_that_would_raise_sigbus(tmp_path, monkeypatch):
    def map_then_lose(*arguments, read=storage.read_private_from):
        view = read(*arguments)
        os.truncate(tmp_path / "extent", 4096)
        return view

    inputs = stored(tmp_path / "extent", LARGE_BYTES)
    monkeypatch.setattr(storage, "read_private_from", map_then_lose)
    with pytest.raises(CorruptInput):
        inputs.read(1)
