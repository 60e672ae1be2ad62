"""Keeping work from nodes that we can reach, and their peers cannot.

Finding that out with a unit costs the job several timeouts each time. So a node that is party to a
failed transfer becomes a *suspect*: it gets no work, and is the last choice for anything else,
until a probe has gone both ways between it and a peer. For the innocent that takes a round trip.
Where the cluster has split, the peer must be on the side that carries on. A node that could not
fetch from the master must reach that instead.
"""

import heapq
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from tessel.core.hosts import Host
from tessel.core.splits import Splits
from tessel.core.step import Outbox
from tessel.protocol.framing import Address
from tessel.protocol.nodes import Probe

_PEERS_A_PROBE = 3
_RETRY_SECONDS = 0.5
_NOTICE_SECONDS = 10.0


@dataclass
class _Case:
    notice_at: float
    probe_at: float = 0.0
    probes: int = 0
    peers: list[Host] = field(default_factory=list)  # Those of the latest probe.
    side: set[Host] = field(default_factory=set)  # It must reach one of these, if any is sound.
    master: Address | None = None  # Or else this.


class Reach:
    def __init__(self, hosts: dict[str, Host], outbox: Outbox) -> None:
        self._hosts, self._outbox = hosts, outbox
        self._cases: dict[Host, _Case] = {}
        self._exiled: dict[Host, set[Host]] = {}
        self.splits = Splits(hosts, outbox, self._exiled.__setitem__)

    def suspect(self, host: Host, peers: Iterable[Host], now: float) -> None:
        """A transfer between the host and each of these has failed."""
        for peer in peers:
            if peer is not host and not peer.cut_off:
                self.splits.doubt(host, peer)
        if host.alive and not host.suspect:
            host.suspect, self._cases[host] = True, _Case(now + _NOTICE_SECONDS)
            self._probe(host)

    def suspect_way_to(self, master: Address, host: Host, now: float) -> None:
        """Two nodes are left to try, so that the job stops if none has a way."""
        if not host.suspect and sum(not other.suspect for other in self._hosts.values()) > 2:
            host.suspect, self._cases[host] = True, _Case(now + _NOTICE_SECONDS, master=master)
            self._probe(host)

    def on_probed(self, host: Host, reached: bool, now: float) -> None:
        case = self._cases[host]
        if reached:
            del self._cases[host]
            host.suspect = host.cut_off = False
            return
        case.probe_at = now + _RETRY_SECONDS
        sound = {other for other in self._hosts.values() if not other.suspect}
        host.cut_off = bool(case.side) or (len(sound) >= 2 and not sound.isdisjoint(case.peers))
        if now >= case.notice_at:
            case.notice_at = math.inf
            others = "the script's machine" if case.master else "the other nodes"
            self._outbox.notify(
                f"node {host.member.name} and {others} cannot reach each other, so it gets no work"
                " until they can"
            )

    def tick(self, now: float) -> list[Host]:
        """Return the nodes that have become suspects."""
        self.splits.tick()
        for host in (exiled := list(self._exiled)):
            case = self._cases.setdefault(host, _Case(math.inf))
            host.suspect, case.side = True, self._exiled.pop(host)
        for host, case in list(self._cases.items()):
            if not host.alive:
                del self._cases[host]
            elif now >= case.probe_at:
                self._probe(host)
        return exiled

    def _probe(self, host: Host) -> None:
        case = self._cases[host]
        if case.master:
            case.probe_at = math.inf
            self._outbox.send(host, Probe([case.master]))
            return
        case.probes += 1
        case.side = {other for other in case.side if other.alive and not self._keeps_failing(other)}
        case.peers = heapq.nsmallest(
            _PEERS_A_PROBE,
            (other for other in case.side or self._hosts.values() if other is not host),
            key=lambda other: (other.cut_off, hash((other.rank, host.rank, case.probes))),
        )
        if case.peers:
            case.probe_at = math.inf
            self._outbox.send(host, Probe([peer.member.address for peer in case.peers]))

    def _keeps_failing(self, host: Host) -> bool:
        return host in self._cases and self._cases[host].probes > 2
