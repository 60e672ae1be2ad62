"""Carrying values between the lanes of a crew. One that gets lost only makes a lane stop short."""

from collections.abc import Callable

from tessel.protocol.framing import Address
from tessel.protocol.nodes import Attach, Crew, Relay
from tessel.protocol.work import Feed
from tessel.store.transfer import Network


class Feeds:
    def __init__(
        self,
        attach: Attach,
        address: Address,
        network: Network,
        to_worker: Callable[[int, Feed], None],
    ) -> None:
        self._attach, self._address, self._network = attach, address, network
        self._to_worker = to_worker
        self._running: set[int] = set()
        self._queued: dict[int, list[Feed]] = {}
        self._early: dict[int, list[Feed]] = {}  # For units that the master's orders lag behind.
        self._latest = 0

    def booked(self, unit: int, crew: Crew) -> None:
        """Call for each lane. A master numbers its units in the order that it sends them."""
        # Connect now. On the way of a sweep's first slab, the handshakes would come one by one.
        for address in set(crew.mates.values()) - {self._address}:
            self._network.tell(address, Relay(self._attach.job, self._attach.epoch, [], 0, b""))
        self._latest, self._queued[unit] = unit, self._early.pop(unit, [])
        self._early = {later: feeds for later, feeds in self._early.items() if later > unit}

    def started(self, unit: int) -> None:
        self._running.add(unit)
        for feed in self._queued.pop(unit):
            self._to_worker(unit, feed)

    def ended(self, unit: int) -> None:
        self._running.discard(unit)
        self._queued.pop(unit, None)

    def send(self, crew: Crew, feed: Feed) -> None:
        for address in dict.fromkeys(map(crew.mates.__getitem__, feed.lanes)):
            units = [crew.first + lane for lane in feed.lanes if crew.mates[lane] == address]
            if address == self._address:
                self.deliver(units, feed)
            else:
                job, epoch = self._attach.job, self._attach.epoch
                self._network.tell(address, Relay(job, epoch, units, feed.version, feed.data))

    def deliver(self, units: list[int], value: Feed | Relay) -> None:
        feed = Feed([], value.version, value.data)
        for unit in units:
            if unit in self._running:
                self._to_worker(unit, feed)
            elif unit in self._queued:
                self._queued[unit].append(feed)
            elif unit > self._latest:
                self._early.setdefault(unit, []).append(feed)
