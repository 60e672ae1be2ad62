"""Where the layers of a pending path are stored, for `tessel fetch`."""

from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.core.undeclared.order import Order
from tessel.protocol.nodes import Found, Located
from tessel.protocol.peeks import Layer
from tessel.protocol.tags import WROTE, tag_of


def locate(layers: list[Layer], graph: Graph, copies: Copies, order: Order) -> Found:
    versions, located = graph.versions, []
    for layer in layers:
        if not (version := layer.version):
            located.append(Located(layer, [], 0, 0))
            continue
        task, extent = versions.producer[version], versions.extent[version]
        if graph.tasks.state[task] < DONE:
            return Found([], f"{graph.describe(task)} has yet to write it", is_pending=True)
        if not extent:
            why = "has failed" if graph.tasks.cause[task] else "wrote it, but it is not stored"
            return Found([], f"{graph.describe(task)} {why}")
        located.append(_located(layer, graph, copies))
    first = max(order.retired, layers[0].version if layers else 0)
    last = order.last_user
    tasks = range(versions.producer[first], versions.producer[last] + 1) if first <= last else ()
    writers = [
        (graph.describe(task), _located(Layer(ticket, b"", b""), graph, copies))
        for task in tasks
        if (ticket := graph.tasks.ticket[task]) >= first
        if versions.extent[ticket] and tag_of(versions.size[ticket]) & WROTE
    ]
    makers = (versions.producer[layer.version] for layer in layers if layer.version)
    unchecked = next(map(graph.describe, filter(order.withholds, makers)), "")
    return Found(located, writers=writers, unchecked=unchecked)


def _located(layer: Layer, graph: Graph, copies: Copies) -> Located:
    versions, version = graph.versions, layer.version
    wants = [copies.want(each, None) for each in graph.extents.with_bases(versions.extent[version])]
    size = wants[0].extent.size if wants[1:] else versions.size[version]
    return Located(layer, wants, versions.start[version], size)
