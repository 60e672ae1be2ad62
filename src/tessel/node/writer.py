"""Appending outcomes to a pack, and getting them synced here and on the pack's partner.

Outcomes are made durable in rounds. Whatever arrives while the rounds in flight are busy joins the
next one, and outcomes that nobody is waiting for linger a moment first. So under load, many share
each sync and each message.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf
from tessel.store.transfer import Network
from tessel.wire.framing import Address, Message
from tessel.wire.nodes import Extent, Keep, Open, Sealed, Stored, Stranded
from tessel.wire.work import Part

_ROUNDS_AT_ONCE = 2
_LINGER_SECONDS = 0.01
_INLINE_BYTES = 8 * 2**20  # Of a round. The partner fetches the rest.


Later = Callable[[float, Callable[[], None]], object]


@dataclass
class _Round:
    count: int  # The pack's outcomes, up to and including this round's.
    awaited: int = 0


class PackWriter:
    def __init__(
        self,
        job: str,
        opening: Open,
        own_address: Address,
        shelf: Shelf,
        network: Network,
        send: Callable[[Message], None],
        later: Later,
    ) -> None:
        self.pack = opening.pack
        self._job, self._partner, self._own_address = job, opening.partner, own_address
        self._shelf, self._network, self._send = shelf, network, send
        self._allocator = Allocator(opening.pack)
        self._count = 0
        self._extents: list[Extent] = []
        self._data: list[bytes | None] = []
        self._inline_bytes = 0
        self._rounds: deque[_Round] = deque()
        self._later = later
        self._stranded = self._sealing = self._due = self._lingering = False

    def append(self, parts: list[Part]) -> list[Extent]:
        """Write one outcome's parts. Call `commit`, and tell the master, in the same turn."""
        extents = [self._allocator.place(part) for part in parts]
        try:
            for extent, part in zip(extents, parts, strict=True):
                self._shelf.add(extent, part)
        except OSError:
            for extent in extents:
                self._shelf.erase(extent)
            raise
        for part in parts:
            inline = not part.path and self._inline_bytes < _INLINE_BYTES
            self._inline_bytes += len(part.data)
            self._data.append(part.data if inline else None)
        self._extents += extents
        self._count += 1
        return extents

    def commit(self, *, urgent: bool) -> None:
        if urgent:
            self._due = True
            self._start_round()
        elif not self._lingering:
            self._lingering = True
            self._later(_LINGER_SECONDS, self._stop_lingering)

    def seal(self) -> None:
        self._sealing = True
        self.commit(urgent=True)
        self._report_sealed()

    def _stop_lingering(self) -> None:
        self._lingering = False
        self.commit(urgent=True)

    def _start_round(self) -> None:
        self._due &= bool(self._extents)
        if not self._due or len(self._rounds) >= _ROUNDS_AT_ONCE:
            return
        round_ = _Round(self._count, awaited=1 if self._stranded else 2)
        extents, data = self._extents, self._data
        self._extents, self._data, self._inline_bytes, self._due = [], [], 0, False
        self._rounds.append(round_)
        if not self._stranded:
            keep = Keep(0, self._job, extents, data, self._own_address)
            self._network.ask(self._partner, keep, partial(self._mirrored, round_))
        self._shelf.disk.sync(extents, partial(self._advance, round_))

    def _mirrored(self, round_: _Round, answer: bytes | None) -> None:
        if answer is None and not self._stranded:
            self._stranded = True
            self._send(Stranded(self.pack))
        self._advance(round_)

    def _advance(self, round_: _Round) -> None:
        round_.awaited -= 1
        count = 0
        while self._rounds and not self._rounds[0].awaited:
            count = self._rounds.popleft().count
        if count:
            if not self._stranded:
                self._send(Stored(self.pack, count, self._shelf.stored_bytes))
            self._start_round()
            self._report_sealed()

    def _report_sealed(self) -> None:
        if self._sealing and not self._rounds:
            self._send(Sealed(self.pack))
