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
from tessel.protocol.nodes import extra_cores

LONG_SECONDS = 2.0  #: A function that has yet to be timed counts as long too.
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
        """Call before each round of dispatch."""
        self._placement.set_overbooking(is_on=now < self._until and self._are_few_left())

    def _are_few_left(self) -> bool:
        """Chains in tours take turns at the cores anyway."""
        placement, ready = self._placement, self._graph.ready_count
        excess = placement.load + ready - placement.open_cores
        if not (ready and 0 < excess <= placement.cores) or self._dispatcher.tours.are_under_way:
            return False
        return excess <= sum(extra_cores(h.share) for h in placement.usable if h.open_cores)
