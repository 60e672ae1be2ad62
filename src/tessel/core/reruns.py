"""Starting a lost node's long tasks at once, though no slot is free.

A wave that fills every slot would otherwise take twice as long for one death, however early. So
for a moment after a death, the last few ready tasks *overbook* the other nodes: they share the
cores there, and the next slots that come free stay empty. With many more tasks to come, that would
gain nothing. See `journal/lost-long-tasks.md`.
"""

from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.placement import weight
from tessel.protocol.ahead import FAR
from tessel.protocol.nodes import extra_cores

LONG_SECONDS = 2.0  #: A function that has yet to be timed counts as long too.
_MOST_TASKS = 1024
_MOMENT_SECONDS = 3.0  # A lost task may first need a short one that was lost with it.


class Reruns:
    def __init__(self, graph: Graph, dispatcher: Dispatcher) -> None:
        self._graph, self._dispatcher, self._placement = graph, dispatcher, dispatcher.placement
        self._until = 0.0

    def on_lost(self, host: Host, now: float) -> None:
        """Call before its units are given up."""
        units, seconds = self._dispatcher.units.values(), self._dispatcher.estimates.seconds
        tasks = [task for unit in units if unit.host is host for task in unit.tasks]
        if any(seconds[kind] >= LONG_SECONDS for kind in gather(self._graph.tasks.kind, tasks)):
            self._until = now + _MOMENT_SECONDS

    def advance(self, now: float) -> None:
        """Call before each round of dispatch. Chains in tours take turns at the cores anyway."""
        dispatcher, placement = self._dispatcher, self._placement
        if now >= self._until or dispatcher.space.tight or dispatcher.tours.are_under_way:
            return
        ready = self._graph.ready_count
        if ready > _MOST_TASKS:  # They go in bounded rounds, until only the last few are left.
            return
        if not (ready and placement.open_cores < placement.load + ready <= 2 * placement.cores):
            return
        hosts = (host for host in placement.usable if host.open_cores and not host.is_in_team)
        room = {host: host.open_cores + extra_cores(host.share) - host.load for host in hosts}
        if ready > sum(max(0, cores) for cores in room.values()):
            return
        order = sorted(room, key=room.__getitem__, reverse=True)
        while (task := dispatcher.ready.first()) and (host := self._choose(task, order, now)):
            order.remove(host)
            order.append(host)
            dispatcher.overbook(task, host, now)

    def _choose(self, task: int, hosts: list[Host], now: float) -> Host | None:
        graph, walltimes = self._graph, self._dispatcher.walltimes
        kind = graph.kinds[graph.tasks.kind[task]]
        if kind.gpus or kind.nodes or task >= FAR:
            return None
        for host in filter(walltimes.test_for(task, now) if walltimes.apply else None, hosts):
            has_room = host.load + weight(kind, host) <= host.open_cores + extra_cores(host.share)
            if has_room and host.member.size.holds(kind.size):
                return host
        return None
