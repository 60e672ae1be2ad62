"""Which units get twins in the drain of a large job, though they are not overdue.

The last tasks to end are the longest. If their node dies, they start again when all else has ended.
So while a job is losing nodes, those that have outlasted their function's mean get a *backup* on
the idle cores. A death then costs about that mean, at most. See `journal/the-drain.md`.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from operator import mul

from tessel.core import tours
from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host

LEAST_SECONDS = 5.0  #: A shorter task's loss costs less than its node's silence.
_IDLE_PART = 0.3  # Of the job's cores. Other jobs would have been granted so many, if they could.
_WARY_LENGTHS = 100  # Backups are worth their cores for so many of a task's lengths after a death.
_BACKUPS_A_SECOND = 1000  # Each takes the master about half a millisecond.


class Backups:
    def __init__(self, graph: Graph, dispatcher: Dispatcher) -> None:
        self._graph, self._estimates = graph, dispatcher.estimates
        self._placement, self._units = dispatcher.placement, dispatcher.units
        self._lost_at = -math.inf
        self._means: list[float] = []  # By kind, before the drain: only long tasks end late in it.

    def on_lost(self, host: Host, now: float) -> None:
        if host.load and not host.member.draining:
            self._lost_at = now

    def find(
        self, free: int, may_race: Callable[[Unit], bool], now: float
    ) -> dict[Host, dict[int, float]]:
        """Return, by host and unit, the seconds after which it deserves one."""
        cores, seconds, means = self._placement.cores, self._estimates.seconds, self._means
        if cores < tours.LEAST_CORES or math.isinf(self._lost_at):
            return {}
        if free < _IDLE_PART * cores:
            self._means = list(seconds)
            return {}
        means += seconds[len(means) :]
        left = sum(map(mul, self._graph.unfinished, means)) / cores  # One wave must end the job.
        least = max(left, LEAST_SECONDS, (now - self._lost_at) / _WARY_LENGTHS)
        found: defaultdict[Host, dict[int, float]] = defaultdict(dict)
        for unit in self._units.values() if max(means, default=0.0) >= least else ():
            if unit.host and now >= unit.sent_at + least and may_race(unit):
                own = [means[kind] for kind in gather(self._graph.tasks.kind, unit.tasks)]
                usual = max(own) if unit.chains or unit.pieces else sum(own)
                if least <= usual <= now - unit.sent_at:
                    found[unit.host][unit.number] = usual
        return found

    def most_a_node(self, free: int, seconds: float) -> int:
        """Return how many may begin in so long, if all nodes have as many."""
        return math.ceil(min(free / 2, _BACKUPS_A_SECOND * seconds) / len(self._placement.usable))
