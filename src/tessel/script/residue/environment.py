"""The environment variables that tasks have left set, and whether each call has found them so.

A ticket says which variables its task has read and set. To start a program is to read them all. So
this needs no trials: a call that has read one with another value than line by line runs again.
"""

import threading
from collections import deque
from collections.abc import Iterable, Iterator

from tessel.intercept.variables import COMPILED, PYTHONS
from tessel.protocol.script import Report
from tessel.values.residue import Settings, Touches

_SCRIPTS = "\0"  # In place of the value of a variable that is as the script has it.


class Environment:
    def __init__(self) -> None:
        self.lock = threading.RLock()
        #: As it is line by line, after the calls that have retired.
        self.left: Settings = {}
        #: By key, the ticket and the site of the first call that has left it.
        self.first_left: dict[str, tuple[int, int]] = {}
        #: The keys that the script has set, each with the next call's ticket.
        self.overridden: deque[tuple[int, str]] = deque()
        #: By key, the tickets between which the script has read it without waiting for calls.
        self.missed: dict[str, range] = {}

    def catch_up(self, ticket: int) -> Settings:
        """All calls before this one have retired. Return what it is to find."""
        with self.lock:
            _drop(self.left, self.overridden, ticket)
            return self.left.copy()

    def retire(self, report: Report, touches: Touches) -> str | None:
        """Return the name of a variable that the call has changed too late for the script."""
        with self.lock:
            before = self.left.copy()
            _apply(self.left, touches)
            changed = differing(before, self.left)
            for key in changed:
                self.first_left.setdefault(key, (report.ticket, report.site))
            missed = (k for k in changed for each in (k, k[0]) if self._was_missed(each, report))
            return next((key[1:] for key in missed), None)

    def _was_missed(self, key: str, report: Report) -> bool:
        return report.ticket in self.missed.get(key, ())

    def foresee(self, calls: Iterable[tuple[Report, Touches]]) -> Iterator[Settings]:
        """Yield what each of the next calls is to find, if each sets what it did the last time."""
        with self.lock:
            left, overridden = self.left.copy(), self.overridden.copy()
        for report, touches in calls:
            _drop(left, overridden, report.ticket)
            yield left.copy()
            _apply(left, touches)


def is_stale(touches: Touches, left: Settings) -> bool:
    keys = filter(touches.has_read, differing(touches.given, left))
    return not all(_is_same_default(key, touches, left) for key in keys)


def _is_same_default(key: str, touches: Touches, left: Settings) -> bool:
    """`setdefault` does the same to a variable that is not set as to one that has its value."""
    keys = PYTHONS + key[1:], COMPILED + key[1:]
    is_first = key in touches.listed.get(PYTHONS, [key])
    return (
        key == keys[0]
        and is_first
        and key[1:] in touches.defaults
        and all(left.get(each, _SCRIPTS) == touches.changes.get(key) for each in keys)
    )


def differing(one: Settings, other: Settings) -> list[str]:
    return [key for key in one | other if one.get(key, _SCRIPTS) != other.get(key, _SCRIPTS)]


def _apply(left: Settings, touches: Touches) -> None:
    """A default gives way, in case the call has yet to run again."""
    kept = {name for name in touches.defaults if left.get(PYTHONS + name) is not None}
    left |= {key: value for key, value in touches.changes.items() if key[1:] not in kept}
    for key in touches.restored:
        left.pop(key, None)


def _drop(left: Settings, overridden: deque[tuple[int, str]], ticket: int) -> None:
    while overridden and overridden[0][0] <= ticket:
        left.pop(overridden.popleft()[1], None)
