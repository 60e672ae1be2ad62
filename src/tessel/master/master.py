"""One run of one job, as a state machine: events in, messages out, and no I/O of its own.

Events only update state. `advance` then does whatever has become possible, so a burst of events
costs one round of decisions and one message to each peer.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol

from tessel.master.blobs import Blobs
from tessel.master.commits import Commits
from tessel.master.copies import Copies
from tessel.master.deliveries import Deliveries
from tessel.master.dispatch import Dispatcher
from tessel.master.extents import Extents
from tessel.master.graph import Graph
from tessel.master.hosts import Halt, Host
from tessel.master.ledger import Ledger, read_batches
from tessel.master.lineage import Lineage
from tessel.master.resume import Resume, load_packs
from tessel.master.roster import Roster
from tessel.master.space import describe_largest
from tessel.master.tables import RAN
from tessel.master.writers import Writers
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tessel.wire import nodes, script
from tessel.wire.framing import Address, Message
from tessel.wire.heads import JobRecord
from tessel.wire.work import Define

STUCK_SECONDS = 60.0
_LAZY_SECONDS = 0.02  # Between appends, and between progress reports, that nobody waits for.
_LAZIEST_SECONDS, _HORIZON_OVER_PAUSE = 0.25, 20
_PLENTY_SECONDS = 5.0  # With this much work in the window, a blocked script costs nothing.
_FEW_VALUES = 64  # With more to come, a sync gains nothing from one early append.
_TICK_SECONDS = 0.09
_MAX_BLOB_BACKLOG_BYTES = 2 * 2**30
_MIN_CACHE_BYTES = 4 * 2**20


class World(Protocol):
    def to_script(self, message: Message) -> None: ...
    def append(self, index: int, entry: bytes) -> None: ...


@dataclass
class Spool:
    """The master's own store, for blobs and for values on their way to the script."""

    address: Address
    shelf: Shelf
    transfers: Transfers


class Master:
    def __init__(
        self,
        job: JobRecord,
        entries: Iterable[bytes],
        window: int,
        spool: Spool,
        world: World,
        now: float,
    ) -> None:
        self.now = now  #: The caller keeps it up to date.
        self._window, self._spool, self._world = window, spool, world
        extents = Extents(max(window // 16, _MIN_CACHE_BYTES))
        blobs = Blobs(nodes.pack_number(job.epoch, 0), extents, spool.shelf)
        self.graph = Graph(extents, blobs)
        self.copies = Copies(extents, spool.address)
        self.ledger = Ledger(job.epoch, job.length, world.append)
        resume = Resume(self.graph, job.epoch, self._notify)
        for batch in read_batches(entries):
            load_packs(batch, extents, self.copies, now)
            resume.load(batch)
        self.notes = resume.notes
        self._met = set(self.copies.unseen)
        self.lineage = Lineage(self.graph, self.copies, job.epoch, self._notify)
        self.commits = Commits(self.graph, self.copies, self.ledger, self.lineage)
        self.writers = Writers(job.epoch, self.copies)
        self.dispatcher = Dispatcher(
            self.graph, self.copies, self.writers, self.commits, self.lineage
        )
        self.dispatcher.notify = self._notify
        self.roster = Roster(job, self.graph, self.copies, self.dispatcher, self._notify, now)
        self.deliveries = Deliveries(
            self.graph, self.copies, self.lineage, spool.shelf, spool.transfers, world.to_script
        )
        self.deliveries.hurry = self.dispatcher.ready.hurry
        self.deliveries.doubt = self.dispatcher.doubt
        blobs.on_unused = self.copies.evict
        resume.begin()
        self._taken = 0  # Bytes of the window.
        self._progress = script.Progress(1, [], 0)
        self._appended_at = self._reported_at = self._ticked_at = now
        self._awaited_notes = 0
        self._setbacks = now, now, -1  # The first and the latest, and the tasks done by then.

    def on_script(self, message: script.ToMaster) -> None:
        graph = self.graph
        match message:
            case script.Submit(calls, dropped):
                first = graph.count
                graph.submit(calls)
                self._taken += graph.cost(first, graph.count)
                graph.release([version for version in dropped if version > 0])
                for blob in [version for version in dropped if version < 0]:
                    graph.blobs.drop(blob)
            case script.Fetch():
                self.deliveries.fetch(message)
            case script.Release(request):
                self.deliveries.release(request)
            case script.Put(part):
                graph.blobs.put(part)
            case Define(_, kind):
                graph.define(kind)
                self.dispatcher.add_kind()
                self.roster.cover_kinds()
                self.ledger.batch.digests[kind.name] = kind.digest
            case script.Site(file, line):
                graph.sites.append(f"{file}:{line}")
            case script.Note(request, key, value):
                self.ledger.batch.notes[key] = value
                self._awaited_notes += 1
                self.ledger.then(lambda: self._noted(request))

    def on_attached(self, host: Host, message: nodes.Attached) -> None:
        self.roster.join(host, message, self.ledger.length + self.ledger.busy, self.now)
        self.writers.join(host)
        if host.member.name not in self._met:
            self._met.add(host.member.name)
            self.ledger.batch.nodes.append(host.member.name)

    def on_lost(self, host: Host) -> None:
        host.alive = False
        self.dispatcher.abandon(host)
        for pack in self.writers.leave(host):
            self.commits.on_writer_lost(pack)
        self.roster.leave(host, self.now)
        self.writers.tick(self.now)

    def on_node(self, host: Host, message: nodes.FromNode) -> None:
        match message:
            case nodes.Ran():
                self.dispatcher.on_ran(host, message)
            case nodes.Split():
                self.dispatcher.on_split(host, message)
            case nodes.Stored(pack, count, stored_bytes):
                host.strikes = 0
                self.dispatcher.space.set_stored(host, stored_bytes)
                self.commits.on_stored(pack, count)
            case nodes.Returned():
                self.dispatcher.on_returned(host, message, self.now)
                if message.cause is nodes.Cause.FULL:
                    self._on_full_disk(f"{host.member.name}: {message.detail}")
                elif message.missing and message.missing.pack not in self.copies.packs:
                    self._on_blob_out_of_reach(host)
                self.roster.refresh(host, self.now)
            case nodes.Stranded(pack):
                self.writers.on_stranded(pack, self.now)
                self.roster.refresh(host, self.now)
                if any(other.low_on_space for other in self.copies.hosts.values()):
                    self._on_full_disk("no node has room for a second copy")
            case nodes.Sealed(pack):
                self.writers.on_sealed(pack)
            case nodes.Held():
                self.copies.on_held(host, message, self.now)
            case nodes.Pong():
                self.commits.on_pong(host)
            case nodes.Usage():
                was_low = host.low_on_space
                self.roster.on_usage(host, message, self.now)
                if host.low_on_space and not was_low:
                    self.writers.spare(host)
            case nodes.Unfit(reason):
                self.roster.on_unfit(host, reason, self.now)

    def on_appended(self) -> None:
        self.ledger.on_appended()
        self.copies.position = self.ledger.length

    def on_outdated(self) -> None:
        """The heads have refused an append, because a node has left since we last asked."""
        self.commits.take_back()

    def tick(self) -> None:
        """Call several times a second."""
        if self.now - self._ticked_at < _TICK_SECONDS:
            return
        self._ticked_at = self.now
        self.roster.tick(self.now, waiting=any(self.graph.unfinished))
        self.writers.tick(self.now)
        self.copies.tick(self.now)
        self.dispatcher.space.tick()
        self._spool.transfers.tick(self.now)
        self._spool.shelf.reclaim()

    def advance(self) -> None:
        now, roster = self.now, self.roster
        self.copies.review(now, may_copy=roster.surveyed(now))
        self.lineage.review(now, all_connected=roster.all_connected)
        answered = self.deliveries.answer(now)
        # Syncs and messages are shared between many tasks, unless somebody may be kept waiting.
        dispatcher, ledger = self.dispatcher, self.ledger
        cores = dispatcher.placement.cores
        has_plenty = self.graph.ready_count > cores and dispatcher.ready.horizon > _PLENTY_SECONDS
        urgent = (
            sum(self.graph.unfinished) <= 2 * cores
            or (self.window_used > 0.5 and not has_plenty)
            or dispatcher.space.tight
        )
        dispatcher.dispatch(now, urgent=urgent)
        urgent |= not dispatcher.units and not self.graph.ready_count
        if ledger.pending and not ledger.busy and self._should_append(urgent=urgent):
            self._appended_at = now
            ledger.flush()
        if answered or urgent or now - self._reported_at >= _LAZY_SECONDS:
            self._report_progress()
        for request in answered:
            self._world.to_script(script.Answer(request))

    @property
    def window_used(self) -> float:
        """The fraction of the window that is taken."""
        return (self._taken - self._released()) / self._window

    def _should_append(self, *, urgent: bool) -> bool:
        """All jobs share the heads, so one that has work in hand appends only now and then."""
        ready, pause = self.dispatcher.ready, _LAZY_SECONDS
        if self.graph.ready_count and not urgent:
            pause = max(pause, min(ready.horizon / _HORIZON_OVER_PAUSE, _LAZIEST_SECONDS))
        if self._awaited_notes or self.now - self._appended_at >= pause:
            return True
        if not self.ledger.batch.units:
            return False
        return urgent or (
            self.graph.tasks.state[ready.awaited] == RAN
            and any(
                len(request.fetch.versions) - request.sent - len(request.values) <= _FEW_VALUES
                for request in self.deliveries.requests
            )
        )

    def _released(self) -> int:
        backlog = self.graph.blobs.backlog_bytes
        return self.graph.released - self._window * backlog // _MAX_BLOB_BACKLOG_BYTES

    def _report_progress(self) -> None:
        task, reports = self.deliveries.reports(self.now)
        progress = script.Progress(self.graph.tasks.ticket[task], reports, self._released())
        last = self._progress
        if reports or (progress.settled, progress.released) != (last.settled, last.released):
            self._progress, self._reported_at = progress, self.now
            self._world.to_script(progress)

    def _noted(self, request: int) -> None:
        self._awaited_notes -= 1
        self._world.to_script(script.Answer(request))

    def _on_blob_out_of_reach(self, host: Host) -> None:
        if self._is_stuck():
            address = "{}:{}".format(*self._spool.address)
            raise Halt(
                f"node {host.member.name} cannot fetch the script's values from {address}. Nodes"
                " must be able to connect to this machine, and nothing may remove Tessel's files"
                " from its TMPDIR."
            )

    def _on_full_disk(self, detail: str) -> None:
        self.dispatcher.space.make_room()
        if self._is_stuck():
            raise Halt(
                f"the nodes' disks are full ({detail}), and nothing that could free space can run."
                f" The job's values take {describe_largest(self.graph) or 'no room'}. A value is"
                " kept while it may be read, and once synced until the job ends. Make room or add"
                " nodes, then run the same command to resume."
            )

    def _is_stuck(self) -> bool:
        """Note a setback. Return whether they keep coming, with nothing done or under way."""
        now, executed = self.now, self.commits.executed
        first, last, executed_then = self._setbacks
        if executed != executed_then or now - last > STUCK_SECONDS / 2:
            first = now
        self._setbacks = first, now, executed
        units = self.dispatcher.units.values()
        return now - first > STUCK_SECONDS and all(unit.sent_at > first for unit in units)

    def _notify(self, text: str) -> None:
        self._world.to_script(script.Notice(text))
