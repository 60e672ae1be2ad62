"""Giving a call's inputs their modification times.

A file of the script's gets its real time, and so does one whose time a task has set. Any other has
a `Moment`. It gets the time of its writing if that is known, and is in program order among all of
the call's files. If not, it gets a made-up one that is.
"""

import os
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cache
from itertools import accumulate
from typing import NamedTuple

from tessel.system import clocks
from tessel.worker.files.view import View

#: The version with which a file was written, and minus the number of its files that came later.
Moment = tuple[int, int]
Origin = int | Moment  #: What a time stands for: a real one, or a moment.

STEP_NS = 1000  # A float of seconds can just show it.
_TICK_NS = 10**7
_LAST: Moment = sys.maxsize, 0


@dataclass
class Dated:
    """What a tree has been given. A large one keeps that for as long as it suits each call."""

    real: tuple[bytes, ...]  #: The encoded times that it came with.
    origins: dict[float, Origin] = field(default_factory=dict)  #: By time, in seconds.
    changes: dict[int, Origin] = field(default_factory=dict)  #: By change time, if it is another.
    ends: dict[Moment, int] = field(default_factory=dict)  #: Its first and last made-up times.


class Undated(NamedTuple):
    path: str
    origin: Origin
    tree: Dated
    is_shared: bool  #: With other tasks, so that only the view can show this one a time.
    changed: Origin  #: Of its change time.


@cache
def _clock(folder: str) -> tuple[int, int]:
    """Return how far a folder's clock is ahead of this machine's, and the step that it keeps."""
    reading = clocks.read(folder)
    return 0 if reading.is_local else reading.now_ns - time.time_ns(), reading.resolution_ns


class Dating:
    """One call's."""

    def __init__(self, view: View, written: Mapping[int, int]) -> None:
        self._view, self._written = view, written
        view.statuses.finer.clear()
        self._ahead_ns, self._resolution_ns = _clock(view.root)
        self._tick_ns = max(_TICK_NS, self._resolution_ns)
        self._began_ns = self._now()
        self.anchors: set[tuple[int, int]] = set()  #: See `values.times.Times`.
        self.trees: list[Dated] = []
        self.settled: dict[Moment, int] = {}  #: The times that the script will see, if it has said.

    def give(self, files: list[Undated]) -> bool:
        """Return False, and do nothing, if they do not fit around the times that `trees` have."""
        origins = (origin for each in files for origin in (each.origin, each.changed))
        made_up = self._make_up({each for each in origins if isinstance(each, tuple)})
        if made_up is None:
            return False
        for path, origin, tree, is_shared, changed in files:
            when = self._make_past(made_up[origin] if isinstance(origin, tuple) else origin)
            tree.origins[(when - when % self._resolution_ns) / 10**9] = origin
            if isinstance(origin, tuple):
                tree.ends[origin] = made_up[origin]
            if is_shared or when % self._resolution_ns:
                self._view.statuses.share(path, when)
            if not is_shared:
                os.utime(path, ns=(when, when), follow_symlinks=False)
                self._view.canary.saw(when, path)
            changed_ns = made_up[changed] if isinstance(changed, tuple) else changed
            if changed != origin:
                tree.changes[changed_ns] = changed
                if isinstance(changed, tuple):
                    tree.ends[changed] = self._make_past(changed_ns)
            self._view.statuses.show_changed(path, changed_ns)
        for tree in (each for each in self.trees if len(each.ends) > 2):
            tree.ends = {end: tree.ends[end] for end in (min(tree.ends), max(tree.ends))}
        return True

    def origin_of(self, when: int, changed_ns: int) -> Origin | None:
        """Take an output's times. Return None unless the task has copied or set the first."""
        for tree in self.trees:
            if (origin := tree.origins.get(when / 10**9)) is not None:
                return origin if isinstance(origin, tuple) or not self._is_exact else when
        # No task can set a change time, so that says what the file system's own clock showed.
        slack = 2 * self._tick_ns
        is_natural = -slack < changed_ns - when < self._now() - self._began_ns + slack
        return None if is_natural and not self._view.statuses.keeps(when, changed_ns) else when

    def meaning_of(self, when: int) -> Origin | None:
        """Return what a time stands for, if an input was given it."""
        key = (when - when % self._resolution_ns) / 10**9
        for tree in (each for each in self.trees if when in each.changes):
            return tree.changes[when]
        return next((tree.origins[key] for tree in self.trees if key in tree.origins), None)

    @property
    def _is_exact(self) -> bool:
        return not self._ahead_ns and self._resolution_ns == 1

    def _now(self) -> int:
        return clocks.local().now_ns + self._ahead_ns

    def _make_past(self, when: int) -> int:
        """A write must change a file's time, so wait for the clock."""
        if self._is_exact:
            while 0 <= when - self._began_ns < self._tick_ns:
                time.sleep(0.0005)
                self._began_ns = self._now()
        elif abs(when - self._began_ns) < self._tick_ns:
            time.sleep((when - self._began_ns + self._tick_ns) / 10**9)
            self._began_ns = self._now()
        return when

    def _make_up(self, moments: set[Moment]) -> dict[Moment, int] | None:
        kept = [tree.ends for tree in self.trees if tree.ends]
        if not (moments or kept):
            return {}
        fixed = [((version, 1), when) for version, when in self.anchors]
        for ends in kept:
            others = (end for each in kept if each is not ends for end in each)
            if any(_between(ends, [*moments, *dict(fixed), *others])):
                return None
        fixed += (pair for ends in (*kept, self.settled) for pair in ends.items())
        if self._is_exact:
            fixed += self._as_written(moments, dict(fixed))
        times, step = dict(fixed), max(STEP_NS, self._resolution_ns)
        room = step * (len(moments) + 1)
        latest = self._began_ns - (not self._is_exact) * self._tick_ns
        when = max([latest, *(each + room for _, each in fixed)])
        for moment, known in sorted([*fixed, *((m, 0) for m in moments - times.keys())])[::-1]:
            if kept and known > when:
                return None
            when = times[moment] = known or when - step
        return times

    def _as_written(
        self, moments: set[Moment], fixed: dict[Moment, int]
    ) -> list[tuple[Moment, int]]:
        """Return the times of writing that are past, and leave a step for each other moment."""
        ordered, now = sorted(moments | fixed.keys()), time.time_ns()
        limits = [fixed[each] - at * STEP_NS for at, each in enumerate(ordered) if each in fixed]
        limits = list(accumulate(reversed(limits), min, initial=sys.maxsize))
        found, least = [], 1
        for at, moment in enumerate(ordered):
            when = fixed.get(moment) or self._written.get(moment[0], 0) + moment[1] * STEP_NS
            if moment in fixed:
                limits.pop()
            elif least <= when - at * STEP_NS <= limits[-1] and when <= now:
                found.append((moment, when))
            else:
                continue
            least = max(least, when - at * STEP_NS)
        while found and self._began_ns <= found[-1][1]:
            time.sleep(0.0005)
            self._began_ns = self._now()
        return found


def _between(ends: dict[Moment, int], moments: Iterable[Moment]) -> Iterator[bool]:
    first, last = min(ends), max(ends)
    return (first < moment < last for moment in moments)
