"""What the graph's strands say about chains of tasks. No function here walks a very long one."""

from collections import Counter
from collections.abc import Iterator
from itertools import islice, pairwise

from tessel.core.graph import Graph
from tessel.core.master import Master
from tessel.core.tables import WAITING

MIN_LINKS = 4  #: Fewer are not worth calling a chain.
_SAMPLED_UNITS, _SAMPLED_LINKS, _SAMPLED_INPUTS = 64, 8, 64
_WALKED_LINKS, _NEWEST_TASKS = 20_000, 4096  # Each costs a few milliseconds at most.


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


def dearest_link(master: Master, task: int) -> int:
    """Return a call, from this one on, of the function that the chain's time goes on.

    A chain's start is often only an input to it, and its end a quick reader of its last link.
    """
    graph, estimates = master.graph, master.dispatcher.estimates
    kinds = {link: graph.tasks.kind[link] for link in _following(graph, task)}
    counts = Counter(graph.kinds[kind].name for kind in kinds.values())
    is_repeating = len(kinds) > MIN_LINKS and max(counts.values()) > 2

    def weight(link: int) -> tuple[bool, float, int]:
        kind = kinds[link]
        count, seconds = counts[graph.kinds[kind].name], estimates.seconds[kind]
        return is_repeating and count > 1, seconds * estimates.is_timed(kind), link

    return max(kinds, key=weight)


def calls_left(graph: Graph, task: int, link: int) -> int:
    """Count the next few calls in a task's chain that are of the same function as `link`."""
    names = [graph.kinds[graph.tasks.kind[each]].name for each in (link, *_following(graph, task))]
    return names.count(names[0]) - 1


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


def are_new(graph: Graph, rows: range) -> bool:
    """Say whether most of these calls are on strands that begin among them, and could start."""
    tasks = graph.tasks
    heads = [tasks.strand[row] or row for row in rows[:: len(rows) // _SAMPLED_UNITS + 1]]
    return 2 * sum(head in rows and tasks.state[head] != WAITING for head in heads) > len(heads)


def foremost(master: Master) -> int:
    """Return the oldest task under way, or 0. A chain's link comes before a side branch of it."""
    graph, tasks = master.graph, _under_way(master)
    strands = [graph.tasks.strand[task] or task for task in tasks]
    for task, strand in zip(tasks, strands, strict=True):
        if strand == strands[0] and len(list(_following(graph, task))) > MIN_LINKS:
            return task
    return tasks[0] if tasks else 0


def slowest(master: Master, least: float) -> tuple[float, int]:
    """Return the seconds that the slowest chain under way still needs, and its present task.

    A chain is walked only if its next links, taken as typical, would make it longer than `least`.
    """
    graph, estimates = master.graph, master.dispatcher.estimates
    known = zip(estimates.seconds, estimates.samples, strict=True)
    prices = [seconds if samples else 0.0 for seconds, samples in known]
    tasks = _under_way(master)
    if (oldest := graph.settled()) < graph.count:
        tasks.append(oldest)
    guesses = [
        (left * _mean([prices[graph.tasks.kind[n]] for n in _following(graph, task)][1:]), task)
        for task in tasks
        if (left := links_left(graph, task)) >= MIN_LINKS
    ]
    worst, allowance, newest = (0.0, 0), _WALKED_LINKS, dict[tuple[int, int], int]()
    for guess, task in sorted(guesses, reverse=True):
        if guess <= max(least, worst[0]) or allowance <= 0:
            break
        walked = [prices[graph.tasks.kind[n]] for n in _following(graph, task, allowance + 1)][1:]
        allowance -= len(walked)
        beyond = links_left(graph, task) - len(walked)
        newest, strand = newest or _newest_kinds(graph), graph.tasks.strand[task] or task
        each = _mean(walked[-_SAMPLED_LINKS:])
        # A chain that sums up the whole run is on the first member's strand, with cheaper links.
        if (last_kind := newest.get((strand, graph.tasks.reach[strand]))) is not None:
            each = min(each, prices[last_kind])
        worst = max(worst, (sum(walked) + beyond * each, task))
    return worst


def _mean(seconds: list[float]) -> float:
    return sum(seconds) / max(1, len(seconds))


def _newest_kinds(graph: Graph) -> dict[tuple[int, int], int]:
    """Return the kinds of the newest tasks, by strand and depth."""
    tasks, rows = graph.tasks, slice(max(1, graph.count - _NEWEST_TASKS), graph.count)
    places = zip(tasks.strand[rows], tasks.depth[rows], strict=True)
    return dict(zip(places, tasks.kind[rows], strict=True))


def _under_way(master: Master) -> list[int]:
    return [unit.tasks[0] for unit in islice(master.dispatcher.units.values(), _SAMPLED_UNITS)]


def _following(graph: Graph, task: int, count: int = _SAMPLED_LINKS) -> Iterator[int]:
    for _ in range(count):
        yield task
        if not (task := graph.tasks.successor[task]):
            return
