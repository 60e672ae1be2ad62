"""Appending outcomes to a pack, and getting them synced here and on the pack's partner.

Outcomes are made durable in rounds. Whatever arrives while the rounds in flight are busy joins the
next one, and outcomes that nobody is waiting for linger a moment first. So under load, many share
each sync and each message. Large ones get rounds of their own, so that none waits for later ones.
"""

from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

from tessel.protocol.framing import Address, Message
from tessel.protocol.nodes import Extent, Keep, Open, Sealed, Steer, Stored, Stranded
from tessel.protocol.work import SHEAF_BYTES, Finished, Part
from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf
from tessel.store.transfer import Network

_ROUNDS_AT_ONCE, _FULL_ROUNDS_AT_ONCE = 2, 16  # The second keeps all streams busy during syncs.
_FULL_BYTES = 8 * 2**20
_LINGER_SECONDS = 0.01
_MAX_STEERED = 2**16  # Some are never made, or are not stored.


Later = Callable[[float, Callable[[], None]], object]


@dataclass
class _Round:
    count: int = 0  # The pack's outcomes, up to and including this round's.
    extents: list[Extent] = field(default_factory=list)
    data: list[bytes | None] = field(default_factory=list)  # The partner fetches what is None.
    size: int = 0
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
        shelf.disk.own(opening.pack)
        self._count = 0
        self._next: deque[_Round] = deque()  # All but the last are full.
        self._rounds: deque[_Round] = deque()
        self._later = later
        self._stranded = self._sealing = self._due = self._lingering = False

    def place(self, part: Part) -> Extent:
        return self._allocator.place(part)

    def append(self, parts: list[Part], extents: list[Extent]) -> None:
        """Take one outcome's parts, which are on the shelf. Call `commit` in the same turn."""
        if not self._next or self._next[-1].size >= _FULL_BYTES:
            self._next.append(_Round())
        round_ = self._next[-1]
        is_near = len(self._rounds) + len(self._next) <= _ROUNDS_AT_ONCE + 1  # Few wait in memory.
        for part in parts:
            inline = is_near and not part.path and round_.size < _FULL_BYTES
            round_.data.append(part.data if inline else None)
            round_.size += part.size
        round_.extents += extents
        round_.count = self._count = self._count + 1

    def commit(self, *, urgent: bool) -> None:
        if urgent:
            self._due = True
            self._start_rounds()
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

    def _start_rounds(self) -> None:
        while self._due and self._next:
            is_full = self._next[0].size >= _FULL_BYTES
            if len(self._rounds) >= (_FULL_ROUNDS_AT_ONCE if is_full else _ROUNDS_AT_ONCE):
                return
            self._rounds.append(round_ := self._next.popleft())
            round_.awaited = 1 if self._stranded else 2
            if not self._stranded:
                keep = Keep(0, self._job, round_.extents, round_.data, self._own_address)
                self._network.ask(self._partner, keep, partial(self._mirrored, round_))
            round_.data = []
            self._shelf.disk.sync(round_.extents, partial(self._advance, round_))
        self._due = False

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
            self._start_rounds()
            self._report_sealed()

    def _report_sealed(self) -> None:
        if self._sealing and not self._rounds:
            self._send(Sealed(self.pack))


class OpenPacks:
    """A node's main pack, and its side packs; see `core.homes`."""

    def __init__(self, shelf: Shelf, make: Callable[[Open], PackWriter]) -> None:
        self._shelf, self._make = shelf, make
        self._writers: dict[Address | None, PackWriter] = {}  # Side packs are by partner.
        self._steered: OrderedDict[int, Address] = OrderedDict()  # By version.

    def open(self, opening: Open) -> None:
        side = opening.partner if opening.is_side else None
        self.seal(side)
        self._writers[side] = self._make(opening)

    def seal(self, side: Address | None) -> None:
        if writer := self._writers.pop(side, None):
            writer.seal()

    def steer(self, order: Steer) -> None:
        self._steered.update(dict.fromkeys(order.versions, order.partner))
        while len(self._steered) > _MAX_STEERED:
            self._steered.popitem(last=False)

    def write(self, finished: Finished, *, urgent: bool) -> list[Extent]:
        """Write an outcome's parts. Tell the master in the same turn."""
        main, parts = self._writers.get(None), finished.parts
        assert main, "the master opens a pack before it sends work"
        writers = [main] * len(parts)
        for version, part, _, size, _ in finished.outcome.stored if self._steered else ():
            if (side := self._steered.pop(version, None)) and size >= SHEAF_BYTES:
                writers[part] = self._writers.get(side, main)
        extents = list(map(PackWriter.place, writers, parts))
        try:
            for extent, content in zip(extents, parts, strict=True):
                self._shelf.add(extent, content)
        except OSError:
            for extent in extents:
                self._shelf.erase(extent)
            raise
        for writer in dict.fromkeys(writers):
            own = [other is writer for other in writers]
            writer.append(list(compress(parts, own)), list(compress(extents, own)))
            writer.commit(urgent=urgent)
        return extents
