"""Resting the few nodes that would make the last chains of a large ensemble late.

A chain that falls behind can only catch up one step after another, while the whole cluster waits.
`laggards` finds nodes whose tasks take too long. Two other kinds lose a chain's time between its
tasks: a node that keeps dropping out, and one that takes far fewer turns than the others. Such a
node is benched while tours are under way, so its chains go elsewhere, but only if the job can
easily spare it. See `journal/the-last-minute.md`.
"""

from dataclasses import dataclass
from statistics import median_high

from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.roster import Roster
from tessel.protocol.tours import Leg

_FEW = 32  # At most one node in so many rests. With more, the fault lies elsewhere.
_SLOW_PART = 0.4  # Of the typical node's work, for each core and second.
_LEAST_LINKS, _LEAST_TURNS = 2, 12  # That a node has had time for, before it is judged.
_SILENT_OVER_USUAL = 2  # One that has sent no leg is judged after so many times the usual time.
_REST_OVER_TROUBLE, _LEAST_REST_LINKS, _MEMORY_LINKS = 2, 32, 100
_LOOK_SECONDS = 0.5


@dataclass(slots=True)
class _Lap:
    """A time in which a host has had so many cores, and chains for them all."""

    since: float
    cores: float
    work: float = 0.0  #: The expected seconds of its finished turns.


def _cores(host: Host) -> float:
    return host.open_cores / host.turn_width


class Stragglers:
    def __init__(self, graph: Graph, dispatcher: Dispatcher, roster: Roster) -> None:
        self._graph, self._roster, self._tours = graph, roster, dispatcher.tours
        self._estimates, self._usable = dispatcher.estimates, dispatcher.placement.usable
        # These two are by name, since a node that comes back is a new host.
        self._troubled_since: dict[str, float] = {}
        self._rests_until: dict[str, float] = {}
        self._resting: dict[Host, None] = {}
        self._laps: dict[Host, _Lap] = {}
        self._latest: dict[Host, tuple[float, float]] = {}  # Ended laps: their rates and seconds.
        self._deferred: dict[Host, dict[int, int]] = {}  # As of its latest leg.
        self._look_at = 0.0

    def on_leg(self, host: Host, leg: Leg, now: float) -> None:
        """Only a leg ends a lap, since finished turns wait for one."""
        graph, seconds, before = self._graph, self._estimates.seconds, self._deferred.pop(host, {})
        if leg.deferred:
            self._deferred[host] = leg.deferred
        if (lap := self._lap_of(host)) and self._is_full(host):
            lap.work += sum(seconds[kind] * count for kind, count in leg.deferred.items())
            lap.work -= sum(seconds[kind] * count for kind, count in before.items())
            kinds = gather(graph.tasks.kind, gather(graph.versions.producer, leg.tickets))
            lap.work += sum(map(seconds.__getitem__, kinds))
            links = max(_LEAST_LINKS, _LEAST_TURNS / lap.cores)
            if now > lap.since + links * self._tours.link_seconds:
                self._end_lap(host, now)

    def on_lost(self, host: Host, now: float) -> None:
        """Once may happen to any node."""
        self._resting.pop(host, None)
        self._deferred.pop(host, None)
        self._forget(now)
        if host.member.name in self._troubled_since:
            self._rest(host.member.name, now)
        elif host.chains:
            self._troubled_since[host.member.name] = now

    def tick(self, hosts: dict[str, Host], now: float) -> None:
        if now < self._look_at or not (self._tours.are_under_way or self._resting or self._laps):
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
        full = filter(self._is_full, self._usable)
        laps = self._laps = {host: self._lap_of(host) or _Lap(now, _cores(host)) for host in full}
        latest = self._latest = {host: each for host, each in self._latest.items() if host in laps}
        if 2 * len(latest) <= len(laps):
            return
        rate, seconds = map(median_high, zip(*latest.values(), strict=True))
        for host in [
            h for h, lap in laps.items() if now > lap.since + _SILENT_OVER_USUAL * seconds
        ]:
            self._end_lap(host, now)
        self._forget(now)
        for host in [host for host, (own, _) in latest.items() if own < _SLOW_PART * rate]:
            self._troubled_since.setdefault(host.member.name, now - latest.pop(host)[1])
            self._rest(host.member.name, now)

    def _lap_of(self, host: Host) -> _Lap | None:
        """Other jobs change a host's share, and its work so far then says nothing."""
        lap = self._laps.get(host)
        return lap if lap and lap.cores == _cores(host) else None

    def _end_lap(self, host: Host, now: float) -> None:
        lap = self._laps[host]
        self._laps[host], seconds = _Lap(now, lap.cores), now - lap.since
        self._latest[host] = lap.work / lap.cores / seconds, seconds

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
        """When it comes back it has no chains, and so is given the longest of the others'."""
        seconds = _REST_OVER_TROUBLE * (now - self._troubled_since[name])
        self._rests_until[name] = now + max(seconds, _LEAST_REST_LINKS * self._tours.link_seconds)
