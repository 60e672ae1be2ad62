"""Keeping calls from nodes that will be gone before they end.

A call is expected to take its `duration`, or as long as recent calls from its line of the script,
whichever is more. Until one of those has ended, the oldest that is running stands in. This decides
only where and when a call starts: a node that has just arrived takes any.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable

from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.graph import Graph
from tessel.core.hosts import Halt, Host
from tessel.protocol.wording import format_duration

Line = tuple[int, int]  #: A kind, and a site that calls it.
ASK_FOR_LONGER = "Give --slurm a longer -t, or split the call, then run the script again to resume."

_BRIEF_SECONDS = 0.1
_WHOLE = 0.8  # Of a walltime. Starting the node takes some of it.
_MOST_OVERRUNS = 2  # One may be a slow node's doing.


class Walltimes:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self.apply = False  #: Whether the job's nodes come and go with allocations.
        self.limit = 0.0  #: The longest walltime so far.
        self.soonest = math.inf  #: No usable host ends before this.
        self.waiting_since: dict[Line, float] = {}  #: For cores, with none of its calls ending.
        self._measured: dict[Line, float] = {}
        self._so_far: dict[Line, float] = {}
        self._overruns = Counter[int]()

    def line_of(self, task: int) -> Line:
        return self._graph.tasks.kind[task], self._graph.tasks.site[task]

    def seconds(self, line: Line) -> float:
        taken = self._measured.get(line, self._so_far.get(line, 0.0))
        return max(taken, self._graph.kinds[line[0]].duration)

    def test_for(self, task: int, now: float, more: float = 0.0) -> Callable[[Host], bool] | None:
        """Return a test of whether a host has time for a call and `more`, unless all have."""
        if self.soonest == math.inf:
            return None
        seconds = self.seconds(self.line_of(task)) + more
        return None if now + seconds <= self.soonest else lambda host: host.has_time(seconds, now)

    def learn(self, tasks: list[int], seconds: list[float]) -> None:
        if not tasks:
            return
        table = self._graph.tasks
        lines = list(zip(gather(table.kind, tasks), gather(table.site, tasks), strict=True))
        longest = dict.fromkeys(lines, sum(seconds) / len(tasks))
        if max(seconds, default=0.0) > _BRIEF_SECONDS:
            longest |= sorted(zip(lines, seconds, strict=False))
        for line, spent in longest.items():
            self._measured[line] = max(spent, (7 * self._measured.get(line, 0.0) + spent) / 8)
            self.waiting_since.pop(line, None)

    def watch(self, units: Iterable[Unit], now: float) -> None:
        """Take in how long these have run. How long a queued one waited is unknown."""
        for unit in units:
            if unit.tasks and not unit.was_queued:
                line = self.line_of(unit.tasks[0])
                self._so_far[line] = max(self._so_far.get(line, 0.0), now - unit.sent_at)

    def on_cut_off(self, unit: Unit, now: float) -> None:
        """A unit's allocation has reached its end."""
        if unit.was_queued or not unit.tasks:
            return
        task, seconds = unit.tasks[0], now - unit.sent_at
        line = self.line_of(task)
        self._measured[line] = max(seconds, self.seconds(line))
        self._overruns[task] += seconds >= _WHOLE * self.limit
        if self._overruns[task] >= _MOST_OVERRUNS:
            raise Halt(
                f"{self._graph.describe(task)} has had {_MOST_OVERRUNS} whole allocations of"
                f" {format_duration(self.limit)}, and did not end in either. {ASK_FOR_LONGER}"
            )
