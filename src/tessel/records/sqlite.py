"""The store of a cluster with one head.

One thread owns the database, so a slow disk never silences the head. It takes every request that is
waiting into one transaction, and answers none of them, reads included, until that is on disk.
"""

import asyncio
import contextlib
import os
import queue
import sqlite3
import threading
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

from tessel.records.store import Span, StoreUnavailable
from tessel.system.errors import ClusterError

T = TypeVar("T")
_Request = tuple[Callable[[], Any], "asyncio.Future[Any]"]

_SETUP = """
    PRAGMA locking_mode = EXCLUSIVE;  -- Keeps a second head out, and lets WAL work over NFS.
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
"""
# A commit syncs sooner if it doesn't make the log longer. This is more than the cache holds, so it
# spills into the log, and leaves that as long as it ever gets.
_GROW_LOG = "BEGIN; INSERT INTO records VALUES ('', zeroblob(6500000)); ROLLBACK"
_ROOM_BYTES = 2**20


def _make_private(path: Path) -> None:
    """The folder may be open to all. SQLite gives its log the database's permissions."""
    if not path.exists():  # Closing it would drop the locks of this process, if it has any.
        path.touch(mode=0o600)
    for file in path.parent.glob(f"{path.name}*"):
        if file.stat().st_mode & 0o077:
            with contextlib.suppress(PermissionError):  # Some file systems have no permissions.
                file.chmod(0o600)


def _connect(path: Path) -> sqlite3.Connection:
    uri = f"{path.absolute().as_uri()}?mode=rw"  # One that has vanished must not be made anew.
    has_log = (log := path.with_name(f"{path.name}-wal")).exists()
    database = sqlite3.connect(
        uri, timeout=0, isolation_level=None, check_same_thread=False, uri=True
    )
    try:
        database.executescript(_SETUP)
        if has_log:
            _write_again(log)
    except (sqlite3.Error, OSError):
        database.close()
        raise
    return database


def _write_again(log: Path) -> None:
    """Its last commit may be only in memory. After a failed sync, no later one would write that."""
    with log.open("r+b") as file:
        content = file.read()
        file.seek(0)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


class SqliteStore:
    def __init__(self, path: Path) -> None:
        # The log goes when the database is closed. This file keeps room for the next one, without
        # which no job could be discarded from a disk that has filled meanwhile.
        self._room = path.with_name(f"{path.name}-room")
        try:
            self._room.unlink(missing_ok=True)
            _make_private(path)
            self._database = _connect(path)
        except (sqlite3.Error, OSError) as error:
            raise ClusterError(f"the records in {path} cannot be opened: {error}") from None
        self._path, self._is_open = path, True
        self._loop = asyncio.get_running_loop()
        self._requests: queue.SimpleQueue[_Request | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="records", daemon=True)
        self._thread.start()

    async def get(self, *keys: str) -> list[bytes | None]:
        return await self._run(lambda: [self._value(key) for key in keys])

    async def scan(self, span: Span, limit: int = 0) -> dict[str, bytes]:
        query = "SELECT key, value FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._run(lambda: dict(self._database.execute(query, (*span, limit or -1))))

    async def commit(
        self,
        expect: Mapping[str, bytes | None],
        put: Mapping[str, bytes],
        delete: Sequence[Span] = (),
    ) -> bool:
        def write() -> bool:
            if any(self._value(key) != value for key, value in expect.items()):
                return False
            self._database.executemany("DELETE FROM records WHERE key >= ? AND key < ?", delete)
            self._database.executemany(
                "INSERT INTO records VALUES (?, ?)"
                " ON CONFLICT (key) DO UPDATE SET value = excluded.value",
                put.items(),
            )
            return True

        return await self._run(write)

    async def close(self) -> None:
        self._requests.put(None)
        self._thread.join()
        self._database.close()
        with contextlib.suppress(OSError):
            self._room.touch(mode=0o600)
            self._room.write_bytes(os.urandom(_ROOM_BYTES))  # Zeros may be stored as a hole.

    def _value(self, key: str) -> bytes | None:
        row = self._database.execute("SELECT value FROM records WHERE key = ?", (key,)).fetchone()
        return None if row is None else row[0]

    def _run(self, work: Callable[[], T]) -> "asyncio.Future[T]":
        future: asyncio.Future[T] = self._loop.create_future()
        self._requests.put((work, future))
        return future

    def _serve(self) -> None:
        with contextlib.suppress(sqlite3.Error), self._database:
            self._database.executescript(_GROW_LOG)
        while True:
            taken = [self._requests.get()]
            taken += [self._requests.get() for _ in range(self._requests.qsize())]
            batch = [request for request in taken if request is not None]
            self._loop.call_soon_threadsafe(_answer, batch, self._transact(batch))
            if None in taken:
                return

    def _transact(self, batch: list[_Request]) -> list[Any]:
        try:
            if not self._is_open:
                self._database, self._is_open = _connect(self._path), True
            with self._database:
                self._database.execute("BEGIN")
                return [work() for work, _ in batch]
        except (sqlite3.Error, OSError) as error:
            # Once NFS has lost a lock, the file gives errors until it is opened again.
            if getattr(error, "sqlite_errorname", "").startswith("SQLITE_IOERR"):
                self._database.close()
                self._is_open = False
            return [StoreUnavailable(f"SQLite: {error}") for _ in batch]


def _answer(batch: list[_Request], results: list[Any]) -> None:
    for (_, future), result in zip(batch, results, strict=True):
        if future.cancelled():
            continue
        if isinstance(result, StoreUnavailable):
            future.set_exception(result)
        else:
            future.set_result(result)
