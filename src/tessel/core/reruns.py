"""Starting a lost node's long tasks at once, though no slot is free.

A wave that fills every slot would otherwise take twice as long for one death, however early. So
each such task *overbooks* a node: it shares the cores there, and the next slot that comes free
stays empty. See `journal/lost-long-tasks.md`.
"""

from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.placement import weight
from tessel.core.tables import READY
from tessel.protocol.ahead import FAR
from tessel.protocol.nodes import extra_cores

LONG_SECONDS = 2.0  #: A function that has yet to be timed counts as long too.


class Reruns:
    def __init__(self, graph: Graph, dispatcher: Dispatcher) -> None:
        self._graph, self._dispatcher, self._placement = graph, dispatcher, dispatcher.placement
        self._lost: list[int] = []

    def on_lost(self, host: Host) -> None:
        """Call before its units are given up. Chains in tours take turns at the cores anyway."""
        kinds, seconds = self._graph.tasks.kind, self._dispatcher.estimates.seconds
        for unit in self._dispatcher.units.values():
            if unit.host is host and not (unit.chains or unit.crew):
                pairs = zip(unit.tasks, gather(kinds, unit.tasks), strict=True)
                self._lost += [t for t, kind in pairs if t < FAR and seconds[kind] >= LONG_SECONDS]

    def advance(self, now: float) -> None:
        """Call before each round of dispatch."""
        if not self._lost:
            return
        graph, placement, lost, self._lost = self._graph, self._placement, self._lost, []
        has_slots = graph.ready_count <= placement.open_cores - placement.load
        if has_slots or self._dispatcher.space.tight:
            return
        # By host: the cores that it can still take. An idle one is best.
        room = {h: extra_cores(h.share) for h in placement.usable if h.open_cores > 0}
        room = {h: extra + max(0, h.open_cores - h.load) for h, extra in room.items()}
        if len(lost) > sum(room.values()):
            return  # So many are lost that they are a wave of their own.
        for task in sorted(lost):
            if graph.tasks.state[task] == READY and (host := self._choose(task, room, now)):
                room[host] -= weight(graph.kinds[graph.tasks.kind[task]], host)
                self._dispatcher.overbook(task, host, now)

    def _choose(self, task: int, room: dict[Host, int], now: float) -> Host | None:
        kind, walltimes = (
            self._graph.kinds[self._graph.tasks.kind[task]],
            self._dispatcher.walltimes,
        )
        if kind.gpus or kind.nodes:
            return None
        has_time = walltimes.test_for(task, now) if walltimes.apply else None
        for host in filter(has_time, sorted(room, key=room.__getitem__, reverse=True)):
            fits = host.member.size.holds(kind.size) and weight(kind, host) <= room[host]
            if fits and not host.is_in_team:
                return host
        return None
