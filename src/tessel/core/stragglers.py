"""Resting the few nodes that would make the last chains of a large ensemble late.

A chain that falls behind can only catch up one step after another, while the whole cluster waits.
`laggards` finds nodes whose tasks take too long. Two other kinds lose a chain's time between its
tasks: a node that keeps dropping out, and one that takes far fewer turns than the others. Such a
node is benched while tours are under way, so its chains go elsewhere, but only if the job can
easily spare it. See `journal/the-last-minute.md`.
"""

from collections import Counter
from statistics import median_low

from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.roster import Roster
from tessel.protocol.tours import Leg

_FEW = 32  # At most one node in so many rests. With more, the fault lies elsewhere.
_SLOW_PART = 0.4  # Of the typical node's work, for each core.
_LEGS_A_ROUND = _LINKS_A_ROUND = 4  # Work is compared in rounds, since legs report it in lumps.
_REST_OVER_TROUBLE, _MEMORY_LINKS = 2, 100
_LOOK_SECONDS = 0.5


class Stragglers:
    def __init__(self, graph: Graph, dispatcher: Dispatcher, roster: Roster) -> None:
        self._graph, self._roster, self._tours = graph, roster, dispatcher.tours
        self._estimates, self._usable = dispatcher.estimates, dispatcher.placement.usable
        # These two are by name, since a node that comes back is a new host.
        self._troubled_since: dict[str, float] = {}
        self._rests_until: dict[str, float] = {}
        self._resting: dict[Host, None] = {}
        # Of the hosts that have had chains for all their cores throughout this round.
        self._work: dict[Host, float] = {}
        self._legs = Counter[Host]()
        self._round_began = self._look_at = 0.0

    def on_leg(self, host: Host, leg: Leg) -> None:
        if host in self._work:
            graph, seconds = self._graph, self._estimates.seconds
            kinds = gather(graph.tasks.kind, gather(graph.versions.producer, leg.tickets))
            self._work[host] += sum(map(seconds.__getitem__, kinds))
            self._legs[host] += 1

    def on_lost(self, host: Host, now: float) -> None:
        """Once may happen to any node."""
        self._resting.pop(host, None)
        self._forget(now)
        if host.member.name in self._troubled_since:
            self._rest(host.member.name, now)
        elif host.chains:
            self._troubled_since[host.member.name] = now

    def tick(self, hosts: dict[str, Host], now: float) -> None:
        if now < self._look_at or not (self._tours.are_under_way or self._resting or self._work):
            return
        self._look_at = now + _LOOK_SECONDS
        self._compare(now)
        self._rests_until = {name: at for name, at in self._rests_until.items() if now < at}
        due = [hosts[name] for name in self._rests_until if name in hosts]
        others = [host for host in self._usable if host not in due] if due else []
        if len(due) * _FEW > len(due) + len(others) or not self._tours.are_under_way:
            due = []
        resting = {h: None for h in due if any(o.member.size.holds(h.member.size) for o in others)}
        for host in {**self._resting, **resting}:
            host.benched_until = self._rests_until[host.member.name] if host in resting else 0.0
            self._roster.refresh(host, now)
        self._resting = resting

    def _compare(self, now: float) -> None:
        work = {host: done for host, done in self._work.items() if self._is_full(host)}
        is_long = now > self._round_began + _LINKS_A_ROUND * self._tours.link_seconds
        if work and not (
            is_long and median_low(map(self._legs.__getitem__, work)) >= _LEGS_A_ROUND
        ):
            self._work = work
            return
        rates = {host: done * host.turn_width / host.open_cores for host, done in work.items()}
        least = _SLOW_PART * median_low(rates.values()) if rates else 0.0
        self._forget(now)
        for host in (host for host, rate in rates.items() if rate < least):
            self._troubled_since.setdefault(host.member.name, self._round_began)
            self._rest(host.member.name, now)
        self._work = dict.fromkeys(filter(self._is_full, self._usable), 0.0)
        self._legs, self._round_began = Counter(), now

    def _is_full(self, host: Host) -> bool:
        """Whether it has chains for all its cores, and next to no other work."""
        has_chains = host in self._usable and 0 < host.open_cores <= host.chains
        return has_chains and 4 * (host.load - host.toured) <= host.open_cores

    def _forget(self, now: float) -> None:
        oldest = now - _MEMORY_LINKS * self._tours.link_seconds
        self._troubled_since = {
            name: at for name, at in self._troubled_since.items() if at > oldest
        }

    def _rest(self, name: str, now: float) -> None:
        self._rests_until[name] = now + _REST_OVER_TROUBLE * (now - self._troubled_since[name])
