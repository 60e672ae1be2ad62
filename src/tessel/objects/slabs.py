"""A large accumulator in parts, each with a chain of replays of its own.

If calls each update one row, the parts are rows, and a log goes only to its own. If they update
every item by itself, the array stays whole, for `core.sweeps`. But in a job that began before 0.5,
the parts are then slabs, and each gets every log. See `journal/slabs.md`.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from tessel.client.link import Link
from tessel.usercode.declared.updates import EACH, MIXED
from tessel.usercode.sites import Split
from tessel.values import arrays, slabs

PER_REPLAY = 32  #: Logs, at most.
_PER_ROW_REPLAY = 8  # Fewer, since each row has as many waiting.
LEAST_BATCH_BYTES, _MOST_BATCH_BYTES = 4 * 2**20, 512 * 2**20
_ROOM_OVER_BATCH = 16  # On one node.
ROOM_OVER_WAITING = 8  #: On all, for the logs of all accumulators but one.
_ROOM_OVER_SPLIT = 32  # On all. It is kept whole and in parts, and each row has logs waiting.
_SLAB_BYTES, _MAX_SLABS = 240_000, 8  # Each slab costs the master one more read of every log.
_MIN_ROW_BYTES, _MAX_ROW_PARTS = 64 * 1024, 1024

Queue = list[tuple[int, int]]  #: Logs, each with the site of its call.


def batch_length(size: int, link: Link) -> int:
    """Return how many logs to replay together. They wait in the store, and may have this size."""
    room = link.room[0] // _ROOM_OVER_BATCH
    return min(PER_REPLAY, math.ceil(max(LEAST_BATCH_BYTES, min(room, _MOST_BATCH_BYTES)) / size))


def is_worth_splitting(array: np.ndarray) -> bool:
    return array.nbytes >= 2 * _SLAB_BYTES and arrays.is_simple(array)


class Parts:
    """What is known of an array for as long as only replays write it, and keep its shape."""

    def __init__(self, array: np.ndarray, version: int, link: Link) -> None:
        self._link = link
        self.shape, self._size, self._bytes = array.shape, array.size, array.nbytes
        self.version = version  #: Of the whole. If its cell has another, all this is void.
        self.reaches: list[int] = []  #: One for each of the cell's logs.
        self.versions: list[int] = []  #: Of the parts, while it is split.
        self.split = Split()
        self._width = 0  # Of a part, in items.
        self.by_rows = False
        self._queues: defaultdict[int, Queue] = defaultdict(list)  # By part, or under EACH.

    @property
    def starts(self) -> range:
        return range(0, self._size, self._width)

    def note(self, reach: int) -> None:
        is_narrow = self._bytes // self.shape[0] < _MIN_ROW_BYTES or self.shape[0] == 1
        self.reaches.append(MIXED if reach >= 0 and is_narrow else reach)

    @property
    def are_alike(self) -> bool:
        """Whether the cell's logs could all be replayed on the same parts, and those would fit."""
        are_rows = min(self.reaches) >= 0
        are_alike = are_rows or set(self.reaches) == {EACH}
        would_fit = are_alike and _ROOM_OVER_SPLIT * self._bytes <= self._link.room[1]
        return would_fit and (are_rows or self._link.has_slabs)

    def suit_a_sweep(self, count: int) -> bool:
        """Whether the cell's first so many logs do."""
        return count > 1 and set(self.reaches[:count]) == {EACH} and not self._link.has_slabs

    @property
    def are_many(self) -> bool:
        """Whether those are enough to split it for."""
        size = self._bytes // (self.shape[0] if self.reaches[0] >= 0 else 1)
        return len(self.reaches) > max(2, batch_length(size, self._link))

    @property
    def waiting_bytes(self) -> int:
        """What its logs may take, and its parts, which are stored beside the whole."""
        reaches = Counter(self.reaches)
        reaches.update({reach: len(queue) for reach, queue in self._queues.items()})
        rows = sum(n if reach >= 0 else n * self.shape[0] for reach, n in reaches.items())
        return int(rows * self._bytes // self.shape[0]) + bool(self.versions) * self._bytes

    def lay_out(self) -> None:
        """Choose the parts that suit the cell's logs."""
        self.split = Split()
        self.by_rows, rows = self.reaches[0] >= 0, self.shape[0]
        if self.by_rows:
            self._width = self._size // rows * math.ceil(rows / _MAX_ROW_PARTS)
        else:
            count = min(self._bytes // _SLAB_BYTES, _MAX_SLABS)
            self._width = slabs.GRAIN * math.ceil(self._size / count / slabs.GRAIN)

    def deal(self, log: int, site: int) -> Iterator[tuple[range, Queue]]:
        """Queue the cell's first log. Yield the parts and their logs, if those are now due."""
        reach, size, most = self.reaches.pop(0), self._bytes, PER_REPLAY
        if self.by_rows:
            reach = reach * (self._size // self.shape[0]) // self._width
            size, most = size // self.shape[0], _PER_ROW_REPLAY
        self._queues[reach].append((log, site))
        if len(self._queues[reach]) >= min(most, batch_length(size, self._link)):
            yield self._take(reach)

    def rest(self) -> list[tuple[range, Queue]]:
        return list(map(self._take, list(self._queues)))

    def _take(self, key: int) -> tuple[range, Queue]:
        parts = range(len(self.versions)) if key == EACH else range(key, key + 1)
        return parts, self._queues.pop(key)
