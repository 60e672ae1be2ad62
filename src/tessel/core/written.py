"""When calls wrote their files. Both the script and later calls are told, so that they agree."""

from tessel.core.graph import Graph
from tessel.protocol.work import Body, WrittenTimes


def take(graph: Graph, sent_ns: int, told: WrittenTimes, tasks: set[int]) -> WrittenTimes:
    """Keep and return these tasks' times. A node's clock may be slow, so none is too early."""
    versions = graph.versions
    own = {version: row for version, row in told.items() if versions.producer[version] in tasks}
    if not own:
        return own
    shift = max(0, sent_ns - min(when for when, _ in own.values()))
    for version, (when, count) in own.items():
        versions.written[version] = when + shift
        own[version] = when + shift, count
    graph.has_written = True
    return own


def give(graph: Graph, body: Body) -> None:
    """Say in a unit when its inputs were written. Those that it makes anew get new times."""
    new = {v for call in body.calls if call.ticket not in body.orders for v in call.outputs}
    inputs = {v for call in body.calls for v in call.inputs if v > 0} - new
    versions, tickets = graph.versions, graph.tasks.ticket
    for task in {versions.producer[v] for v in inputs if versions.written[v]}:
        outputs = range(tickets[task] + 1, tickets[task + 1])  # One may be dated with another.
        body.written |= {v: when for v in outputs if (when := versions.written[v])}
