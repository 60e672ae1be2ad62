"""What a task did to each file of an output, apart from its bytes; see `tree.Stamp`."""

import os
import time
from collections.abc import Callable, Iterator
from stat import S_ISREG

from tessel.values import tree
from tessel.values.tree import FRESH, Stamp, Stamps

#: How far a file system's clock may be from this one, and how far if it counts whole seconds.
_SKEW_NS, _COARSE_SKEW_NS = 50 * 10**6, 2 * 10**9


def _times(path: str) -> dict[str, int]:
    return {name: s.st_mtime_ns for name, s in tree.walk(path) if S_ISREG(s.st_mode)}


def _is_between(start: int, when: int, end: int) -> bool:
    skew = _SKEW_NS if when % 10**9 else _COARSE_SKEW_NS
    return start - skew < when < end + skew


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


def take(
    path: str, before: Before | None, began_ns: int, made_up: Callable[[], set[int]]
) -> Stamps:
    """`made_up` gives the times that the worker put on the task's inputs."""
    times, stamps = _times(path), {}
    replaced = before.unpin() if before else set()
    if before:
        for name, _ in times.items() & before.times.items():
            if name not in replaced:
                stamps[name] = before.stamps.get(name, before.unstamped)._replace(is_fresh=False)
                del times[name]
    now = time.time_ns()
    unusual = {when for when in times.values() if not _is_between(began_ns, when, now)}
    copied = unusual and unusual & made_up()
    order = sorted({now if when in copied else when for when in times.values()})
    first = max((stamp.rank for stamp in stamps.values()), default=0) + 1
    ranks = {when: rank for rank, when in enumerate(order, first)}
    for name, when in times.items():
        given = when if when in unusual and when not in copied else None
        stamps[name] = Stamp(ranks[now if when in copied else when], given, True, name in replaced)
    return {name: stamps[name] for name in sorted(stamps) if stamps[name] != FRESH}
