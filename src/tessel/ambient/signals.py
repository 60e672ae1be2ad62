"""Signals and priority. Import it before the script's first line, to know what the script changes.

A signal that the script ignores is ignored by tasks and their programs. A handler travels only for
the timers that tasks set: other signals come from outside, and are meant for the script.
"""

import contextlib
import os
import signal
from typing import Any

from tessel.ambient import patches
from tessel.ambient.tables import Table, announce
from tessel.values import hooks

_TIMERS = signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF
#: A worker must be able to wait for its children.
_inherited = {
    int(each): signal.getsignal(each) for each in signal.Signals if each != signal.SIGCHLD
}
_IGNORED = "ignored"
_displaced: dict[int, Any] = {}
_are_timers_set = False
_first_priority, _lowered = os.getpriority(os.PRIO_PROCESS, 0), 0


def expect_timers() -> None:
    """Send handlers from now on. Every task then reaches their globals, so not without need."""
    global _are_timers_set
    if not _are_timers_set:
        _are_timers_set = True
        hooks.state_changed()


def _portable(number: int) -> Any:
    """None stands for whatever the other process has."""
    if (handler := signal.getsignal(number)) is _inherited[number]:
        return None
    if handler is signal.SIG_IGN:
        return _IGNORED
    is_needed = _are_timers_set and number in _TIMERS and callable(handler)
    return handler if is_needed and patches.can_travel(handler) else None


def _handle(_: Any, number: int, wanted: Any) -> None:
    with contextlib.suppress(ValueError):  # Only the main thread can.
        if wanted is not None:
            old = signal.signal(number, signal.SIG_IGN if wanted == _IGNORED else wanted)
            _displaced.setdefault(number, signal.SIG_DFL if old is None else old)
        elif number in _displaced:
            signal.signal(number, _displaced.pop(number))


def _lower(_: Any, __: str, by: int) -> None:
    """Only root can raise its priority again."""
    global _lowered
    if by != _lowered:
        _lowered = by
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, 0, _first_priority + by)


HANDLERS = Table("signal", lambda _: {number: _portable(number) for number in _inherited}, _handle)
PRIORITY = Table(
    "os", lambda _: {"lowered": os.getpriority(os.PRIO_PROCESS, 0) - _first_priority}, _lower
)
announce(signal, "signal")
announce(os, "nice", "setpriority")
