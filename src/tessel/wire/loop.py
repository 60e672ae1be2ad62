"""Running a process's event loop so that a bug stops it, instead of being logged and survived."""

import asyncio
import ctypes
import os
import traceback
from collections.abc import Coroutine
from typing import Any, NoReturn

import uvloop

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def _reuse_buffers() -> None:
    """Left to itself, glibc gives each chunk's buffers back, and faults them in for the next."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 4 * 2**20)
        mallopt(_M_TRIM_THRESHOLD, 32 * 2**20)


def _crash(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    error = context.get("exception")
    if error is None or "transport" in context:  # The network's errors close their connection.
        return
    try:
        traceback.print_exception(error)
    finally:  # The log may be on the very disk that failed.
        os._exit(70)


def run_and_exit(main: Coroutine[Any, Any, None]) -> NoReturn:
    """Run `main`, then end the process."""

    async def guarded() -> None:
        asyncio.get_running_loop().set_exception_handler(_crash)
        await main
        # Members are built to be killed, so there is nothing to wait for, least of all a disk.
        os._exit(0)

    _reuse_buffers()
    uvloop.run(guarded())
    raise AssertionError("unreachable")
