"""Running a member's event loop, so that a bug stops it and hard work doesn't silence it."""

import asyncio
import ctypes
import os
import signal
import traceback
from collections.abc import Coroutine
from types import FrameType
from typing import Any, NoReturn

import uvloop

from tessel.net.connection import pulse, pulse_between_reads

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_PULSE_CPU_SECONDS = 0.02  # That is over a second for a node with a 64th of a core.
# Any line of these could send a message. Other code may be in the middle of sending one.
_MAY_SEND = ("tessel.core.", "tessel.master.", "tessel.node.", "tessel.store.")


def _reuse_buffers() -> None:
    """Left to itself, glibc gives each chunk's buffers back, and faults them in for the next."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 4 * 2**20)
        mallopt(_M_TRIM_THRESHOLD, 32 * 2**20)


def _pulse_if_safe(_: int, frame: FrameType | None) -> None:
    """One event can take many seconds, such as the end of a task that has millions of readers."""
    if frame is not None and frame.f_globals.get("__name__", "").startswith(_MAY_SEND):
        pulse()


def _is_bug(context: dict[str, Any]) -> bool:
    """The network's errors are not: they close their connection, whose owner hears of it."""
    error, future = context.get("exception"), context.get("future")
    # uvloop leaves the future of a TLS handshake behind, if connecting is given up at some moments.
    is_stray = isinstance(error, OSError) and future and not isinstance(future, asyncio.Task)
    return error is not None and "transport" not in context and not is_stray


def log_only_bugs(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An exception handler for a loop that should carry on."""
    if _is_bug(context):
        loop.default_exception_handler(context)


def _crash(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if not _is_bug(context):
        return
    try:
        traceback.print_exception(context["exception"])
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
    pulse_between_reads()
    signal.signal(signal.SIGVTALRM, _pulse_if_safe)
    signal.setitimer(signal.ITIMER_VIRTUAL, _PULSE_CPU_SECONDS, _PULSE_CPU_SECONDS)
    uvloop.run(guarded())
    raise AssertionError("unreachable")
