"""Which ready task goes next.

Program order is the default, since it frees versions soonest. Two kinds of task go ahead of it. The
last reader of a large version takes that version's place in the order, so consumers keep up with
producers. And a chain whose remaining length nears the time that all remaining work needs goes
first of all, longest first, so that none is left to run alone at the end.
"""

import heapq

from tessel.master.estimates import Estimates
from tessel.master.graph import Graph
from tessel.master.tables import READY

_WORTH_FREEING_BYTES = 64 * 1024
# At most the slots divided by this are started early. Uneven times call for a wider margin.
_CRITICAL_FRACTION, _CRITICAL_FRACTION_IF_UNEVEN = 0.25, 0.1
_TASK_BITS = 32
_TASK_MASK = (1 << _TASK_BITS) - 1
_READY_BYTE = bytes([READY])
_AWAITED = -(2**50)
_RESCAN_SECONDS, _RESCAN_SECONDS_A_CHAIN = 0.01, 2e-5


class ReadyQueue:
    """Tasks that were ready when submitted are found by a scan, and cost no memory here."""

    def __init__(self, graph: Graph, estimates: Estimates) -> None:
        self._graph, self._estimates = graph, estimates
        self._heap: list[int] = []  # Priority and task in one number. Stale entries are skipped.
        self._cursor = 1
        self._chains: dict[int, int] = {}  # Ready tasks with successors, and their priorities.
        self._critical_seconds = float("inf")
        self._next_rescan = 0.0
        self.awaited = 0
        self.horizon = 0.0  #: The time that the unfinished tasks need if every core is busy.
        self.longest = 0.0  #: No ready chain needs more time than this.
        graph.on_ready = self._push
        graph.on_chained = lambda task: self._chains.__setitem__(task, task)

    def first(self) -> int:
        """Return the best ready task, or 0. Taking it changes its state."""
        heap, tasks = self._heap, self._graph.tasks
        while heap and tasks.state[heap[0] & _TASK_MASK] != READY:
            heapq.heappop(heap)
        task: int = tasks.maps["state"].find(_READY_BYTE, self._cursor, self._graph.count)
        self._cursor = self._graph.count if task < 0 else task
        if heap and heap[0] >> _TASK_BITS <= self._cursor:
            return heap[0] & _TASK_MASK
        return task if task > 0 else 0

    def hurry(self, task: int) -> None:
        """The script is waiting for this task."""
        self.awaited = task
        if self._graph.tasks.state[task] == READY:
            heapq.heappush(self._heap, _AWAITED << _TASK_BITS | task)

    def frees(self, task: int) -> tuple[int, int]:
        """Return the bytes that only this task still needs, and its place in the order."""
        versions, size, earliest = self._graph.versions, 0, task
        for version in self._graph.inputs(task):
            if version > 0 and versions.references[version] == 1:
                size += versions.size[version]
                if versions.size[version] >= _WORTH_FREEING_BYTES:
                    earliest = min(versions.producer[version], earliest)
        return size, earliest

    def refresh(self, now: float, cores: int) -> None:
        """Find the chains that have become critical, as they grew or as other work ran out."""
        if now < self._next_rescan:
            return
        work = zip(self._graph.unfinished, self._estimates.seconds, strict=True)
        self.horizon = sum(count * seconds for count, seconds in work) / cores
        fraction = _CRITICAL_FRACTION_IF_UNEVEN if self._estimates.uneven else _CRITICAL_FRACTION
        self._critical_seconds = fraction * self.horizon
        state = self._graph.tasks.state
        self._chains = {task: old for task, old in self._chains.items() if state[task] == READY}
        self.longest = self._critical_seconds
        for task, old in self._chains.items():
            urgency = self._urgency(task)
            self.longest = max(self.longest, -urgency / 1e6)
            if urgency and urgency < old:
                self._chains[task] = urgency
                heapq.heappush(self._heap, urgency << _TASK_BITS | task)
        self._next_rescan = now + _RESCAN_SECONDS + _RESCAN_SECONDS_A_CHAIN * len(self._chains)

    def _push(self, task: int) -> None:
        priority = self._urgency(task) or self.frees(task)[1]
        if self._graph.tasks.successor[task]:
            self._chains[task] = priority
        heapq.heappush(self._heap, priority << _TASK_BITS | task)

    def _urgency(self, task: int) -> int:
        """Return a negative priority if the task heads a critical chain, and otherwise 0."""
        tasks = self._graph.tasks
        successor = tasks.successor[task]
        if not successor:
            return 0
        links = tasks.reach[tasks.strand[task] or task] - tasks.depth[task] + 1
        seconds = links * self._estimates.seconds[tasks.kind[successor]]
        return -1 - int(seconds * 1e6) if seconds >= self._critical_seconds else 0
