"""A head's descriptors stop working, as they do once NFS has lost a lock."""

import asyncio
import os
import shutil
from unittest import mock

import psutil
import pytest

from tessel.records.sqlite import SqliteStore
from tessel.records.store import StoreUnavailable
from tessel.system.errors import ClusterError


def test_the_records_are_opened_again_with_all_that_was_confirmed(tmp_path):
    async def scenario():
        store = SqliteStore(path := tmp_path / "records")
        await store.commit({}, {"first": b"1"})
        broken = os.open(tmp_path, os.O_PATH)
        for file in psutil.Process().open_files():
            if file.path.startswith(str(path)):
                os.dup2(broken, file.fd)
        os.close(broken)
        with pytest.raises(StoreUnavailable):
            await store.commit({}, {"second": b"2"})
        assert await store.commit({"first": b"1", "second": None}, {"second": b"2"})
        await store.close()

    asyncio.run(scenario())


def test_nothing_is_read_from_a_log_that_was_left_until_that_is_on_disk(tmp_path):
    async def scenario():
        store = SqliteStore(tmp_path / "records")
        await store.commit({}, {"first": b"1"})
        for name in "failing", "sound":
            for ending in "", "-wal":
                shutil.copy(tmp_path / f"records{ending}", tmp_path / f"{name}{ending}")
        await store.close()
        failing = mock.patch("os.fsync", side_effect=OSError("the disk has failed"))
        with failing, pytest.raises(ClusterError, match="the disk has failed"):
            SqliteStore(tmp_path / "failing")
        store = SqliteStore(tmp_path / "sound")
        assert await store.get("first") == [b"1"]
        await store.close()

    asyncio.run(scenario())
