"""Calls that the cluster's nodes cannot hold.

Which nodes there are must never decide an answer, so this is no exception that a script could
catch. The job stops, and stays resumable. If nodes that it has known would do, it waits for them.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

from tessel.core import teams
from tessel.core.graph import Graph
from tessel.core.hosts import Halt, Host
from tessel.core.step import Outbox
from tessel.core.tables import DONE
from tessel.protocol.heads import Member
from tessel.protocol.sizes import format_size
from tessel.protocol.work import Size

_NOTICE_SECONDS = 10.0


class Shortfalls:
    def __init__(self, graph: Graph, outbox: Outbox) -> None:
        self._graph, self._outbox = graph, outbox
        self.max_nodes = 0  #: If not 0, up to this many come as needed, like the known ones.
        self._shapes: set[Size] = set()
        self._known: dict[str, Member] = {}
        self._lacking: dict[Size, float] = {}  # Since when.
        self._tried: dict[Size, int] = {}

    @property
    def has_any(self) -> bool:
        """Whether calls wait for a node that is large enough."""
        return bool(self._lacking)

    def meet(self, members: Iterable[Member]) -> None:
        for member in members:
            if member.cores:
                self._known[member.name] = member
                self._shapes.add(member.size)

    def check(self, hosts: Collection[Host], tried: dict[Size, int], now: float) -> None:
        """`tried` has what a waiting trial needs, with its task."""
        self._tried = tried
        graph, before, self._lacking = self._graph, self._lacking, {}
        for size in graph.unfinished_sizes() | tried:
            if self.max_nodes:
                self._check_can_come(size)
                continue
            if teams.among(size, (h for h in hosts if not (h.unfit or h.member.draining))):
                continue
            unfit = {host.member.name for host in hosts if host.unfit}
            members = [member for name, member in self._known.items() if name not in unfit]
            if members and not teams.find(size, members, lambda member: member):
                which = " that can run this job" if unfit else ""
                raise Halt(
                    f"{self._first(size)} asks for {_describe(size, size)}, more than the"
                    f" machines{which} have: {_describe_best(size, members)}. Ask for less, or add"
                    " machines, then run the same command to resume."
                )
            self._lacking[size] = before.get(size, now)
            if size != Size() and now - self._lacking[size] > _NOTICE_SECONDS:
                self._lacking[size] = float("inf")
                self._outbox.notify(
                    f"waiting for nodes: {self._first(size)} asks for {_describe(size, size)}, and"
                    " those that have as much are out of reach"
                )

    def _check_can_come(self, size: Size) -> None:
        if size.nodes > self.max_nodes:
            fix = f"--max-nodes is {self.max_nodes}. Raise that"
        elif self._shapes and not any(shape.holds(size) for shape in self._shapes):
            largest = _describe(max(self._shapes), size._replace(nodes=0))
            fix = (
                f"the nodes that Slurm grants have {largest}. Ask for more in --slurm, with -c,"
                " --mem, --gres or -p"
            )
        else:
            return
        raise Halt(
            f"{self._first(size)} asks for {_describe(size, size)}, but {fix}, then run the script"
            " again to resume."
        )

    def _first(self, size: Size) -> str:
        graph, tasks = self._graph, self._graph.tasks
        if size in self._tried:
            return f"a trial of {graph.describe(self._tried[size])}"
        kinds = {number for number, kind in enumerate(graph.kinds) if kind.size == size}
        rows = range(1, graph.count)
        return graph.describe(
            next(t for t in rows if tasks.kind[t] in kinds and tasks.state[t] < DONE)
        )


def _describe_best(size: Size, members: list[Member]) -> str:
    if size.nodes:
        count = sum(member.size.holds(size) for member in members)
        largest = _describe(max(member.size for member in members), size._replace(nodes=0))
        each = f", and the largest has {largest}" if count < len(members) else ""
        return f"{count} of the {len(members)} nodes would do{each}"
    machines = defaultdict(list)
    for member in members:
        machines[teams.machine_of(member)].append(member)

    def fraction(has: Size) -> float:
        return min(part / asked for part, asked in zip(has, size, strict=True) if asked)

    best = max(map(teams.total, machines.values()), key=fraction)
    return f"the nearest has {_describe(best, size)}"


def _describe(size: Size, asked: Size) -> str:
    parts = (
        (f"nodes={size.nodes}", asked.nodes),
        (f"cores={size.cores}", asked.cores > 1),
        (f"memory={format_size(size.memory)}", asked.memory),
        (f"gpus={size.gpus}", asked.gpus),
    )
    return ", ".join(text for text, matters in parts if matters)
