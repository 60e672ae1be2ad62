"""What the job asks of the pool, and which nodes it claims cores on.

The job runs tasks only where it has a claim. Those come from a head's grant, but progress never
depends on that: until the first grant the job claims every node, and if no granted node can run its
tasks, it makes a token claim on a few that can.
"""

import math
from collections.abc import Callable, Collection, Iterable
from itertools import islice

from tessel.master.dispatch import Dispatcher
from tessel.master.graph import Graph
from tessel.master.hosts import Host
from tessel.master.placement import describe_shortfall, weight
from tessel.wire.heads import Needs
from tessel.wire.nodes import Claim, Recall

_TOKEN_CORES, _TOKEN_HOSTS = 0.01, 8
_PEAK_SECONDS = 1.0  # Demand is the peak of the last one or two such spells.
_DEMAND_BITS = 3  # It is rounded up to these, so that it isn't constant news.


class Claims:
    def __init__(
        self, graph: Graph, dispatcher: Dispatcher, refresh: Callable[[Host], None]
    ) -> None:
        self._graph, self._dispatcher, self._refresh = graph, dispatcher, refresh
        self._granted: dict[str, float] | None = None
        self._peaks, self._spell_ends = [0, 0], 0.0

    def on_grant(self, claims: dict[str, float], hosts: Iterable[Host]) -> None:
        self._granted = claims
        for host in hosts:
            self.join(host)

    def join(self, host: Host) -> None:
        member, granted = host.member, self._granted
        self._set(host, member.cores if granted is None else granted.get(member.name, 0.0))

    def cover(self, healthy: Collection[Host]) -> None:
        """See to it that each kind of task has a claimed host that is large enough, if any is."""
        for kind in {(kind.cores, kind.memory): kind for kind in self._graph.kinds}.values():
            if not any(host.claim and not describe_shortfall(kind, host) for host in healthy):
                large = [host for host in healthy if not describe_shortfall(kind, host)] or healthy
                if not any(host.claim for host in large):
                    for host in islice(large, _TOKEN_HOSTS):
                        self._set(host, _TOKEN_CORES)

    def sample(self, now: float) -> None:
        units, load = len(self._dispatcher.units), self._dispatcher.placement.load
        cores = load + self._graph.ready_count * (load + 1) // (units + 1)
        if now >= self._spell_ends:
            self._peaks, self._spell_ends = [self._peaks[1], 0], now + _PEAK_SECONDS
        self._peaks[1] = max(self._peaks[1], cores)

    def needs(self, avoid: list[str]) -> Needs:
        graph, cores = self._graph, max(self._peaks)
        step = 1 << max(0, cores.bit_length() - _DEMAND_BITS)
        widths = [
            weight(kind, host)
            for host in islice(self._dispatcher.placement.usable, 1)
            for kind, unfinished in zip(graph.kinds, graph.unfinished, strict=True)
            if unfinished
        ]
        return Needs(-(-cores // step) * step, max(widths, default=1), avoid)

    def _set(self, host: Host, cores: float) -> None:
        if cores != host.claim:
            host.claim, host.share = cores, math.ceil(cores)
            host.send(Claim(cores))
            if host.load and not cores:
                host.send(Recall(host.load, host.member.cores))
            self._refresh(host)
