"""The nodes that only read an extent, and the routes by which a large one reaches them.

A reader passes chunks on while it is still receiving, so a broadcast takes as long as its busiest
node needs. In a binary tree that node sends two copies. Here an extent's chunks are dealt into four
*lanes*, and each sender serves five: the holders first, then the readers in the order that they
came. So nobody sends over 1.25 copies, each level is a quarter wider than the last (800 nodes are
under 30 hops deep), and since a sender always came earlier, there is no cycle.

    sender   holder 0      holder 1      reader 0      reader 1
    lane     0 1 2 3 0     1 2 3 0 1     2 3 0 1 2     3 0 1 2 3
    reader   0 0 0 0 1     1 1 1 2 2     2 2 3 3 3     3 4 4 4 4

A lane whose sender fails moves to that sender's own, which has just lost a reader.
"""

from collections.abc import Collection

from tessel.core.hosts import Host
from tessel.protocol.framing import Address

_LANES, _LANES_A_SENDER = 4, 5
_ROUTE_LENGTH = 3


class Readers:
    """Those of one extent."""

    __slots__ = ("_order", "_places", "_roots")

    def __init__(self, roots: int) -> None:
        self._roots = roots  # How many holders it normally has.
        self._order: list[Host | None] = []
        self._places: dict[Host, int] = {}

    @property
    def hosts(self) -> Collection[Host]:
        return self._places

    def add(self, host: Host) -> int:
        """Return the host's place in the order."""
        if host not in self._places:
            self._places[host] = len(self._order)
            self._order.append(host)
        return self._places[host]

    def remove(self, host: Host) -> None:
        self._order[self._places.pop(host)] = None

    def routes(self, place: int, holders: list[Address]) -> list[list[Address]]:
        """Return whom the reader at `place` should ask for each lane, best first."""
        return [self._route(place, lane, holders) for lane in range(_LANES)]

    def _route(self, place: int, lane: int, holders: list[Address]) -> list[Address]:
        route: list[Address] = []
        while len(route) < _ROUTE_LENGTH:
            sender = (place * _LANES + lane) // _LANES_A_SENDER
            if sender < self._roots:
                return [*route, holders[sender % len(holders)]]
            place = sender - self._roots
            if (relay := self._order[place]) and relay.alive and not relay.suspect:
                route.append(relay.member.address)
        return route
