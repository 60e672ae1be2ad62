"""Naming a line whose calls ran inline while slots were idle. Each line is named once."""

from tessel.core.graph import Graph
from tessel.core.placement import Placement
from tessel.core.step import Outbox
from tessel.protocol.nested import RanInline


class Notices:
    def __init__(self, graph: Graph, placement: Placement, outbox: Outbox) -> None:
        self._graph, self._placement, self._outbox = graph, placement, outbox
        self._named: set[tuple[str, int]] = set()

    def on_ran_inline(self, news: RanInline) -> None:
        cores = self._placement.cores
        idle = cores - self._placement.demand - self._graph.ready_count
        if idle > 0 and news.advice and (news.file, news.line) not in self._named:
            self._named.add((news.file, news.line))
            self._outbox.notify(
                f"{news.file}, line {news.line}: {news.count} calls of {news.name} ran inline, one"
                f" after another. That took {news.seconds:.1f} s, and {idle} of the job's {cores}"
                f" slots are idle. {news.advice}."
            )
