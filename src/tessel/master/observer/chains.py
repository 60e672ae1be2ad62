"""What the graph's strands say about chains of tasks. No function here walks a whole chain."""

from collections.abc import Iterator
from itertools import islice, pairwise

from tessel.master.graph import Graph
from tessel.master.master import Master

MIN_LINKS = 4  #: Fewer are not worth calling a chain.
_SAMPLED_UNITS, _SAMPLED_LINKS, _SAMPLED_INPUTS = 64, 8, 64


def links_left(graph: Graph, task: int) -> int:
    return graph.tasks.reach[graph.tasks.strand[task] or task] - graph.tasks.depth[task]


def is_through_an_argument(graph: Graph, link: int) -> bool:
    """Say whether a link reads what its chain wrote, rather than what it returned."""
    # A task's first output is its result, and the others are what it writes.
    strand, producer = graph.tasks.strand[link], graph.versions.producer
    return any(
        version > graph.tasks.ticket[producer[version]] + 1
        and strand in (producer[version], graph.tasks.strand[producer[version]])
        for version in graph.inputs(link)[:_SAMPLED_INPUTS]
        if version > 0
    )


def gathers(graph: Graph, task: int) -> bool:
    """Say whether each link also reads a task that was called since the link before.

    Such a chain sums up the whole run, so no independent work lies beyond its end.
    """
    links = list(_following(graph, task))
    return len(links) > MIN_LINKS and all(
        any(
            version > 0 and graph.versions.producer[version] > before
            for version in graph.inputs(link)[:_SAMPLED_INPUTS]
        )
        for before, link in pairwise(links[1:])
    )


def foremost(master: Master) -> int:
    """Return the oldest task under way, or 0. A chain's link comes before a side branch of it."""
    graph, tasks = master.graph, _under_way(master)
    strands = [graph.tasks.strand[task] or task for task in tasks]
    for task, strand in zip(tasks, strands, strict=True):
        if strand == strands[0] and len(list(_following(graph, task))) > MIN_LINKS:
            return task
    return tasks[0] if tasks else 0


def slowest(master: Master) -> tuple[float, int]:
    """Return the seconds that the slowest chain under way still needs, and its present task."""
    graph, estimates = master.graph, master.dispatcher.estimates
    tasks = _under_way(master)
    if (oldest := graph.settled()) < graph.count:
        tasks.append(oldest)
    worst = 0.0, 0
    for task in tasks:
        if (left := links_left(graph, task)) >= MIN_LINKS:
            kinds = [graph.tasks.kind[link] for link in _following(graph, task)][1:]
            known = sum(estimates.seconds[kind] for kind in kinds if estimates.samples[kind])
            worst = max(worst, (left * known / max(1, len(kinds)), task))
    return worst


def _under_way(master: Master) -> list[int]:
    return [unit.tasks[0] for unit in islice(master.dispatcher.units.values(), _SAMPLED_UNITS)]


def _following(graph: Graph, task: int) -> Iterator[int]:
    for _ in range(_SAMPLED_LINKS):
        yield task
        if not (task := graph.tasks.successor[task]):
            return
