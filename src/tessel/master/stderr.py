"""Passing tasks' standard error on to the script's."""

import asyncio
import contextlib
import sys
from concurrent.futures import Future, ThreadPoolExecutor

_MAX_BACKLOG_BYTES = 64 * 2**20


class StderrRelay:
    """Writes on a thread, so that a pager cannot stall the master. Past a limit, text is lost."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._queued = self._written = 0  # Each is changed by one thread only.
        self._last: Future[None] | None = None

    def write(self, data: bytes) -> None:
        if self._queued - self._written < _MAX_BACKLOG_BYTES:
            self._queued += len(data)
            self._last = self._thread.submit(self._write, data)

    async def drain(self) -> None:
        if self._last:
            await asyncio.wrap_future(self._last)

    def _write(self, data: bytes) -> None:
        with contextlib.suppress(OSError):
            sys.stderr.buffer.write(data)
            sys.stderr.buffer.flush()
        self._written += len(data)
