"""Copying the graph's rows for the logbook, a block at a time. No work is done for each call."""

from bisect import bisect_right

from tessel.core.columns import Table
from tessel.core.graph import Graph
from tessel.logbook.entries import Calls

BLOCK_CALLS, _BLOCK_BYTES = 2**14, 2**20


def block_from(graph: Graph, first: int) -> tuple[Calls, int]:
    """Return the next calls, and the task after them."""
    tasks, starts = graph.tasks, graph.tasks.arguments
    rows = range(first, min(first + BLOCK_CALLS, graph.count))
    end = first + bisect_right(rows, starts[first] + _BLOCK_BYTES, key=starts.__getitem__)
    kinds = _cells(tasks, "kind", first, end)
    block = Calls(
        {kind: graph.kinds[kind].name for kind in set(memoryview(kinds).cast("i"))},
        kinds,
        _cells(tasks, "site", first, end),
        _cells(tasks, "ticket", first, end + 1),
        _cells(tasks, "edges", first, end + 1),
        _cells(graph.edges, "version", tasks.edges[first], tasks.edges[end]),
        _cells(tasks, "arguments", first, end + 1),
        _cells(graph.arguments, "data", starts[first], starts[end]),
    )
    return block, end


def _cells(table: Table, name: str, start: int, stop: int) -> bytes:
    return bytes(memoryview(table.maps[name]).cast(table.LAYOUT[name])[start:stop])
