"""Signals and priority. Import it before the script's first line, to know what the script changes.

A signal that the script ignores is ignored by tasks and their programs. Most others come from
outside, and are meant for the script, so its handlers travel only once a task seems to send one. A
task that gets such a signal after all dies of it, which the run reports. A signal that would pass
unnoticed always has its handler.
"""

import contextlib
import functools
import os
import signal
import sys
from collections.abc import Set
from typing import Any

from tessel.ambient import patches
from tessel.ambient.tables import Table, announce
from tessel.values import hooks
from tessel.values.modules import is_user_module

_TIMERS = signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF
_HARMLESS = "SIGCHLD", "SIGCONT", "SIGPIPE", "SIGURG", "SIGWINCH", "SIGXFSZ"
_inherited = {int(each): signal.getsignal(each) for each in signal.Signals}
_expected: set[int] = set()
_IGNORED = "ignored"
_displaced: dict[int, Any] = {}
_first_priority, _lowered = os.getpriority(os.PRIO_PROCESS, 0), 0


def expect(called: Set[str]) -> None:
    """Send the handlers that a task may need, which calls functions of these names.

    Every task then reaches their globals, so not without need.
    """
    wanted: set[int] = set()
    if called & {"signal.alarm", "signal.setitimer"}:
        wanted.update(_TIMERS)
    if called & {"signal.raise_signal", "signal.pthread_kill", "signal.getsignal", "os.kill"}:
        wanted.update(_inherited)
    if wanted - _expected and "signal.signal" not in called:
        _expected.update(wanted)
        hooks.state_changed()


def _portable(number: int) -> Any:
    """None stands for whatever the other process has."""
    if (handler := signal.getsignal(number)) is _inherited[number]:
        return None
    if handler is signal.SIG_IGN:  # A worker must be able to wait for its children.
        return None if number == signal.SIGCHLD else _IGNORED
    if number in _TIMERS:
        is_needed = number in _expected and callable(handler)
    else:
        is_harmless = signal.Signals(number).name in _HARMLESS
        is_needed = (number in _expected or is_harmless) and _is_users(handler)
    return handler if is_needed and patches.can_travel(handler) else None


def _is_users(handler: Any) -> bool:
    """A library's handler is for that library's own children, or its event loop."""
    handler = handler.func if type(handler) is functools.partial else handler
    home = sys.modules.get(getattr(handler, "__module__", None) or "")
    return home is not None and is_user_module(home)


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
