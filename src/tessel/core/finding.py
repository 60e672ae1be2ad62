"""Where the layers of a pending path are stored, for `tessel fetch`."""

from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.wire.nodes import Found, Located
from tessel.wire.peeks import Layer


def locate(layers: list[Layer], graph: Graph, copies: Copies) -> Found:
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
        wants = [copies.want(each, None) for each in graph.extents.with_bases(extent)]
        size = wants[0].extent.size if wants[1:] else versions.size[version]
        located.append(Located(layer, wants, versions.start[version], size))
    return Found(located)
