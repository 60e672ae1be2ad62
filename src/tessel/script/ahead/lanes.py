"""Sharing the forking of finishers among spines.

A fork takes several times as long as the rest of a spine's turn. So a spine that has no time to
spare splits in two. Both go through every turn, and each forks for half of those that it had.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from tessel.protocol.ahead import Place
from tessel.system.own_time import time

_TURNS = 8  # Of its own, between two looks at how busy it is.
_BUSY_SHARE = 0.75
_MOST_LANES, _SLOTS_A_LANE, _CORES_A_LANE = 8, 16, 2


class Lane:
    """One spine's share of the turns."""

    def __init__(self, slots: int) -> None:
        self.count, self._index = 1, 0  #: It has one turn in so many.
        cores = len(os.sched_getaffinity(0))
        self._most = min(_MOST_LANES, slots // _SLOTS_A_LANE, cores // _CORES_A_LANE)
        self._begin()

    @property
    def is_first(self) -> bool:
        return not self._index

    def has(self, turn: Place) -> bool:
        self._turns += (is_own := sum(turn) % self.count == self._index)
        return is_own

    @contextmanager
    def idle(self) -> Iterator[None]:
        began = time.monotonic()
        yield
        self._idle_seconds += time.monotonic() - began

    def should_split(self) -> bool:
        if self._turns < _TURNS or 2 * self.count > self._most:
            return False
        is_busy = self._idle_seconds < (1 - _BUSY_SHARE) * (time.monotonic() - self._began)
        self._begin()
        return is_busy

    def split(self, *, is_new: bool) -> None:
        self._index, self.count = self._index + self.count * is_new, 2 * self.count

    def _begin(self) -> None:
        self._turns, self._idle_seconds, self._began = 0, 0.0, time.monotonic()
