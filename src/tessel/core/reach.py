"""Keeping work from nodes that we can reach, and their peers cannot.

Finding that out with a unit costs the job several timeouts each time. So a node that is party to a
failed transfer becomes a *suspect*: it gets no work, and is the last choice for anything else,
until a probe has gone both ways between it and a peer. For the innocent that takes a round trip.
"""

import heapq
import math
from dataclasses import dataclass, field

from tessel.core.hosts import Host
from tessel.core.step import Outbox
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


class Reach:
    def __init__(self, hosts: dict[str, Host], outbox: Outbox) -> None:
        self._hosts, self._outbox = hosts, outbox
        self._cases: dict[Host, _Case] = {}

    def suspect(self, host: Host, now: float) -> None:
        if host.alive and not host.suspect:
            host.suspect, self._cases[host] = True, _Case(now + _NOTICE_SECONDS)
            self._probe(host)

    def on_probed(self, host: Host, reached: bool, now: float) -> None:
        case = self._cases[host]
        if reached:
            del self._cases[host]
            host.suspect = host.cut_off = False
            return
        case.probe_at = now + _RETRY_SECONDS
        sound = {other for other in self._hosts.values() if not other.suspect}
        host.cut_off = len(sound) >= 2 and not sound.isdisjoint(case.peers)
        if now >= case.notice_at:
            case.notice_at = math.inf
            self._outbox.notify(
                f"node {host.member.name} and the other nodes cannot reach each other, so it gets"
                " no work until they can"
            )

    def tick(self, now: float) -> None:
        for host, case in list(self._cases.items()):
            if not host.alive:
                del self._cases[host]
            elif now >= case.probe_at:
                self._probe(host)

    def _probe(self, host: Host) -> None:
        case = self._cases[host]
        case.probes += 1
        case.peers = heapq.nsmallest(
            _PEERS_A_PROBE,
            (other for other in self._hosts.values() if other is not host),
            key=lambda other: (other.cut_off, hash((other.rank, host.rank, case.probes))),
        )
        if case.peers:
            case.probe_at = math.inf
            self._outbox.send(host, Probe([peer.member.address for peer in case.peers]))
