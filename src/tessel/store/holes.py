"""Giving the dead pages of logs back to the file system.

A hole takes ext4 a quarter of a millisecond, so they are punched on a thread, in batches. A dead
page can come back to life, when an extent is fetched again or a new one shares it. Whoever is about
to use a page *spares* it, which waits only if that very page is in the batch at hand.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import groupby


class Holes:
    def __init__(self, punch: Callable[[int, Iterable[range]], None]) -> None:
        self._punch = punch
        self._dead: defaultdict[int, set[int]] = defaultdict(set)  # Pages, by pack.
        self._batch: dict[int, set[int]] = {}
        self._punching = threading.Lock()

    def count(self) -> int:
        """Return how many pages have yet to be given back."""
        return sum(map(len, [*self._dead.values(), *self._batch.values()]))

    def add(self, pack: int, pages: range) -> None:
        self._dead[pack].update(pages)

    def spare(self, pack: int, pages: range) -> None:
        if pack in self._dead:
            self._dead[pack].difference_update(pages)
        if (doomed := self._batch.get(pack)) and not doomed.isdisjoint(pages):
            with self._punching:
                doomed.difference_update(pages)

    def start_batch(self) -> bool:
        """Return whether `punch_batch` must now be called. One batch is under way at a time."""
        if self._batch or not self._dead:
            return False
        self._batch, self._dead = self._dead, defaultdict(set)
        return True

    def punch_batch(self) -> None:
        """May be called on any thread."""
        with self._punching:
            for pack, doomed in self._batch.items():
                groups = groupby(enumerate(sorted(doomed)), lambda pair: pair[1] - pair[0])
                runs = ([page for _, page in group] for _, group in groups)
                self._punch(pack, [range(run[0], run[-1] + 1) for run in runs])
            self._batch = {}
