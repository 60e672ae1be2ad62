"""One master's use of this node, for as long as their connection lasts.

A unit's inputs are gathered as soon as it arrives, while others run. It then queues for cores, runs
on a worker, and its outputs go into the open pack. When the connection ends all units are dropped:
the master assumes nothing of a node that it has lost.
"""

from collections.abc import Callable
from functools import partial
from typing import Protocol

from tessel.node.bundles import Bundles
from tessel.node.cores import Booking, Cores, Tenant
from tessel.node.feeds import Feeds
from tessel.node.job import JobData
from tessel.node.writer import Later, PackWriter
from tessel.store.parts import remove_files
from tessel.store.transfer import Network
from tessel.wire import nodes as wire
from tessel.wire.framing import Address, Message
from tessel.wire.nodes import Cause, Extent, Ran, Returned, Usage
from tessel.wire.work import GIVE_UP, Corrupt, Define, Feed, Finished, Full, Kind, Work

_SMALL_PART_BYTES = 256 * 1024
_QUIET_TICKS = 20


class Line(Protocol):
    """The connection to a master."""

    def send(self, message: Message) -> None: ...
    def close(self) -> None: ...


class Workers(Protocol):
    """The job's worker processes. They report to `Session.on_worker`, never from within a call."""

    def define(self, definition: Define) -> None: ...
    def start(self, unit: int, kind: Kind, work: Work) -> None: ...
    def feed(self, unit: int, feed: Feed) -> None: ...
    def kill(self, unit: int) -> None: ...
    def close(self) -> None: ...


class Session:
    def __init__(
        self,
        attach: wire.Attach,
        line: Line,
        data: JobData,
        cores: Cores,
        address: Address,
        network: Network,
        make_workers: Callable[["Session"], Workers],
        later: Later,
    ) -> None:
        self.attach, self.line, self.data = attach, line, data
        self._cores, self._address, self._network = cores, address, network
        self._later = later
        self._tenant = Tenant(attach.user, self._start)
        self._workers = make_workers(self)
        self.feeds = Feeds(attach, address, network, self._workers.feed)
        self._bundles = Bundles(line.send, self._store, later)
        self._kinds: dict[int, Kind] = {}
        self._bookings: dict[int, Booking] = {}
        self._writer: PackWriter | None = None
        self._usage: Usage | None = None
        self._gist: tuple[int, ...] = ()
        self._quiet_ticks = 0
        cores.tenants.append(self._tenant)

    @property
    def is_claimed(self) -> bool:
        return self._tenant.claim > 0

    def on_message(self, message: wire.FromMaster) -> None:
        match message:
            case wire.Run():
                for run in self._bundles.unpack(message):
                    self._book(run)
            case wire.Free():
                self.data.free(message)
            case wire.Cancel(unit):
                self._cancel(self._bundles.cancel(unit))
            case wire.Recall(cores, widest):
                self._give_back(cores, widest)
            case Define(number, kind):
                self._kinds[number] = kind
                self._workers.define(message)
            case wire.Claim(cores):
                self._gist = ()  # The master has put a guess in place of our last report.
                self._cores.set_claim(self._tenant, cores)
            case wire.Seal():
                # A piece may be left, if its Split has crossed the Cancel of its bundle.
                self._cancel(list(self._bookings))
                self._seal()
            case wire.Open():
                self._seal()
                self._writer = PackWriter(
                    self.data.id,
                    message,
                    self._address,
                    self.data.shelf,
                    self._network,
                    self.line.send,
                    self._later,
                )
            case wire.Vacate():
                self.data.vacate(self.attach.epoch)
            case wire.Hold():
                self.data.hold(message, self.line.send, trim=True)

    def on_worker(self, unit: int, news: Finished | Corrupt | Full | Returned) -> None:
        booking = self._bookings[unit]
        if not (isinstance(news, Finished) and news.outcome.continuing):
            # The worker gets its next unit before anything else is done.
            self._release(unit)
            self._cores.fill()
        match news:
            case Finished():
                if not self._bundles.hold(unit, news):
                    self._store(unit, news, booking.run.urgent)
            case Corrupt(index):
                extent = booking.run.inputs[index].extent
                self.data.shelf.doubt(extent)
                self._return(Returned(unit, Cause.NO_INPUT, missing=extent))
            case Full(reason):
                self._return(Returned(unit, Cause.FULL, reason))
            case Returned():
                self._return(news)

    def on_feed(self, unit: int, feed: Feed) -> None:
        crew = self._bookings[unit].run.crew
        assert crew is not None
        self.feeds.send(crew, feed)

    def report(self, room: int) -> None:
        share = self._cores.share(self._tenant) if self._tenant.claim else 0
        blocked = share and max(0, share - self._cores.within_reach(self._tenant))
        usage = Usage(share, blocked, self.data.shelf.stored_bytes, _roughly(room))
        # On a large cluster, a message from each node at each tick would swamp the master.
        self._quiet_ticks += 1
        gist = share, blocked, _roughly(usage.stored_bytes), usage.room
        if gist != self._gist or (usage != self._usage and self._quiet_ticks >= _QUIET_TICKS):
            self._usage, self._gist, self._quiet_ticks = usage, gist, 0
            self.line.send(usage)

    def end(self) -> None:
        for unit in list(self._bookings):
            self._release(unit)
        self._bundles.close()
        self._workers.close()
        self._cores.leave(self._tenant)

    def _book(self, run: wire.Run) -> None:
        kind, cores = self._kinds[run.kind], self._cores
        booking = Booking(run, min(kind.cores, cores.cores), min(kind.memory, cores.memory))
        self._bookings[run.unit] = booking
        if run.crew:
            self.feeds.booked(run.unit)
        self._tenant.awaited_cores += booking.cores
        self.data.transfers.gather(run.inputs, partial(self._gathered, booking))

    def _gathered(self, booking: Booking, missing: list[Extent]) -> None:
        self._tenant.awaited_cores -= booking.cores
        if booking.withdrawn:
            return
        if not missing:
            self._cores.enqueue(self._tenant, booking)
            return
        unit, transfers = booking.run.unit, self.data.transfers
        self._release(unit)
        if transfers.write_error:
            self._return(Returned(unit, Cause.FULL, str(transfers.write_error)))
            transfers.write_error = None
        else:
            self._return(Returned(unit, Cause.NO_INPUT, missing=missing[0]))

    def _start(self, booking: Booking) -> None:
        run, locate = booking.run, self.data.transfers.locate
        work = Work(run.body, [locate(want.extent) for want in run.inputs])
        self._workers.start(run.unit, self._kinds[run.kind], work)
        if run.crew:
            self.feeds.started(run.unit)
            give_up = partial(self.feeds.deliver, [run.unit], Feed([], GIVE_UP, b""))
            self._later(run.crew.patience, give_up)

    def _store(self, unit: int, finished: Finished, urgent: bool) -> None:
        assert self._writer, "the master opens a pack before it sends work"
        parts = finished.parts
        try:
            extents = self._writer.append(parts)
        except OSError as error:
            remove_files(parts)
            self._cancel([unit])
            self._return(Returned(unit, Cause.FULL, str(error)))
            return
        small = parts[0].data if parts[0].size <= _SMALL_PART_BYTES else None
        self._writer.commit(urgent=urgent)  # First: the partner's sync is the longer path.
        self.line.send(Ran(unit, finished.outcome, self._writer.pack, extents, small))

    def _return(self, news: Returned) -> None:
        self._bundles.detach(news.unit)
        self.line.send(news)

    def _seal(self) -> None:
        if self._writer:
            self._writer.seal()
        self._writer = None

    def _give_back(self, cores: int, widest: int) -> None:
        waiting = [b for b in self._bookings.values() if not b.started and b.cores <= widest]
        for booking in reversed(waiting):
            if cores <= 0:
                break
            cores -= booking.cores
            self._release(booking.run.unit)
            self._return(Returned(booking.run.unit, Cause.RECALLED))
        self._cores.fill()

    def _cancel(self, units: list[int]) -> None:
        for unit in filter(self._bookings.__contains__, units):
            if self._bookings[unit].started:
                self._workers.kill(unit)
            self._release(unit)
        self._cores.fill()

    def _release(self, unit: int) -> None:
        self.feeds.ended(unit)
        self._cores.release(self._tenant, self._bookings.pop(unit))


def _roughly(size: int) -> int:
    """Round down to the top five bits."""
    return size & -1 << max(0, size.bit_length() - 5)
