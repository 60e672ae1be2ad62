"""Laying coupled tasks out over cores, ahead of time.

This is list scheduling in program order, on expected times. Each task goes to the *lane* where it
could end soonest, given that a value from another lane takes a while to arrive and costs both of
them some work. So tiny tasks stay together, longer ones spread, and a large state never moves.
Every lane is in program order, so lanes that run at once cannot wait for each other in a circle.
"""

import heapq
import math
from collections.abc import Container

from tessel.core.estimates import Estimates
from tessel.core.graph import Graph
from tessel.core.tables import READY, SENT, WAITING
from tessel.protocol.work import LARGE_BYTES

FEED_SECONDS = 0.0004  #: From the end of a task to the start of its reader in another lane.
_IMPORT_SECONDS, _FEED_BYTES_A_SECOND = 40e-6, 500e6
_BYTES_A_LANE = 2 * 2**20  # Of arguments, and of outputs that may have to be stored.
_MISSES_A_LANE = 8  # Tasks in a row that can't be placed, before the scan jumps ahead.
_JUMPS_A_LANE = 4


class Layout:
    def __init__(
        self,
        graph: Graph,
        estimates: Estimates,
        seconds: list[float],
        coming: Container[int],
        lanes: int,
        budget: float,
    ) -> None:
        """`seconds` is by kind, and infinite for those to leave out. The `coming` tasks are
        running, and are taken to have finished. No lane will go on for longer than `budget`.
        """
        self._graph, self._sizes = graph, estimates.sizes
        self._seconds, self._coming, self._budget = seconds, coming, budget
        self.lanes: list[list[int]] = [[] for _ in range(lanes)]
        self.placed: dict[int, tuple[int, float]] = {}  #: Each task's lane, and when it ends.
        self.ends = [0.0] * lanes
        self.work = 0.0
        self.couplings = 0  #: Inputs that a mere chain would not have.
        self._by_end = [(0.0, lane) for lane in range(lanes)]  # A heap, brought up to date lazily.
        self._latest = 0  # The lane that was last added to.
        self._room = lanes * _BYTES_A_LANE

    def fill(self, most: int, shunned: Container[int]) -> None:
        """Place up to `most` tasks."""
        graph, state, cause = self._graph, self._graph.tasks.state, self._graph.tasks.cause
        task = graph.settled()
        for _ in range(_JUMPS_A_LANE * len(self.lanes)):
            task, misses = self._next_front(task), 0
            while task < graph.count and misses < _MISSES_A_LANE * len(self.lanes):
                if state[task] <= READY:
                    fits = not cause[task] and task not in shunned and self._place(task)
                    misses = 0 if fits else misses + 1
                    if len(self.placed) >= most or self._room < 0:
                        return
                task += 1
            if task >= graph.count:
                return

    def _next_front(self, task: int) -> int:
        """Skip a run of waiting tasks. Only what follows a ready or running one can start soon."""
        find, end = self._graph.tasks.maps["state"].find, self._graph.count
        if self._graph.tasks.state[task] != WAITING:
            return task
        for state in SENT, READY:
            if (found := find(bytes([state]), task, end)) >= 0:
                end = found
        return end

    def _place(self, task: int) -> bool:
        graph, tasks, placed = self._graph, self._graph.tasks, self.placed
        extent, producer = graph.versions.extent, graph.versions.producer
        savings: dict[int, float] = {}  # By lane: the work that having its inputs there saves.
        # The last input to arrive, its lane, and the last from any other lane.
        last = other = 0.0
        last_lane = -1
        for version in graph.inputs(task):
            if version < 0 or extent[version]:
                continue
            maker = producer[version]
            if maker not in placed:
                if maker in self._coming:
                    continue
                return False
            lane, arrival = placed[maker]
            size = self._size(maker, version) if self._sizes else 0
            moving = _IMPORT_SECONDS + size / _FEED_BYTES_A_SECOND
            savings[lane] = savings.get(lane, 0.0) + moving
            arrival += FEED_SECONDS + moving if size < LARGE_BYTES else math.inf
            if arrival > last:
                other = other if lane == last_lane else last
                last, last_lane = arrival, lane
            elif arrival > other and lane != last_lane:
                other = arrival
        if self._sizes and last < math.inf and self._makes_large(task):
            lane = self._freest()  # Its readers will be tied to the lane, so it must not crowd one.
            start = max(self.ends[lane], other if lane == last_lane else last)
        else:
            lane, start = self._choose(savings, last_lane, last, other)
        seconds = self._seconds[tasks.kind[task]]
        end = start + sum(savings.values()) - savings.get(lane, 0.0) + seconds
        if end > self._budget:
            return False
        self.lanes[lane].append(task)
        placed[task], self.ends[lane], self._latest = (lane, end), end, lane
        self.work += seconds
        self.couplings += len(savings) - (lane in savings)
        if len(savings) == 1:
            self.couplings += tasks.waiting[task] > 1
        self._room -= tasks.arguments[task + 1] - tasks.arguments[task]
        if self._sizes:
            self._room -= self._held_bytes(task, lane)
        return True

    def _choose(
        self, savings: dict[int, float], last_lane: int, last: float, other: float
    ) -> tuple[int, float]:
        """Return the best lane for a task, and when it could start there."""
        ends = self.ends
        if not savings and ends[self._latest] < FEED_SECONDS:
            return self._latest, ends[self._latest]
        best = self._freest()
        start = cost = max(ends[best], last)
        for lane, saving in savings.items():
            possible = max(ends[lane], other if lane == last_lane else last)
            if possible - saving < cost:
                best, start, cost = lane, possible, possible - saving
        return best, start

    def _freest(self) -> int:
        ends, heap = self.ends, self._by_end
        while heap[0][0] != ends[lane := heap[0][1]]:
            heapq.heapreplace(heap, (ends[lane], lane))
        return lane

    def _makes_large(self, task: int) -> bool:
        return any(self._size(task, v) >= LARGE_BYTES for v in self._graph.outputs(task))

    def _size(self, task: int, version: int) -> int:
        tasks = self._graph.tasks
        return self._sizes.get((tasks.kind[task], version - tasks.ticket[task]), 0)

    def _held_bytes(self, task: int, lane: int) -> int:
        """A version with just one reader counts only if that turns out to be in another lane."""
        graph, versions = self._graph, self._graph.versions
        references, read, producer = versions.references, versions.last_edge, versions.producer
        held = [v for v in graph.outputs(task) if references[v] > bool(read[v])]
        sole = [v for v in graph.inputs(task) if v > 0 and references[v] == 1]
        held += [v for v in sole if self.placed.get(producer[v], (lane,))[0] != lane]
        return sum([self._size(producer[version], version) for version in held])
