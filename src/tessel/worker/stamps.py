"""What a task did to each file of an output, apart from its bytes; see `tree.Stamp`.

A task that runs again must give the same bytes. The order of the files that one task writes depends
on the ticks of a clock, so it is kept only if the user's code asks for times.
"""

import os
import time
from collections.abc import Iterator
from stat import S_ISREG

from tessel.values import tree, variables
from tessel.values.tree import FRESH, Stamp, Stamps

_SKEW_NS = 3 * 10**9  # How far a file system's clock may be from this one.


def _times(path: str) -> dict[str, int]:
    return {name: s.st_mtime_ns for name, s in tree.walk(path) if S_ISREG(s.st_mode)}


class Before:
    """The files at a path as a task finds them."""

    def __init__(self, path: str, stamps: Stamps, is_scripts: bool) -> None:
        self.times, self.stamps = _times(path), stamps
        self.unstamped = Stamp(0) if is_scripts else FRESH
        self._path = path
        self._pins: dict[str, str] = {}

    def pin(self, places: Iterator[str]) -> None:
        """Give each file a second name, by which to tell later if the task has replaced it."""
        for name in self.times:
            os.link(self._path + name, self._pins.setdefault(name, next(places)))

    def unpin(self) -> set[str]:
        """Return the names that no longer lead to the same files."""
        now = {name: status.st_ino for name, status in tree.walk(self._path)} if self._pins else {}
        replaced = {
            name for name, pin in self._pins.items() if now.get(name) != os.stat(pin).st_ino
        }
        while self._pins:
            os.unlink(self._pins.popitem()[1])
        return replaced


def take(path: str, before: Before | None, began_ns: int, is_real: dict[int, bool]) -> Stamps:
    """`is_real` has the times on the task's inputs, most of which the worker made up."""
    times, stamps = _times(path), {}
    replaced = before.unpin() if before else set()
    if before:
        for name, _ in times.items() & before.times.items():
            if name not in replaced:
                stamps[name] = before.stamps.get(name, before.unstamped)._replace(is_fresh=False)
                del times[name]
    recent = range(began_ns - _SKEW_NS, time.time_ns() + _SKEW_NS)
    is_ordered = variables.is_watched(variables.TIMES)
    order = sorted(set(times.values())) if is_ordered else []
    first = max((stamp.rank for stamp in stamps.values()), default=0) + 1
    ranks = {when: rank for rank, when in enumerate(order, first)}
    for name, when in times.items():
        given = when if is_real.get(when, when not in recent) else None
        stamps[name] = Stamp(ranks.get(when, first), given, True, name in replaced)
    return {name: stamps[name] for name in sorted(stamps) if stamps[name] != FRESH}
