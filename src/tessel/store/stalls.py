"""A member whose disk has stalled falls silent until it answers.

All that the member stores waits for that disk, and nothing else would tell the others to go on
without it. They already know what to do about one that is paused.
"""

import asyncio
import logging
import time
from concurrent.futures import Future, wait
from typing import Any

_NOTICED_SECONDS = 3.0
_LONGEST_SILENCE_SECONDS = 60.0  # Then the loop turns once, which may free a descriptor.

log = logging.getLogger(__name__)


class Stalls:
    def __init__(self, patience_seconds: float = 30.0) -> None:
        self._patience = patience_seconds

    def watch(self, sync: Future[Any]) -> None:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(self._patience, self._sit_out, sync)
        sync.add_done_callback(lambda _: loop.call_soon_threadsafe(timer.cancel))

    def _sit_out(self, sync: Future[Any]) -> None:
        if sync.done():
            return
        log.warning("a sync has taken over %g s; answering nobody until it ends", self._patience)
        began = time.monotonic()
        if wait([sync], _LONGEST_SILENCE_SECONDS).not_done:
            asyncio.get_running_loop().call_soon(self._sit_out, sync)
        elif time.monotonic() - began > _NOTICED_SECONDS:
            self._patience *= 2  # Or a disk that is only slow would never get its work done.
