"""Passing tasks' standard error on to the script's. See `node/stderr.py` for what bounds it."""

import asyncio
import contextlib
import os
import select
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from tessel.protocol.nodes import Shown, Stderr


class StderrRelay:
    """Writes on a thread, so that a pager stalls only the tasks."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._last: asyncio.Future[None] | None = None
        self._ends: dict[int, int] = {}  # By stream.

    def write(self, text: Stderr, answer: Callable[[Shown], None]) -> None:
        loop = asyncio.get_running_loop()
        had = self._ends.get(text.stream, 0) - (text.end - len(text.data))
        self._ends[text.stream] = text.end
        self._last = loop.run_in_executor(self._thread, _write_all, text.data[max(had, 0) :])
        self._last.add_done_callback(lambda _: answer(Shown(text.pipe, text.end)))

    async def drain(self) -> None:
        if self._last:
            await self._last


def _write_all(data: bytes) -> None:
    """A pipe keeps only short writes in one piece, so the script's notices could cut a long one."""
    done = 0
    with contextlib.suppress(OSError):  # Nobody is reading any more.
        while done < len(data):
            limit = done + select.PIPE_BUF
            end = data.rfind(b"\n", done, limit) + 1 or limit
            try:
                done += os.write(2, data[done:end])
            except BlockingIOError:  # Another process that shares it has made it non-blocking.
                select.select([], [2], [])
