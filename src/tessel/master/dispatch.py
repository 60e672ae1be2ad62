"""Sending ready tasks to nodes, and dealing with units that come back."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import chain, filterfalse

import msgspec

from tessel.master.columns import gather
from tessel.master.commits import Commits, Stage, Unit
from tessel.master.copies import Copies
from tessel.master.crews import Crews
from tessel.master.estimates import Estimates
from tessel.master.graph import Graph
from tessel.master.hosts import Host
from tessel.master.lineage import Lineage
from tessel.master.placement import Placement, describe_shortfall, weight
from tessel.master.ready import ReadyQueue
from tessel.master.space import Space
from tessel.master.tables import READY, SENT, WAITING
from tessel.master.units import Plan, Planner
from tessel.master.writers import Writers
from tessel.wire.nodes import Cancel, Cause, Crew, Ran, Returned, Run, Split
from tessel.wire.work import Define, Outcome

#: A worker that is killed from outside costs its task no retry. But the kernel's out-of-memory
#: killer looks the same, so a task that is killed this often has failed.
MAX_KILLS = 8
_CHEAP_TO_MOVE_BYTES = 256 * 1024
_encode = msgspec.msgpack.Encoder().encode


class Dispatcher:
    def __init__(
        self, graph: Graph, copies: Copies, writers: Writers, commits: Commits, lineage: Lineage
    ) -> None:
        self._graph, self._copies, self._writers = graph, copies, writers
        self._commits, self._lineage = commits, lineage
        self.estimates = Estimates()
        self.ready = ReadyQueue(graph, self.estimates)
        self.placement = Placement()
        self.units: dict[int, Unit] = {}  #: Those that nodes have.
        self.notify: Callable[[str], None] = lambda text: None
        self.space = Space(copies)
        self._planner = Planner(graph, self.ready, self.estimates)
        self._planner.stored_anyway = lineage.expected
        self._crews = Crews(graph, self.estimates, self._planner, self.placement, self.units)
        self._next_number = 1
        self._failures: Counter[int] = Counter()
        self._kills: Counter[int] = Counter()
        self._recalled: set[int] = set()
        self._measured: set[int] = set()
        commits.on_cancel = self._cancel

    def add_kind(self) -> None:
        self.estimates.add_kind()
        self._planner.add_kind()

    def dispatch(self, now: float, *, urgent: bool) -> None:
        graph, placement = self._graph, self.placement
        if not placement.cores:
            return
        self.ready.refresh(now, placement.cores)
        allowed_crew = not (self.space.tight or self._lineage.revived)
        if lanes := self._crews.advance(now, allowed=allowed_crew):
            self._send_crew(lanes, now, urgent)
        limit = self._crews.load_limit() if graph.ready_count else 0
        while placement.takes(graph.ready_count) and placement.load < limit:
            task = self.ready.first()
            tight = self.space.tight
            if tight and not self._pays_its_way(task):
                # All progress may hang on the oldest task, or on one that is being made again.
                task = task if self._lineage.revived and not self.units else graph.settled()
            allowed = placement.fitting(graph.kinds[graph.tasks.kind[task]])
            if not allowed or graph.tasks.state[task] != READY:
                return
            plan = self._planner.plan(
                task, placement, single=tight, bundled=allowed_crew and not tight
            )
            if self._locate(plan):
                self._crews.count(plan)
                self._send(plan, self._book(plan, self._choose(plan, allowed), now), urgent)
            else:
                self._park(plan, now)
        if not graph.ready_count:
            placement.rebalance(now)

    def on_split(self, host: Host, message: Split) -> None:
        bundle = self.units.get(message.bundle)
        if bundle is None:
            host.send(Cancel(message.unit))
            return
        tasks = list(map(self._graph.versions.producer.__getitem__, message.tickets))
        each = bundle.cores // bundle.pieces
        unit = self.units[message.unit] = Unit(tasks, message.unit, host, each)
        unit.sent_at, unit.seconds, unit.fetched = bundle.sent_at, bundle.seconds, bundle.fetched
        self._commits.adopt(unit)
        bundle.tasks = list(filterfalse(set(tasks).__contains__, bundle.tasks))
        bundle.pieces -= message.pieces
        bundle.cores -= each * message.pieces
        host.bundled -= each * message.pieces
        self.placement.charge(host, each - each * message.pieces)  # Several have all ended.
        if not bundle.pieces:
            self._retire(bundle)
            bundle.stage = Stage.SQUASHED

    def on_ran(self, host: Host, message: Ran) -> None:
        self._writers.wrote(host, message.extents)
        outcome, unit = message.outcome, self.units.get(message.unit)
        if unit is None:  # It was cancelled, but its outputs are in the pack all the same.
            self._commits.ran(Unit([], stage=Stage.SQUASHED), message)
            return
        unrun = unit.tasks[outcome.count + outcome.continuing :]
        del unit.tasks[outcome.count + outcome.continuing :]
        unit.cut |= bool(unrun)
        for task in unrun:
            self._graph.tasks.state[task] = WAITING
        waited = bool(unit.crew)
        if not outcome.continuing:
            self._retire(unit)
            if not unit.tasks:
                self._commits.excuse(unit)
        elif outcome.count:
            unit = self._commits.split(unit, outcome.count)
        else:
            unit = Unit([], stage=Stage.SQUASHED)
        self.estimates.learn(gather(self._graph.tasks.kind, unit.tasks), outcome, waited=waited)
        if len(message.extents) > 1:
            self.estimates.learn_sizes(self._graph, outcome)
        if outcome.failed and (self._lost_input(unit, outcome) or self._may_retry(unit.tasks[-1])):
            self._planner.alone.add(unit.tasks[-1])
            self._commits.squash(unit)
        self._commits.ran(unit, message)
        for task in unrun:
            if self._graph.tasks.state[task] == WAITING:
                self._graph.requeue(task)

    def on_returned(self, host: Host, message: Returned, now: float) -> None:
        unit = self.units.get(message.unit)
        if unit is None:
            return
        self._retire(unit)
        first = unit.tasks[0]
        if message.cause is Cause.RECALLED:
            self._recalled.add(first)
            self._commits.excuse(unit)
        elif message.cause in (Cause.NO_INPUT, Cause.FULL):
            host.bench(now)
            for extent in unit.fetched:
                if self._graph.extents[extent] == message.missing:
                    self.doubt(extent)
        elif len(unit.tasks) > 1:
            # Nobody is blamed until the culprit has been found alone. A kill from outside is
            # usually nobody's fault, so the tasks are parted only when it happens again.
            if message.cause is Cause.CRASHED or self._kills[first]:
                self._planner.alone.update(unit.tasks)
            self._kills[first] = 1
        elif message.cause is Cause.KILLED:
            self._kills[first] += 1
            if self._kills[first] >= MAX_KILLS:
                detail = f"{message.detail} {MAX_KILLS} times, probably for lack of memory"
                self._commits.crashed(unit, detail)
                return
        elif not self._may_retry(first):
            self._commits.crashed(unit, message.detail)
            return
        self._commits.squash(unit)

    def doubt(self, extent: int) -> None:
        """Have an extent's copies checked, which is possible once its pack is sealed."""
        self._copies.doubt(extent)
        self._writers.seal(self._graph.extents.pack[extent])

    def abandon(self, host: Host) -> None:
        """Run elsewhere whatever the host has."""
        for unit in [unit for unit in self.units.values() if unit.host is host]:
            self._commits.squash(unit)

    def _pays_its_way(self, task: int) -> bool:
        """Whether a task frees at least as much space as it is likely to take."""
        kind, freed = self._graph.tasks.kind[task], self.ready.frees(task)[0]
        known = self.estimates.samples[kind] > 0
        return freed >= self.estimates.output_bytes[kind] and (known or freed > 0)

    def _lost_input(self, unit: Unit, outcome: Outcome) -> bool:
        """Whether the unit's last task read a version that wasn't stored, as its next try must."""
        producer, stored = self._graph.versions.producer, {entry[0] for entry in outcome.stored}
        inputs = set(self._graph.inputs(unit.tasks[-1])) - stored
        return not set(unit.tasks).isdisjoint(producer[v] for v in inputs if v > 0)

    def _may_retry(self, task: int) -> bool:
        self._failures[task] += 1
        return self._failures[task] <= self._graph.kinds[self._graph.tasks.kind[task]].retries

    def _locate(self, plan: Plan) -> bool:
        self._planner.locate(plan)
        return all(map(self._copies.reachable, plan.fetched))

    def _send_crew(self, plans: list[Plan], now: float, urgent: bool) -> None:
        if not all(map(self._locate, plans)):
            self._crews.disband(now)
            return
        idle, sizes = self.placement.idle, self._graph.extents.size
        crew: list[Unit] = []
        for plan in plans:
            host = crew[-1].host if crew else None  # Neighbours are the likeliest to feed it.
            if host not in idle or any(sizes[e] > _CHEAP_TO_MOVE_BYTES for e in plan.fetched):
                host = self._choose(plan, idle)
            crew.append(self._book(plan, host, now))
            crew[-1].crew = [crew[-1]]
        addresses = [unit.host.member.address for unit in crew if unit.host]
        for plan, unit in zip(plans, crew, strict=True):
            lane = plan.body.lane
            assert lane is not None
            for source in lane.sources:
                unit.join(crew[source])
            mates = {n: addresses[n] for n in chain(lane.sources, *lane.readers.values())}
            self._send(plan, unit, urgent, Crew(crew[0].number, mates, plan.body.seconds))
        self._crews.sent(crew, now)

    def _choose(self, plan: Plan, allowed: dict[Host, None]) -> Host:
        graph, copies, first = self._graph, self._copies, plan.tasks[0]
        largest = max(plan.fetched, key=graph.extents.size.__getitem__, default=0)
        size = graph.extents.size[largest]
        if first in self._recalled:  # It has waited for its inputs' node long enough.
            self._recalled.remove(first)
            size = 0
        near = partial(copies.nearby, largest)
        return self.placement.choose(allowed, near, size, plan.seconds)

    def _book(self, plan: Plan, host: Host, now: float) -> Unit:
        graph, first = self._graph, plan.tasks[0]
        kind = graph.tasks.kind[first]
        prepared = self._writers.prepare(host, now)
        assert prepared, "a host is usable only while it could have a partner"
        if kind not in self._measured:
            self._measured.add(kind)
            if shortfall := describe_shortfall(graph.kinds[kind], host):
                self.notify(f"{graph.describe(first)} {shortfall}, so it gets a whole node")
        for number in set(gather(graph.tasks.kind, plan.tasks)) - host.kinds:
            host.kinds.add(number)
            host.send(Define(number, graph.kinds[number]))
        unit = Unit(plan.tasks, self._next_number, host, weight(graph.kinds[kind], host))
        if plan.pieces:
            unit.pieces, unit.cores = len(plan.pieces), unit.cores * len(plan.pieces)
            host.bundled += unit.cores
        self._next_number += 1 + unit.pieces
        self.units[unit.number], unit.sent_at, unit.fetched = unit, now, plan.fetched
        self.placement.charge(host, unit.cores)
        unit.seconds, unit.expected_bytes = plan.seconds, plan.output_bytes
        self.space.expected_bytes += unit.expected_bytes
        self._commits.sent(unit, plan.read)
        return unit

    def _send(self, plan: Plan, unit: Unit, urgent: bool, crew: Crew | None = None) -> None:
        assert unit.host is not None
        wants = [self._copies.want(extent, unit.host) for extent in plan.fetched]
        kind = self._graph.tasks.kind[plan.tasks[0]]
        urgent = urgent or self.ready.awaited in plan.tasks
        seconds, body = plan.seconds if self.estimates.samples[kind] else 0, _encode(plan.body)
        unit.host.send(Run(unit.number, kind, wants, body, urgent, crew, plan.pieces, seconds))

    def _park(self, plan: Plan, now: float) -> None:
        graph = self._graph
        extent = graph.versions.extent
        absent = {number for number in plan.fetched if not self._copies.reachable(number)}
        for task in plan.tasks:
            lost = [v for v in graph.inputs(task) if v in plan.body.places and v > 0]
            lost = [version for version in lost if extent[version] in absent]
            for index, version in enumerate(lost):
                self._lineage.await_extent(extent[version], version, now, 0 if index else task)
            if not lost and graph.tasks.state[task] == SENT:
                graph.requeue(task)

    def _cancel(self, unit: Unit) -> None:
        if unit.number in self.units and unit.host:
            self._retire(unit)
            unit.host.send(Cancel(unit.number))

    def _retire(self, unit: Unit) -> None:
        assert unit.host is not None
        del self.units[unit.number]
        unit.host.bundled -= unit.cores if unit.pieces else 0
        self.placement.charge(unit.host, -unit.cores)
        self.space.expected_bytes -= unit.expected_bytes
