"""Getting extents from other members, and serving them.

The receiver drives: it asks for a few chunks at a time, so nothing is ever pushed at a slow node,
and if a source fails it carries on from the same byte with the next. A member that is still
receiving an extent serves the chunks that it has. The master arranges readers in a tree, so a hot
version flows through all of them at once. An extent is fetched once, however many want it.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import xxhash

from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.wire.framing import Address
from tessel.wire.nodes import Extent, Keep, Read, Relay, Want
from tessel.wire.work import LARGE_BYTES

CHUNK_BYTES = LARGE_BYTES  # So an extent of the log is one chunk, checked before it is written.
_CHUNKS_AHEAD = 4
_PULLS_AT_ONCE = 32
_RELAY_PATIENCE_SECONDS = 3.0

Answer = Callable[[bytes | None], None]


class Network(Protocol):
    def ask(self, address: Address, message: Read | Keep, answer: Answer) -> None:
        """Send a request. `answer` is called once and later, with None if the peer fails."""

    def tell(self, address: Address, message: Relay) -> None:
        """Send a message that may get lost."""


@dataclass(eq=False)
class _Pull:
    want: Want
    waiters: list[Callable[[Extent, bool], None]]
    source: int = -1  # Index into the sources, once started.
    requested: int = 0
    received: int = 0
    digest: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)
    chunks: dict[int, bytes] = field(default_factory=dict)  # Those that came out of turn.


class Transfers:
    def __init__(self, job: str, shelf: Shelf, network: Network) -> None:
        self.sent_bytes = 0
        self.write_error: OSError | None = None  #: The latest, until somebody clears it.
        self._job, self._shelf, self._network = job, shelf, network
        self._now = 0.0
        self._pulls: dict[Extent, _Pull] = {}
        self._queued: deque[_Pull] = deque()
        self._active = 0
        self._relays: dict[Extent, list[tuple[int, Answer]]] = {}
        self._relay_deadlines: dict[Extent, float] = {}
        self._checking: list[set[Extent]] = []  # Freeing an extent takes it out of these.

    def gather(
        self, wants: list[Want], done: Callable[[list[Extent]], None], *, urgent: bool = True
    ) -> None:
        """Put the extents on the shelf, then call `done` with those that could not be had."""
        shelf = self._shelf
        absent = [want for want in wants if want.extent not in shelf]
        unchecked = {
            want.extent
            for want in absent
            if want.extent.pack in shelf.inherited and want.extent not in self._pulls
        }
        if not unchecked:
            self._pull_all(absent, done, urgent)
            return

        def checked(intact: list[Extent]) -> None:
            self._checking = [other for other in self._checking if other is not unchecked]
            for extent in intact:
                if extent in unchecked and extent not in self._pulls:
                    shelf.enter(extent)
            self._pull_all([want for want in absent if want.extent not in shelf], done, urgent)

        self._checking.append(unchecked)
        shelf.disk.verify([want.extent for want in absent if want.extent in unchecked], checked)

    def serve(self, read: Read, answer: Answer) -> None:
        extent = read.extent
        pull = self._pulls.get(extent)
        if extent in self._shelf or (pull and read.position < pull.received):
            data = self._shelf.disk.read(extent, read.position, CHUNK_BYTES)
            self.sent_bytes += len(data)
            answer(data)
        elif pull or read.patient:
            self._relays.setdefault(extent, []).append((read.position, answer))
            self._relay_deadlines.setdefault(extent, self._now + _RELAY_PATIENCE_SECONDS)
        else:
            self.gather(
                [Want(extent, [])],
                lambda missing: answer(None) if missing else self.serve(read, answer),
            )

    def free(self, extents: list[Extent], packs: list[int]) -> None:
        """Erase extents and whole packs, with any of them that are on their way."""
        dropped = set(packs)
        for checking in self._checking:
            checking -= {*extents, *(extent for extent in checking if extent.pack in dropped)}
        doomed = [*extents, *(e for e in self._pulls if e.pack in dropped)] if packs else extents
        for extent in doomed:
            if extent in self._pulls:
                self._finish(self._pulls[extent], False)
            self._shelf.erase(extent)
        if packs:
            self._shelf.drop(packs)

    def stop(self) -> None:
        """Drop every transfer without a word: the job is over."""
        self._pulls.clear()
        self._queued.clear()
        self._checking.clear()
        self._shelf.inherited.clear()
        self._active = 2 * _PULLS_AT_ONCE  # Nothing more can start.

    def packs(self) -> set[int]:
        return {extent.pack for extent in self._pulls}

    def arriving(self, pack: int) -> set[Extent]:
        """Return the pack's extents that are being fetched or checked."""
        return {e for group in (self._pulls, *self._checking) for e in group if e.pack == pack}

    def tick(self, now: float) -> None:
        self._now = now
        for extent, deadline in list(self._relay_deadlines.items()):
            if deadline < now:
                self._refuse_relays(extent)

    def _pull_all(
        self, wants: list[Want], done: Callable[[list[Extent]], None], urgent: bool
    ) -> None:
        missing: list[Extent] = []
        left = len(wants)

        def arrived(extent: Extent, found: bool) -> None:
            nonlocal left
            left -= 1
            if not found:
                missing.append(extent)
            if not left:
                done(missing)

        if not wants:
            done(missing)
        for want in wants:
            if pull := self._pulls.get(want.extent):
                pull.waiters.append(arrived)
                known = pull.want.sources
                more = [source for source in want.sources if source not in known]
                pull.want = Want(want.extent, known + more, pull.want.relays)
            elif want.sources:
                pull = self._pulls[want.extent] = _Pull(want, [arrived])
                self._queued.append(pull)
            else:
                arrived(want.extent, False)
            # Repair can fill the queue for minutes, so what a task waits for has room of its own.
            if pull and urgent and pull.source < 0 and self._active < 2 * _PULLS_AT_ONCE:
                self._start(pull)
        self._start_queued()

    def _start_queued(self) -> None:
        while self._queued and self._active < _PULLS_AT_ONCE:
            pull = self._queued.popleft()
            if pull.source < 0 and self._pulls.get(pull.want.extent) is pull:
                self._start(pull)

    def _start(self, pull: _Pull) -> None:
        self._active += 1
        if pull.want.extent.size >= LARGE_BYTES:
            self._shelf.disk.erase_large(pull.want.extent)  # A damaged copy may be mapped.
        self._next_source(pull)

    def _next_source(self, pull: _Pull) -> None:
        pull.source += 1
        pull.requested, pull.chunks = pull.received, {}
        if pull.source < len(pull.want.sources):
            self._request(pull)
        else:
            self._finish(pull, False)

    def _request(self, pull: _Pull) -> None:
        want = pull.want
        limit = min(want.extent.size or 1, pull.received + _CHUNKS_AHEAD * CHUNK_BYTES)
        while pull.requested < limit:
            read = Read(0, self._job, want.extent, pull.requested, pull.source < want.relays)
            answer = partial(self._take, pull, pull.source, pull.requested)
            self._network.ask(want.sources[pull.source], read, answer)
            pull.requested += CHUNK_BYTES

    def _take(self, pull: _Pull, source: int, position: int, data: bytes | None) -> None:
        extent = pull.want.extent
        if source != pull.source or self._pulls.get(extent) is not pull:
            return
        if data is None or len(data) != min(CHUNK_BYTES, extent.size - position):
            self._next_source(pull)
            return
        pull.chunks[position] = data
        try:
            while (chunk := pull.chunks.pop(pull.received, None)) is not None:
                if extent.size < LARGE_BYTES and checksum(chunk) != extent.checksum:
                    self._next_source(pull)
                    return
                self._shelf.disk.write(extent, pull.received, chunk)
                pull.digest.update(chunk)
                self._pass_on(extent, pull.received, chunk)
                pull.received += len(chunk)
        except OSError as error:
            self.write_error = error
            self._finish(pull, False)
            return
        if pull.received < extent.size:
            self._request(pull)
        elif pull.digest.intdigest() == extent.checksum:
            self._finish(pull, True)
        else:
            pull.received, pull.digest = 0, xxhash.xxh3_64()
            self._next_source(pull)

    def _pass_on(self, extent: Extent, position: int, chunk: bytes) -> None:
        if relays := self._relays.get(extent):
            self._relay_deadlines[extent] = self._now + _RELAY_PATIENCE_SECONDS
            self._relays[extent] = [relay for relay in relays if relay[0] != position]
            for wanted, answer in relays:
                if wanted == position:
                    self.sent_bytes += len(chunk)
                    answer(chunk)

    def _refuse_relays(self, extent: Extent) -> None:
        self._relay_deadlines.pop(extent, None)
        for _, answer in self._relays.pop(extent, ()):
            answer(None)

    def _finish(self, pull: _Pull, found: bool) -> None:
        extent = pull.want.extent
        del self._pulls[extent]
        self._active -= pull.source >= 0
        if found:
            self._shelf.enter(extent)
        elif extent.size >= LARGE_BYTES and extent not in self._shelf:
            self._shelf.disk.erase_large(extent)
        self._refuse_relays(extent)
        for waiter in pull.waiters:
            waiter(extent, found)
        self._start_queued()
