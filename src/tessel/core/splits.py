"""Choosing a side, when two nodes each reach some peers, and not each other.

A failed transfer has its link probed. If that is broken, a sample of the other nodes probes both of
its ends. The end that more of them reach carries on, with those. See `core/reach.py` for the rest.
"""

import heapq
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.nodes import Probe

_MOST_VOTERS = 16  # Each makes both ends a TLS handshake.


@dataclass
class _Inquiry:
    ends: tuple[Host, Host]
    open: dict[int, tuple[Host, Host]] = field(default_factory=dict)  # By number: from, and to.
    sides: dict[Host, set[Host]] = field(default_factory=dict)  # By end, once the link has failed.


class Splits:
    def __init__(
        self, hosts: dict[str, Host], outbox: Outbox, exile: Callable[[Host, set[Host]], None]
    ) -> None:
        """`exile` keeps work from a node until it reaches one of some others."""
        self._hosts, self._outbox, self._exile = hosts, outbox, exile
        self._inquiry: _Inquiry | None = None
        self._doubted: dict[Host, Host] = {}
        self._probes = 0

    def doubt(self, host: Host, peer: Host) -> None:
        self._doubted[host] = peer

    def on_probed(self, number: int, *, reached: bool) -> None:
        if (inquiry := self._inquiry) and number in inquiry.open:
            host, end = inquiry.open.pop(number)
            if reached and inquiry.sides:
                inquiry.sides[end].add(host)
            elif reached:
                self._inquiry = None

    def tick(self) -> None:
        if not (inquiry := self._inquiry):
            self._begin()
        elif not all(end.alive and not end.cut_off for end in inquiry.ends):
            self._inquiry = None
        elif any(host.alive for host, _ in inquiry.open.values()):
            pass
        elif inquiry.sides:
            self._inquiry = None
            self._decide(inquiry.sides)
        else:
            inquiry.sides = {end: {end} for end in inquiry.ends}
            others = (h for h in self._hosts.values() if not (h.cut_off or h in inquiry.ends))
            for voter in heapq.nsmallest(_MOST_VOTERS, others, key=lambda host: host.rank):
                for end in inquiry.ends:
                    self._probe(inquiry, voter, end)

    def _begin(self) -> None:
        for ends in list(self._doubted.items()):
            if not all(end.alive and not end.cut_off for end in ends):
                del self._doubted[ends[0]]
            elif not any(end.suspect for end in ends):
                del self._doubted[ends[0]]
                self._inquiry = _Inquiry(ends)
                self._probe(self._inquiry, *ends)
                return

    def _probe(self, inquiry: _Inquiry, host: Host, end: Host) -> None:
        self._probes += 1
        inquiry.open[self._probes] = host, end
        self._outbox.send(host, Probe([end.member.address], self._probes))

    def _decide(self, sides: dict[Host, set[Host]]) -> None:
        loser, winner = sorted(sides, key=lambda end: (len(sides[end]), end.rank))
        if len(sides[winner]) < 2:
            return
        self._outbox.notify(
            f"nodes {winner.member.name} and {loser.member.name} cannot reach each other, so those"
            f" that are cut off from {winner.member.name} get no work until that ends"
        )
        is_one_link = sides[loser] - sides[winner] == {loser}
        for host in [loser] if is_one_link else self._hosts.values():
            if host not in sides[winner]:
                self._exile(host, sides[winner] - sides[loser])
