"""Getting extents from other members, and serving them.

The receiver drives: it asks for a few chunks at a time, so nothing is ever pushed at a slow node,
and if a source fails it carries on from the same byte with the next. A member that is still
receiving an extent serves the chunks that it has. The master gives readers routes through one
another (see `master/relays.py`), so a hot version flows through all of them at once. An extent is
fetched once, however many want it.
"""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Protocol

import xxhash

from tessel.store.disk import Disk
from tessel.store.pacing import Answer as Answer
from tessel.store.pacing import Pacer
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.wire.framing import Address
from tessel.wire.nodes import Extent, Keep, Read, Relay, Want
from tessel.wire.work import LARGE_BYTES

CHUNK_BYTES = LARGE_BYTES  # So an extent of the log is one chunk, checked before it is written.
_CHUNKS_AHEAD, _CHUNKS_AHEAD_IN_ALL = 8, 128  # They wait in memory if the disk is slow.
_PULLS_AT_ONCE = 32
_PATIENCE_SECONDS = 3.0
# A relay that stalls has usually lost its own source, and needs several seconds to find that out.
# If its readers gave up sooner, all those below one dead node would turn to the holders together.
_RELAY_PATIENCE_SECONDS = 20.0
_PASSES_BY_RELAY = 3


class Network(Protocol):
    def ask(self, address: Address, message: Read | Keep, answer: Answer) -> None:
        """Send a request. `answer` is called once and later, with None if the peer fails."""

    def tell(self, address: Address, message: Relay) -> None:
        """Send a message that may get lost."""


@dataclass(eq=False)
class _Pull:
    want: Want
    waiters: list[Callable[[Extent, bool], None]]
    started: bool = False
    rank: int = 0  # Short extents go first, but one that has waited long enough is not overtaken.
    failed: set[Address] = field(default_factory=set)
    spoilt_passes: int = 0
    requested: int = 0
    written: int = 0
    writing: bool = False
    moved_at: float = 0.0
    digest: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)
    chunks: dict[int, bytes] = field(default_factory=dict)  # Here, but not yet written.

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
        self.requested = self.written = 0
        self.spoilt_passes += 1
        self.digest.reset()
        # Relays have most likely passed on what they were given, and are starting over too.
        relayed = all(self.source(lane) not in want.sources for lane in range(len(want.routes)))
        if not want.routes:
            self.failed.update(filter(None, [self.source(0)]))
        elif not relayed or self.spoilt_passes >= _PASSES_BY_RELAY:
            self.want = Want(want.extent, want.sources)


class _Waiting(NamedTuple):
    """A request for a chunk that has not arrived here yet."""

    read: Read
    answer: Answer
    since: float


class Transfers:
    def __init__(self, job: str, shelf: Shelf, network: Network) -> None:
        self.sent_bytes = 0
        self.write_error: OSError | None = None  #: The latest, until somebody clears it.
        self._job, self._shelf, self._network = job, shelf, network
        self._pacer = Pacer(network.ask)
        self._lent: dict[int, Disk] = {}
        self._received_bytes = 0
        self._now = 0.0
        self._pulls: dict[Extent, _Pull] = {}
        self._queued: deque[_Pull] = deque()
        self._active = 0
        self._waiting: dict[Extent, list[_Waiting]] = {}
        self._checking: list[set[Extent]] = []  # Freeing an extent takes it out of these.

    def borrow(self, pack: int, disk: Disk) -> None:
        """Read a pack where it lies, on the disk of another member on this machine."""
        self._lent = {pack: disk}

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
                    shelf.enter(extent)
            self._pull_all([want for want in absent if want.extent not in shelf], done, urgent)

        self._checking.append(unchecked)
        shelf.disk.verify([want.extent for want in absent if want.extent in unchecked], checked)

    def serve(self, read: Read, answer: Answer) -> None:
        extent = read.extent
        pull = self._pulls.get(extent)
        data = pull.chunks.get(read.position) if pull else None
        if self._has(extent) or (pull and read.position < pull.written):
            data = self._disk(extent).read(extent, read.position, CHUNK_BYTES)
        if data is not None:
            self.sent_bytes += len(data)
            answer(data)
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
        for extent in list(self._waiting):
            self._answer_waiting(extent, self._is_overdue, None)

    def _has(self, extent: Extent) -> bool:
        return extent in self._shelf or extent.pack in self._lent

    def _disk(self, extent: Extent) -> Disk:
        return self._lent.get(extent.pack, self._shelf.disk)

    def _is_overdue(self, waiting: _Waiting) -> bool:
        pull = self._pulls.get(waiting.read.extent)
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
            elif want.sources:
                pull = self._pulls[want.extent] = _Pull(want, [arrived])
                self._queued.append(pull)
            else:
                arrived(want.extent, False)
            # Repair can fill the queue for minutes, so what a task waits for has room of its own.
            if pull and urgent and not pull.started and self._active < 2 * _PULLS_AT_ONCE:
                self._start(pull)
        self._start_queued()

    def _start_queued(self) -> None:
        while self._queued and self._active < _PULLS_AT_ONCE:
            pull = self._queued.popleft()
            if not pull.started and self._pulls.get(pull.want.extent) is pull:
                self._start(pull)

    def _start(self, pull: _Pull) -> None:
        self._active += 1
        pull.started, pull.rank = True, self._received_bytes + pull.want.extent.size
        if pull.want.extent.size >= LARGE_BYTES:
            self._shelf.disk.erase_large(pull.want.extent)  # A damaged copy may be mapped.
        self._request_more(pull)

    def _request_more(self, pull: _Pull) -> None:
        ahead = min(_CHUNKS_AHEAD, _CHUNKS_AHEAD_IN_ALL // self._active)
        limit = min(pull.want.extent.size or 1, pull.written + ahead * CHUNK_BYTES)
        while pull.requested < limit and self._request(pull, pull.requested):
            pull.requested += CHUNK_BYTES

    def _request(self, pull: _Pull, position: int) -> bool:
        """Ask for a chunk. If nobody is left to ask, end the pull and return False."""
        source = pull.source(position // CHUNK_BYTES)
        if source is None:
            self._finish(pull, False)
            return False
        read = Read(0, self._job, pull.want.extent, position, source not in pull.want.sources)
        answer = partial(self._take, pull, source, position)
        # A relay may sit on a request, which must not use up the room of those that it can answer.
        if read.extent.size < LARGE_BYTES or read.patient:
            self._network.ask(source, read, answer)
        else:
            self._pacer.ask(source, read, answer, pull.rank)
        return True

    def _take(self, pull: _Pull, source: Address, position: int, data: bytes | None) -> None:
        extent = pull.want.extent
        if self._pulls.get(extent) is not pull:
            return
        small = extent.size < LARGE_BYTES
        if (
            data is None
            or len(data) != min(CHUNK_BYTES, extent.size - position)
            or (small and checksum(data) != extent.checksum)
        ):
            pull.failed.add(source)
            self._request(pull, position)
            return
        pull.chunks[position], pull.moved_at = data, self._now
        self._received_bytes += len(data)
        self._answer_waiting(extent, lambda waiting: waiting.read.position == position, data)
        self._write(pull)

    def _write(self, pull: _Pull) -> None:
        """Write the chunks that come next. Large extents go on a thread, since a disk can stall."""
        extent, disk = pull.want.extent, self._shelf.disk
        positions = itertools.count(pull.written, CHUNK_BYTES)
        chunks = [
            pull.chunks[at] for at in itertools.takewhile(pull.chunks.__contains__, positions)
        ]
        if pull.writing or not chunks or self._pulls.get(extent) is not pull:
            return
        pull.writing = True
        try:
            if extent.size >= LARGE_BYTES:
                disk.write_behind(extent, pull.written, chunks, partial(self._wrote, pull, chunks))
                return
            disk.write(extent, 0, chunks[0])
        except OSError as error:
            self._wrote(pull, chunks, error)
        else:
            self._finish(pull, True)

    def _wrote(self, pull: _Pull, chunks: list[bytes], error: OSError | None) -> None:
        extent, pull.writing = pull.want.extent, False
        if self._pulls.get(extent) is not pull:
            return
        if error:
            self.write_error = error
            self._finish(pull, False)
            return
        for chunk in chunks:
            pull.digest.update(pull.chunks.pop(pull.written))
            pull.written += len(chunk)
        if pull.written == extent.size:
            if pull.digest.intdigest() == extent.checksum:
                self._finish(pull, True)
                return
            pull.start_over()
        self._request_more(pull)
        self._write(pull)

    def _answer_waiting(
        self, extent: Extent, chosen: Callable[[_Waiting], bool], chunk: bytes | None
    ) -> None:
        for waiting in self._waiting.pop(extent, ()):
            if chosen(waiting):
                self.sent_bytes += len(chunk or b"")
                waiting.answer(chunk)
            else:
                self._waiting.setdefault(extent, []).append(waiting)

    def _finish(self, pull: _Pull, found: bool) -> None:
        extent = pull.want.extent
        del self._pulls[extent]
        self._active -= pull.started
        if found:
            self._shelf.enter(extent)
        elif extent.size >= LARGE_BYTES and extent not in self._shelf:
            self._shelf.disk.erase_large(extent)
        self._answer_waiting(extent, lambda _: True, None)
        for waiter in pull.waiters:
            waiter(extent, found)
        self._start_queued()
