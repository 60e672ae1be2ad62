"""Forming units: tasks that one worker runs in order, and that commit together.

Everything after this point costs per unit, not per task. A unit starts with the best ready task,
follows its chain while the next link needs nothing else, and, if the tasks are tiny, takes more
ready ones. An output that only the unit itself reads is never stored.
"""

from dataclasses import dataclass

from tessel.master.estimates import Estimates
from tessel.master.graph import Graph
from tessel.master.ready import ReadyQueue
from tessel.master.tables import SENT, WAITING
from tessel.wire.work import SMALL_BYTES, Body, Call

_MAX_TASKS = 8192
_MAX_ARGUMENT_BYTES = _MAX_INLINE_BYTES = 8 * 2**20
_MAX_OUTPUT_BYTES = 2 * 2**20
_BATCH_SECONDS = 0.01
_NOT_WORTH_SPREADING_SECONDS = 0.001
# A chain's unit is long enough to make loading and storing cheap, and short beside the whole job.
_CHAIN_SECONDS, _MAX_CHAIN_SECONDS = 0.25, 2.0
_CHAIN_OVER_OVERHEAD = 50
_HORIZON_OVER_CHAIN = 20
_MIN_PATIENCE_SECONDS = 0.1


@dataclass
class Plan:
    tasks: list[int]
    seconds: float  #: Expected.
    output_bytes: int  #: Expected.
    body: Body
    fetched: dict[int, int]  #: The extents that the node needs, each with its index.
    read: set[int]  #: Those, and the extents of inline inputs.


class Planner:
    def __init__(self, graph: Graph, ready: ReadyQueue, estimates: Estimates) -> None:
        self._graph, self._ready, self._estimates = graph, ready, estimates
        self.alone: set[int] = set()  #: Tasks that may have crashed, and so get their own unit.
        self.stored_anyway: dict[int, int] = {}  #: Versions that lineage wants to check.
        # Kinds can share a unit if they have the same class. 0 is for those that never share.
        self._classes: list[tuple[int, int] | int] = []

    def add_kind(self) -> None:
        kind = self._graph.kinds[-1]
        self._classes.append(0 if kind.timeout else (kind.cores, kind.memory))

    def plan(self, first: int, cores: int, *, saturated: bool, single: bool) -> Plan:
        """Take `first`, which is ready, and what should go with it."""
        graph, tasks = self._graph, self._graph.tasks
        members: dict[int, None] = {}
        seconds, kinds, classes = self._estimates.seconds, tasks.kind, self._classes
        wanted = classes[kinds[first]]
        if single or not wanted or first in self.alone:
            wanted = -1
        fair = graph.ready_count // cores
        spent, task, heads = 0.0, first, 0
        while True:
            tasks.state[task], members[task] = SENT, None
            graph.ready_count -= 1
            heads += 1
            spent += seconds[kinds[task]]
            if tasks.successor[task]:
                spent = self._follow(task, members, spent, wanted, saturated)
            if len(members) >= _MAX_TASKS or (
                heads > fair and spent > _NOT_WORTH_SPREADING_SECONDS
            ):
                break
            task = self._ready.first()
            if (
                not task
                or classes[kinds[task]] != wanted
                or spent + seconds[kinds[task]] > _BATCH_SECONDS
                or task in self.alone
                or heads * self._estimates.output_bytes[kinds[task]] > _MAX_OUTPUT_BYTES
                or tasks.arguments[task + 1] - tasks.arguments[task] > _MAX_ARGUMENT_BYTES // 1024
            ):
                break
        return self._describe(sorted(members), spent)

    def _follow(
        self, task: int, members: dict[int, None], spent: float, wanted: object, saturated: bool
    ) -> float:
        """Add the links that follow `task`. Return the unit's expected time with them."""
        graph, tasks, estimates = self._graph, self._graph.tasks, self._estimates
        producer, extent = graph.versions.producer, graph.versions.extent
        worthwhile = max(
            _CHAIN_OVER_OVERHEAD * estimates.overhead[tasks.kind[task]], _CHAIN_SECONDS
        )
        affordable = self._ready.horizon / _HORIZON_OVER_CHAIN if saturated else _MAX_CHAIN_SECONDS
        budget = max(_BATCH_SECONDS, min(worthwhile, affordable, _MAX_CHAIN_SECONDS))
        argument_bytes = output_bytes = 0
        while (link := tasks.successor[task]) and len(members) < _MAX_TASKS:
            kind = tasks.kind[link]
            argument_bytes += tasks.arguments[link + 1] - tasks.arguments[link]
            if (
                tasks.state[link] != WAITING
                or spent + estimates.seconds[kind] > budget
                or self._classes[kind] != wanted
                or argument_bytes > _MAX_ARGUMENT_BYTES
                or output_bytes > _MAX_OUTPUT_BYTES
                or tasks.cause[link]
                or link in self.alone
            ):
                break
            inside = 0
            for version in graph.inputs(link):
                if version > 0 and producer[version] in members and not extent[version]:
                    inside += 1
            # With cores to spare, the task's other readers mustn't wait for the rest of the unit.
            if inside != tasks.waiting[link] or not (saturated or self._only_reader(task, link)):
                break
            if estimates.output_bytes[tasks.kind[task]]:
                output_bytes += self._stored_bytes(task)
            tasks.state[link], members[link] = SENT, None
            spent += estimates.seconds[kind]
            task = link
        return spent

    def _stored_bytes(self, task: int) -> int:
        """Guess what a link stores: nothing, if only the next link needs its outputs."""
        references = self._graph.versions.references
        for version in self._graph.outputs(task):
            if references[version] > self._in_chain(version, task):
                return self._estimates.output_bytes[self._graph.tasks.kind[task]]
        return 0

    def _in_chain(self, version: int, task: int) -> bool:
        edge = self._graph.versions.last_edge[version]
        return bool(edge) and self._graph.edges.task[edge] == self._graph.tasks.successor[task]

    def _only_reader(self, task: int, reader: int) -> bool:
        edges, last_edge = self._graph.edges, self._graph.versions.last_edge
        for version in self._graph.outputs(task):
            edge = last_edge[version]
            if edge and (edges.task[edge] != reader or edges.previous[edge]):
                return False
        return True

    def _describe(self, members: list[int], seconds: float) -> Plan:
        graph, tasks = self._graph, self._graph.tasks
        kind, tickets, positions, edges = tasks.kind, tasks.ticket, tasks.arguments, tasks.edges
        arguments, edge_version = graph.arguments.maps["data"], graph.edges.version
        references, extent = graph.versions.references, graph.versions.extent
        calls: list[Call] = []
        outside: dict[int, int] = {}  # Each output's references from outside the unit.
        needed: set[int] = set()
        for task in members:
            ticket, end = tickets[task], tickets[task + 1]
            inputs = edge_version[edges[task] : edges[task + 1]].tolist()
            for version in inputs:
                if version in outside:
                    outside[version] -= 1
                else:
                    needed.add(version)
            for version in range(ticket + 1, end):
                outside[version] = references[version]
            data = arguments[positions[task] : positions[task + 1]]
            calls.append((kind[task], ticket, end - ticket - 1, data, inputs))
        checked = self.stored_anyway
        unstored = [v for v, count in outside.items() if not count and v not in checked]
        patience = max(_MIN_PATIENCE_SECONDS, 2 * seconds)
        sizes, producer = self._estimates.output_bytes, graph.versions.producer
        storing = {producer[v] for v, count in outside.items() if count} if any(sizes) else ()
        output_bytes = sum([sizes[kind[task]] for task in storing])
        plan = Plan(
            members, seconds, output_bytes, Body(calls, unstored, {}, {}, patience), {}, set()
        )
        inline_bytes = 0
        for version in needed:
            inline_bytes += self._locate(
                version,
                extent[version] if version > 0 else graph.blobs.extent[-version],
                plan,
                inline_bytes < _MAX_INLINE_BYTES,
            )
        return plan

    def _locate(self, version: int, extent: int, plan: Plan, may_inline: bool) -> int:
        """Tell the worker where an input is. Return the bytes that this adds inline."""
        versions, extents = self._graph.versions, self._graph.extents
        plan.read.add(extent)
        if version < 0:
            start, size, checksum = 0, extents.size[extent], extents.checksum[extent]
        else:
            start, size = versions.start[version], versions.size[version]
            checksum = versions.checksum[version]
            if size <= SMALL_BYTES and may_inline and extent in extents.cache:
                plan.body.inline[version] = extents.cache[extent][start : start + size]
                return size
        index = plan.fetched.setdefault(extent, len(plan.fetched))
        plan.body.places[version] = index, start, size, checksum
        return 0
