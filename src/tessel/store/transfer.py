"""Getting extents from other members, and serving them.

The receiver drives, so nothing is ever pushed at a slow node. It asks for a few *spans* of an
extent at a time, and if a source fails it asks the next for the same ones. A small extent comes in
the reply. For a large one the reply is an offer, and the carriers move the bytes from file to file.

A member that is still receiving an extent serves the chunks that it has. The master gives readers
routes through one another (see `core/relays.py`), so a hot version flows through all of them at
once. An extent is fetched once, however many want it.

What no task waits for, such as repair, is fetched in the *background*. While the job's own large
extents are arriving too, that gets about one span at a time: little beside them, but never nothing.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Protocol

import xxhash

from tessel.protocol.carrying import Stretch
from tessel.protocol.framing import Address
from tessel.protocol.nodes import Extent, Read, Relay, Request, Want
from tessel.protocol.work import LARGE_BYTES
from tessel.store.disk import Carried, Fill
from tessel.store.files import PackFiles
from tessel.store.pacing import Pacer
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf

CHUNK_BYTES = LARGE_BYTES  # So an extent of the log is one chunk, checked before it is written.
_SPANS_AHEAD, _SPANS_AHEAD_IN_ALL = 8, 128
_CHUNKS_A_SPAN = 16  # Or one, for a reader with routes, since others may wait for each chunk.
_CHUNKS_A_HASH = 8
_PULLS_AT_ONCE = 32
_PATIENCE_SECONDS, _YIELD_SECONDS = 3.0, 2.0
# A relay that stalls has usually lost its own source, and needs several seconds to find that out.
# If its readers gave up sooner, all those below one dead node would turn to the holders together.
_RELAY_PATIENCE_SECONDS = 20.0
_PASSES_BY_RELAY = 3

Answer = Callable[[bytes | None], None]


class Network(Protocol):
    def ask(self, address: Address, message: Request, answer: Answer) -> None:
        """Send a request. `answer` is called once and later, with None if the peer fails."""

    def tell(self, address: Address, message: Relay) -> None:
        """Send a message that may get lost."""

    def offer(self, stretch: Stretch) -> bytes:
        """Return what lets a peer `take` part of one of our files."""

    def take(
        self, source: Address, offer: bytes, span: range, file: int, done: Callable[[Carried], None]
    ) -> None:
        """Write what was offered to `span` of a file, whose descriptor may then be closed at once.

        `done` is called once and later, when no more will be written.
        """


@dataclass(eq=False)
class _Pull:
    want: Want
    waiters: list[Callable[[Extent, bool], None]]
    is_urgent: bool
    started: bool = False
    rank: int = 0  # Short extents go first, but one that has waited long enough is not overtaken.
    failed: set[Address] = field(default_factory=set)
    spoilt_passes: int = 0
    requested: int = 0
    unanswered: int = 0  # Spans that have been asked for, and are not here.
    streams: int = 0  # Those of them that a carrier has.
    file_bytes: int = 0  # Once those have ended.
    moved_at: float = 0.0
    chunks: set[int] = field(default_factory=set)  # The positions of those that are in the file.
    hashed: int = 0
    hashing: bool = False
    digest: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)

    def next_span(self) -> range:
        size, chunks = self.want.extent.size, 1 if self.want.routes else _CHUNKS_A_SPAN
        span = range(self.requested, min(self.requested + chunks * CHUNK_BYTES, size))
        self.requested += len(span) or 1
        return span

    def has(self, read: Read) -> bool:
        end = read.position + (read.size or 1)
        return self.chunks.issuperset(range(read.position, end, CHUNK_BYTES))

    def source(self, chunk: int) -> Address | None:
        """Return whom to ask for a chunk, if anybody is left."""
        routes, sources = self.want.routes, self.want.sources
        for address in routes[chunk % len(routes)] + sources if routes else sources:
            if address not in self.failed:
                return address
        return None

    def start_over(self) -> None:
        """The whole did not have its checksum, and nothing says which chunk was wrong."""
        want = self.want
        self.requested = self.hashed = 0
        self.chunks.clear()
        self.spoilt_passes += 1
        self.digest.reset()
        # Relays have most likely passed on what they were given, and are starting over too.
        relayed = all(self.source(lane) not in want.sources for lane in range(len(want.routes)))
        if not want.routes:
            self.failed.update(filter(None, [self.source(0)]))
        elif not relayed or self.spoilt_passes >= _PASSES_BY_RELAY:
            self.want = Want(want.extent, want.sources)


class _Waiting(NamedTuple):
    """A request for a span that has not arrived here yet."""

    read: Read
    answer: Answer
    since: float


class Transfers:
    def __init__(self, job: str, shelf: Shelf, network: Network) -> None:
        self.sent_bytes = 0
        self.partial_bytes = 0  #: On the disk, of extents that are not yet on the shelf.
        self.write_error: OSError | None = None  #: The latest, until somebody clears it.
        self._job, self._shelf, self._network = job, shelf, network
        self._pacer = Pacer()
        self._lent: dict[int, PackFiles] = {}
        self._received_bytes = 0
        self._now = 0.0
        self._pulls: dict[Extent, _Pull] = {}
        self._queued: deque[_Pull] = deque()
        self._background: deque[_Pull] = deque()  # Queued too,
        self._background_bytes = 0  # and under way.
        self._yields_until = 0.0
        self._active = 0
        self._waiting: dict[Extent, list[_Waiting]] = {}
        self._checking: list[set[Extent]] = []  # Freeing an extent takes it out of these.

    def borrow(self, pack: int, files: PackFiles) -> None:
        """Read a pack where it lies, on the disk of another member on this machine."""
        self._lent = {pack: files}

    def locate(self, extent: Extent) -> tuple[str, int]:
        """Return the file of an extent that has been gathered, and its offset in it."""
        return self._disk(extent).locate(extent)

    def gather(
        self, wants: list[Want], done: Callable[[list[Extent]], None], *, urgent: bool = True
    ) -> None:
        """Put the extents on the shelf, then call `done` with those that could not be had."""
        shelf = self._shelf
        absent = [want for want in wants if not self._has(want.extent)]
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
                    shelf.enter_inherited(extent)
            self._pull_all([want for want in absent if want.extent not in shelf], done, urgent)

        self._checking.append(unchecked)
        shelf.disk.verify([want.extent for want in absent if want.extent in unchecked], checked)

    def serve(self, read: Read, answer: Answer) -> None:
        extent = read.extent
        pull = self._pulls.get(extent)
        if self._has(extent) or (pull and pull.has(read)):
            answer(self._hand_out(read))
        elif pull or read.patient:
            self._waiting.setdefault(extent, []).append(_Waiting(read, answer, self._now))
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
        self._background.clear()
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
        self._start_queued()
        for extent in list(self._waiting):
            for waiting in self._stop_waiting(extent, self._is_overdue):
                waiting.answer(None)

    def _has(self, extent: Extent) -> bool:
        return extent in self._shelf or extent.pack in self._lent

    def _disk(self, extent: Extent) -> PackFiles:
        return self._lent.get(extent.pack, self._shelf.disk)

    def _hand_out(self, read: Read) -> bytes | None:
        extent, disk = read.extent, self._disk(read.extent)
        self.sent_bytes += read.size
        if extent.size >= LARGE_BYTES:
            return self._network.offer(disk.stretch(extent, read.position, read.size))
        try:
            return disk.read(extent, 0, extent.size)
        except OSError:
            return None

    def _is_overdue(self, waiting: _Waiting) -> bool:
        pull = self._pulls.get(waiting.read.extent)
        if pull and pull.streams:  # A carrier notices silence by itself.
            return False
        stalled = self._now - max(waiting.since, pull.moved_at if pull else 0.0)
        relaying = pull and pull.started and waiting.read.patient
        return stalled > (_RELAY_PATIENCE_SECONDS if relaying else _PATIENCE_SECONDS)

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
                pull.want = Want(want.extent, known + more, pull.want.routes)
                if urgent and not pull.is_urgent:
                    self._background_bytes -= want.extent.size * pull.started
                    pull.is_urgent = True
                    self._queued.append(pull)
            elif want.sources:
                pull = self._pulls[want.extent] = _Pull(want, [arrived], urgent)
                (self._queued if urgent else self._background).append(pull)
            else:
                arrived(want.extent, False)
            # Repair can fill the queue for minutes, so what a task waits for has room of its own.
            if pull and urgent and not pull.started and self._active < 2 * _PULLS_AT_ONCE:
                self._start(pull)
        self._start_queued()

    def _start_queued(self) -> None:
        while self._active < _PULLS_AT_ONCE:
            is_full = self._is_yielding and self._background_bytes >= _CHUNKS_A_SPAN * CHUNK_BYTES
            if not self._queued and (is_full or not self._background):
                return
            pull = (self._queued or self._background).popleft()
            if not pull.started and self._is_under_way(pull):
                self._start(pull)

    @property
    def _is_yielding(self) -> bool:
        return self._now < self._yields_until

    def _start(self, pull: _Pull) -> None:
        self._active += 1
        self._background_bytes += 0 if pull.is_urgent else pull.want.extent.size
        pull.started, pull.rank = True, self._received_bytes + pull.want.extent.size
        if pull.want.extent.size >= LARGE_BYTES:
            self._shelf.disk.begin_fetch(pull.want.extent)
        self._request_more(pull)

    def _is_under_way(self, pull: _Pull) -> bool:
        return self._pulls.get(pull.want.extent) is pull

    def _request_more(self, pull: _Pull) -> None:
        while (
            self._is_under_way(pull)
            and pull.requested < (pull.want.extent.size or 1)
            and pull.unanswered < min(_SPANS_AHEAD, _SPANS_AHEAD_IN_ALL // self._active)
            and (pull.is_urgent or not (pull.unanswered and self._is_yielding))
        ):
            if pull.is_urgent and pull.want.extent.size >= LARGE_BYTES:
                self._yields_until = self._now + _YIELD_SECONDS
            pull.unanswered += 1
            self._request(pull, pull.next_span())

    def _request(self, pull: _Pull, span: range) -> None:
        """Ask for a span. If nobody is left to ask, end the pull."""
        extent, source = pull.want.extent, pull.source(span.start // CHUNK_BYTES)
        if source is None:
            self._finish(pull, False)
            return
        read = Read(0, self._job, extent, span.start, len(span), source not in pull.want.sources)
        # A relay may sit on a request, which must not use up the room of those that it can answer.
        is_paced = extent.size >= LARGE_BYTES and not read.patient

        def start() -> bool:
            if is_wanted := self._is_under_way(pull):
                self._network.ask(source, read, answered)
            return is_wanted

        def answered(data: bytes | None) -> None:
            if data is None or not self._is_under_way(pull):
                ended(None)
            elif extent.size < LARGE_BYTES:
                ended(self._write(extent, data))
            else:
                self._carry(pull, span, partial(self._network.take, source, data, span), ended)

        def ended(outcome: Carried) -> None:
            if self._is_under_way(pull):  # First, since its next request may be the most pressing.
                self._on_span(pull, source, span, outcome)
            if is_paced:
                self._pacer.ended(source, failed=outcome is None and source in pull.failed)

        if is_paced:
            self._pacer.enqueue(source, pull.rank, start)
        else:
            start()

    def _write(self, extent: Extent, data: bytes) -> Carried:
        if len(data) != extent.size or checksum(data) != extent.checksum:
            return None
        try:
            self._shelf.disk.write(extent, 0, data)
        except OSError as error:
            return error
        return extent.checksum

    def _carry(self, pull: _Pull, span: range, fill: Fill, done: Callable[[Carried], None]) -> None:
        def carried(outcome: Carried) -> None:
            pull.streams, pull.moved_at = pull.streams - 1, self._now
            done(outcome)

        growth = range(pull.file_bytes, max(pull.file_bytes, span.stop))
        try:
            self._shelf.disk.write_behind(pull.want.extent, growth, fill, carried)
        except OSError as error:
            done(error)
            return
        pull.streams, pull.file_bytes = pull.streams + 1, growth.stop
        self.partial_bytes += len(growth)

    def _on_span(self, pull: _Pull, source: Address, span: range, outcome: Carried) -> None:
        extent = pull.want.extent
        if isinstance(outcome, OSError):
            self.write_error = outcome
            self._finish(pull, False)
        elif outcome is None or (len(span) == extent.size and outcome != extent.checksum):
            pull.failed.add(source)
            self._request(pull, span)
        elif len(span) == extent.size:
            self._received_bytes += len(span)
            self._finish(pull, True)
        else:
            self._received_bytes += len(span)
            pull.unanswered -= 1
            pull.chunks.update(span[::CHUNK_BYTES])
            for waiting in self._stop_waiting(extent, lambda waiting: pull.has(waiting.read)):
                waiting.answer(self._hand_out(waiting.read))
            self._request_more(pull)
            self._hash(pull)

    def _hash(self, pull: _Pull) -> None:
        """Spans arrive in any order, so an extent of several is hashed from its file."""
        extent, end = pull.want.extent, pull.hashed
        if pull.hashing or not self._is_under_way(pull):
            return
        while end in pull.chunks:
            end = min(end + CHUNK_BYTES, extent.size)

        def hashed(digest: xxhash.xxh3_64) -> None:
            pull.digest, pull.hashed, pull.hashing = digest, end, False
            if end < extent.size or not self._is_under_way(pull):
                self._hash(pull)
            elif digest.intdigest() == extent.checksum:
                self._finish(pull, True)
            else:
                pull.start_over()
                self._request_more(pull)

        if end == extent.size or end - pull.hashed >= _CHUNKS_A_HASH * CHUNK_BYTES:
            pull.hashing = True
            self._shelf.disk.hash_on(extent, range(pull.hashed, end), pull.digest, hashed)

    def _stop_waiting(self, extent: Extent, chosen: Callable[[_Waiting], bool]) -> list[_Waiting]:
        """Return the chosen requests, which must be answered."""
        stopped = []
        for waiting in self._waiting.pop(extent, ()):
            if chosen(waiting):
                stopped.append(waiting)
            else:
                self._waiting.setdefault(extent, []).append(waiting)
        return stopped

    def _finish(self, pull: _Pull, found: bool) -> None:
        extent = pull.want.extent
        del self._pulls[extent]
        self._active -= pull.started
        self._background_bytes -= extent.size if pull.started and not pull.is_urgent else 0
        self.partial_bytes -= pull.file_bytes
        if found:
            self._shelf.enter(extent)
        if extent.size >= LARGE_BYTES and pull.started:
            self._shelf.disk.end_fetch(extent, found=extent in self._shelf)
        for waiting in self._waiting.pop(extent, ()):
            waiting.answer(self._hand_out(waiting.read) if found else None)
        for waiter in pull.waiters:
            waiter(extent, found)
        self._start_queued()
