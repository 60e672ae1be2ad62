"""Keeping an earlier state of each long chain, so that a loss does not take it back to its start.

A state has two copies, on neighbours, and frees the one before it. If both die, every step must
run again. So now and then a chain's input is kept as an *anchor*, for long enough that it has a
third copy until the next anchor has one. See `journal/remakes.md`.
"""

from collections import deque

from tessel.core import copies
from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.estimates import Estimates
from tessel.core.graph import Graph
from tessel.core.space import Space
from tessel.protocol.ahead import FAR
from tessel.protocol.work import REPLAY

SECONDS = copies.THIRD_COPY_SECONDS  #: Between a chain's anchors. A shorter chain gets none.
_KEPT_OVER_SECONDS = 3.5  # Two can be up to twice that far apart.
_PART_OF_STORES = 1 / 32  # For one copy of them all.


class Anchors:
    def __init__(self, graph: Graph, estimates: Estimates, space: Space, now: float) -> None:
        self._graph, self._estimates, self._space = graph, estimates, space
        self._kept: deque[tuple[float, int, int]] = deque()  # Until when, the version, its size.
        self._bytes = 0
        self._strands: set[int] = set()  # Those that have had one in this round.
        self._begins_at = self._round_ends_at = now + SECONDS

    def on_ran(self, unit: Unit, now: float) -> None:
        room = _PART_OF_STORES * (self._space.capacity or 0) - self._bytes
        if now < self._begins_at or room <= 0 or self._space.tight or unit.tasks[-1:] >= [FAR]:
            return
        graph, tasks, versions = self._graph, self._graph.tasks, self._graph.versions
        kinds = set(gather(tasks.kind, unit.tasks))
        link = max((self._estimates.seconds[kind] for kind in kinds), default=0.0)
        if any(graph.kinds[kind].name.startswith(REPLAY) for kind in kinds):
            link = SECONDS  # A sum stands for all the calls that have added to it.
        if link * max(gather(tasks.depth, unit.tasks), default=0) < SECONDS:
            return
        rows = unit.tasks[::-1]
        firsts = dict(zip(gather(tasks.strand, rows), rows, strict=True))
        for strand in firsts.keys() - self._strands:
            for version in graph.inputs(firsts[strand]):
                is_stored = version > 0 and versions.extent[version]
                is_own = is_stored and tasks.strand[versions.producer[version]] == strand
                if is_own and (size := versions.size[version]) <= room:
                    graph.acquire([version])
                    self._kept.append((now + _KEPT_OVER_SECONDS * SECONDS, version, size))
                    self._strands.add(strand)
                    self._bytes, room = self._bytes + size, room - size

    def tick(self, now: float) -> None:
        if now >= self._round_ends_at:
            self._round_ends_at = now + SECONDS
            self._strands.clear()
        if self._kept and (self._space.tight or not any(self._graph.unfinished)):
            now = self._kept[-1][0]
        while self._kept and self._kept[0][0] <= now:
            _, version, size = self._kept.popleft()
            self._graph.release([version])
            self._bytes -= size
