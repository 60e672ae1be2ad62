"""A small job's tasks and versions, in Graphviz's DOT language."""

import os
from collections.abc import Iterator

from tessel.master.graph import Graph
from tessel.master.observer.losses import HELPER_PREFIX
from tessel.master.tables import FAILED
from tessel.wire.sizes import format_size

MAX_TASKS, MAX_EDGES = 300, 3000


def is_too_large(graph: Graph) -> bool:
    edges = graph.tasks.edges[graph.count] + graph.next_ticket - graph.count - 1
    return graph.count - 1 > MAX_TASKS or edges > MAX_EDGES


def draw(graph: Graph) -> str:
    lines = ['node [fontname="sans-serif", fontsize=10, height=0.3]', "edge [arrowsize=0.6]"]
    blobs: dict[int, None] = {}
    for task in range(1, graph.count):
        lines += _task(graph, task)
        blobs.update({version: None for version in graph.inputs(task) if version < 0})
    lines += [f'{_name(blob)} [label="from the script", style=dashed]' for blob in blobs]
    return "digraph tessel {\n" + "".join(f"  {line}\n" for line in lines) + "}\n"


def _task(graph: Graph, task: int) -> Iterator[str]:
    name = graph.kinds[graph.tasks.kind[task]].name
    site = os.path.basename(graph.sites[graph.tasks.site[task]])
    colour = "#eeeeee" if name.startswith(HELPER_PREFIX) else "#cfe3f7"
    if graph.tasks.state[task] == FAILED:
        colour = "#f7cfcf"
    label = _quote(f"{name}\n{site}")
    yield f't{task} [label={label}, shape=box, style=filled, fillcolor="{colour}"]'
    for version in dict.fromkeys(graph.inputs(task)):
        yield f"{_name(version)} -> t{task}"
    outputs = graph.outputs(task)
    for version in outputs:
        # A task that writes its arguments has a result too, which is usually an unused None.
        if version != outputs[0] or len(outputs) == 1 or graph.versions.last_edge[version]:
            size = graph.versions.size[version]  # 0 if it never left its worker.
            label = f"{_name(version)}\n{format_size(size)}" if size else _name(version)
            yield f"{_name(version)} [label={_quote(label)}]"
            yield f"t{task} -> {_name(version)}"


def _name(version: int) -> str:
    return f"v{version}" if version > 0 else f"s{-version}"


def _quote(text: str) -> str:
    for plain, escaped in ("\\", "\\\\"), ('"', '\\"'), ("&", "&amp;"), ("\n", "\\n"):
        text = text.replace(plain, escaped)
    return f'"{text}"'
