"""Taking only a few stretches from each source at a time, those of the most pressing extent first.

Each takes a connection. And extents that share a link evenly all arrive at the very end, so that no
task can start, and no sync, while the rest are on their way.
"""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.protocol.framing import Address

_STREAMS_A_SOURCE = 6

#: Starts a stream, and returns True; or returns False if that is no longer wanted.
Start = Callable[[], bool]


@dataclass
class _Source:
    streams: int = 0
    queue: list[tuple[int, int, Start]] = field(default_factory=list)


class Pacer:
    def __init__(self) -> None:
        self._sources: dict[Address, _Source] = {}
        self._order = itertools.count()

    def enqueue(self, address: Address, rank: int, start: Start) -> None:
        """Start a stream, after those from the same source that have a lower rank."""
        source = self._sources.setdefault(address, _Source())
        heapq.heappush(source.queue, (rank, next(self._order), start))
        self._start(address, source)

    def ended(self, address: Address, *, failed: bool) -> None:
        source = self._sources[address]
        source.streams -= 1
        # If the source has gone silent, each batch would wait for a timeout of its own.
        self._start(address, source, everything=failed)

    def _start(self, address: Address, source: _Source, *, everything: bool = False) -> None:
        while source.queue and (everything or source.streams < _STREAMS_A_SOURCE):
            source.streams += heapq.heappop(source.queue)[2]()
        if not source.streams:
            del self._sources[address]
