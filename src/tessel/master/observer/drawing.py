"""A small job's tasks and versions, in Graphviz's DOT language."""

import os
from collections import Counter
from collections.abc import Iterator

from tessel.core.graph import Graph
from tessel.core.tables import FAILED
from tessel.protocol.sizes import format_size
from tessel.protocol.work import HELPER_PREFIX

MAX_TASKS, MAX_EDGES = 300, 3000


def is_too_large(graph: Graph) -> bool:
    edges = graph.tasks.edges[graph.count] + graph.next_ticket - graph.count - 1
    return graph.count - 1 > MAX_TASKS or edges > MAX_EDGES


def draw(graph: Graph, outputs: dict[str, list[str]]) -> str:
    """`outputs` has the names of each task function's outputs, if they are not just a result."""
    lines = ['node [fontname="sans-serif", fontsize=10, height=0.3]', "edge [arrowsize=0.6]"]
    names: dict[int, str] = {}
    blobs: dict[int, None] = {}
    calls: Counter[str] = Counter()
    for task in range(1, graph.count):
        function, inputs = graph.kinds[graph.tasks.kind[task]].name, graph.inputs(task)
        calls[function] += 1
        if function.startswith(HELPER_PREFIX):  # It carries on what it reads.
            given = [names.get(max(inputs, default=0), "")]
        else:
            given, function = outputs.get(function, ["result"]), f"{function} #{calls[function]}"
        if len(given) == len(graph.outputs(task)):
            names.update(zip(graph.outputs(task), given, strict=True))
        lines += _task(graph, task, function, names)
        blobs.update({version: None for version in inputs if version < 0})
    for blob in blobs:
        label = _label("from the script", graph.extents.size[graph.blobs.extent[-blob]])
        lines.append(f"{_name(blob)} [label={label}, style=dashed]")
    return "digraph tessel {\n" + "".join(f"  {line}\n" for line in lines) + "}\n"


def _task(graph: Graph, task: int, title: str, names: dict[int, str]) -> Iterator[str]:
    site = os.path.basename(graph.sites[graph.tasks.site[task]])
    colour = "#eeeeee" if title.startswith(HELPER_PREFIX) else "#cfe3f7"
    if graph.tasks.state[task] == FAILED:
        colour = "#f7cfcf"
    label = _quote(f"{title}\n{site}")
    yield f't{task} [label={label}, shape=box, style=filled, fillcolor="{colour}"]'
    for version in dict.fromkeys(graph.inputs(task)):
        yield f"{_name(version)} -> t{task}"
    outputs = graph.outputs(task)
    for version in outputs:
        # A task that writes its arguments has a result too, which is usually an unused None.
        if version != outputs[0] or len(outputs) == 1 or graph.versions.last_edge[version]:
            label = _label(names.get(version) or "output", graph.versions.size[version])
            yield f"{_name(version)} [label={label}]"
            yield f"t{task} -> {_name(version)}"


def _label(name: str, size: int) -> str:
    """The size is 0 for a version that never left its worker."""
    return _quote(f"{name}\n{format_size(size)}" if size else name)


def _name(version: int) -> str:
    return f"v{version}" if version > 0 else f"s{-version}"


def _quote(text: str) -> str:
    for plain, escaped in ("\\", "\\\\"), ('"', '\\"'), ("&", "&amp;"), ("\n", "\\n"):
        text = text.replace(plain, escaped)
    return f'"{text}"'
