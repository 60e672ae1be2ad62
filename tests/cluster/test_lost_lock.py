"""A head's descriptors stop working, as they do once NFS has lost a lock."""

import asyncio
import os

import psutil
import pytest

from tessel.records.sqlite import SqliteStore
from tessel.records.store import StoreUnavailable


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
