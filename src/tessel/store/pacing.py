"""Asking each source for only a few chunks at a time, those of the most pressing extent first.

More would wait in the source's memory, in front of every small reply on the same connection. And
extents that share a connection evenly all arrive at the very end, so that no task can start, and no
sync, while the rest are on their way.
"""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from tessel.wire.framing import Address
from tessel.wire.nodes import Read

Answer = Callable[[bytes | None], None]

_CHUNKS_A_SOURCE = 6


@dataclass
class _Source:
    unanswered: int = 0
    queue: list[tuple[int, int, Read, Answer]] = field(default_factory=list)


class Pacer:
    def __init__(self, ask: Callable[[Address, Read, Answer], None]) -> None:
        self._ask = ask
        self._sources: dict[Address, _Source] = {}
        self._order = itertools.count()

    def ask(self, address: Address, read: Read, answer: Answer, rank: int) -> None:
        """Send a request, after those to the same source that have a lower rank."""
        source = self._sources.setdefault(address, _Source())
        heapq.heappush(source.queue, (rank, next(self._order), read, answer))
        self._send(address, source)

    def _send(self, address: Address, source: _Source, *, everything: bool = False) -> None:
        while source.queue and (everything or source.unanswered < _CHUNKS_A_SOURCE):
            _, _, read, answer = heapq.heappop(source.queue)
            source.unanswered += 1
            self._ask(address, read, partial(self._answered, address, answer))

    def _answered(self, address: Address, answer: Answer, data: bytes | None) -> None:
        answer(data)  # First, since its next request may be the most pressing.
        source = self._sources[address]
        source.unanswered -= 1
        # If the source has gone silent, each batch would wait for a timeout of its own.
        self._send(address, source, everything=data is None)
        if not source.unanswered:
            del self._sources[address]
