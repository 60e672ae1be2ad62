"""The job's tasks and versions, and the read-after-write edges between them.

A version is available as soon as its task has run, before it is done, so readers start without
waiting for copies or the ledger. It can become unavailable again, when that attempt is squashed or
every copy is lost. Each unfinished task counts its unavailable inputs, and is ready at zero.

Failure flows the same way: a failed task's outputs count as settled, and a reader whose inputs have
all settled fails with the earliest cause among them, as the sequential run would have.
"""

import heapq
import operator
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate, chain, repeat

import msgspec
import xxhash

from tessel.master.blobs import Blobs
from tessel.master.columns import fill, gather, runs, write
from tessel.master.extents import Extents
from tessel.master.tables import DONE, FAILED, READY, WAITING, Arguments, Edges, Tasks, Versions
from tessel.wire.script import window_cost
from tessel.wire.work import Kind

_UNSETTLED = re.compile(b"[^%c%c]" % (DONE, FAILED))
_encode = msgspec.msgpack.Encoder().encode

Submission = tuple[int, int, bytes, list[int], int]
Skips = Callable[[int, list[int]], bool]


class Graph:
    def __init__(self, extents: Extents, blobs: Blobs) -> None:
        self.tasks, self.versions, self.edges = Tasks(), Versions(), Edges()
        self.arguments = Arguments()
        self.extents, self.blobs = extents, blobs
        self.kinds: list[Kind] = []
        self.sites: list[str] = []
        self.count = 1  #: The next task's number.
        self.tasks.ticket[1] = self.tasks.edges[1] = 1
        self.unfinished: list[int] = []  #: Tasks, by kind.
        self.ready_count = 0
        self.skipped = self.failed = 0
        self.released = 0  #: Bytes of the window.
        self.reporting: list[int] = []  #: A heap of the tasks that printed or failed.
        self.crashes: dict[int, str] = {}
        #: Versions that lineage made again with no checksum to compare, and in which epoch.
        self.remade: dict[int, int] = {}
        self._settled = 1

        #: Called when a task becomes ready, other than by being submitted.
        self.on_ready: Callable[[int], None] = lambda task: None
        #: Called when a ready task gets a successor.
        self.on_chained: Callable[[int], None] = lambda task: None
        #: Called when a new task reads a version that was freed or never stored.
        self.on_gone: Callable[[int], None] = lambda version: None
        #: Called when a skipped task read a version that has been remade since.
        self.on_unproven: Callable[[int], None] = lambda task: None
        #: While an earlier run's records go on: given a batch's rows and fingerprints before they
        #: replace those records, it returns a test of whether a call with its inputs is done.
        self.recorded: Callable[[range, list[int]], Skips | None] | None = None

    @property
    def next_ticket(self) -> int:
        return self.tasks.ticket[self.count]

    def define(self, kind: Kind) -> None:
        self.kinds.append(kind)
        self.unfinished.append(0)

    def inputs(self, task: int) -> list[int]:
        edges = self.tasks.edges
        return self.edges.version[edges[task] : edges[task + 1]].tolist()

    def outputs(self, task: int) -> range:
        return range(self.tasks.ticket[task] + 1, self.tasks.ticket[task + 1])

    def readers(self, version: int) -> Iterator[int]:
        """Yield a task for each time that it reads the version."""
        edge, tasks, previous = (
            self.versions.last_edge[version],
            self.edges.task,
            self.edges.previous,
        )
        while edge:
            yield tasks[edge]
            edge = previous[edge]

    def describe(self, task: int) -> str:
        return f"{self.kinds[self.tasks.kind[task]].name} ({self.sites[self.tasks.site[task]]})"

    def settled(self) -> int:
        """Return the first task that is neither done nor failed."""
        found = _UNSETTLED.search(self.tasks.maps["state"], self._settled, self.count)
        self._settled = found.start() if found else self.count
        return self._settled

    def submit(self, calls: list[Submission]) -> None:
        if not calls:
            return
        rows = range(self.count, self.count + len(calls))
        kinds, sites, arguments, inputs, outputs = zip(*calls, strict=True)
        tickets = self._describe(kinds, sites, arguments, inputs, outputs)
        # A blob's number can vary with garbage collection, so its content stands for it.
        named = self.blobs.name(inputs) if min(chain(*inputs), default=0) < 0 else inputs
        meanings = map(_encode, zip(arguments, named, tickets, outputs, strict=False))
        digests = [self.kinds[kind].digest for kind in kinds]
        fingerprints = list(map(xxhash.xxh3_64_intdigest, meanings, digests))
        done = self.recorded(rows, fingerprints) if self.recorded else None
        write(self.tasks.fingerprint, rows.start, fingerprints)
        self.assign_versions(rows, tickets)
        fill(self.versions.references, range(tickets[0], tickets[-1]), 1)
        self.count = rows.stop
        for kind, count in Counter(kinds).items():
            self.unfinished[kind] += count
        if done is None and not any(inputs):
            fill(self.tasks.state, rows, READY)
            self.ready_count += len(rows)
            return
        skipped = []
        for task, read in zip(rows, inputs, strict=True):
            if done and done(task, read):
                self._skip(task, read)
                skipped.append(task)
            else:
                self._await_inputs(task, read)
        self.skipped += len(skipped)
        self.leave_window(skipped)

    def assign_versions(self, rows: Sequence[int], tickets: list[int]) -> None:
        """Make each of a run of tasks the producer of the versions up to the next ticket."""
        owners = map(repeat, rows, map(operator.sub, tickets[1:], tickets))
        write(self.versions.producer, tickets[0], chain.from_iterable(owners))

    def wake_readers(self, version: int) -> None:
        """A version has become available."""
        edge = self.versions.last_edge[version]
        while edge:
            task, edge = self.edges.task[edge], self.edges.previous[edge]
            if self.tasks.state[task] < DONE:
                self.tasks.waiting[task] -= 1
                if self.tasks.state[task] == WAITING:
                    self.requeue(task)

    def withdraw(self, version: int) -> int:
        """Make a version unavailable. Return its extent, whose reference passes to the caller."""
        state = self.tasks.state
        for task in self.readers(version):
            if state[task] < DONE:
                self.tasks.waiting[task] += 1
                if state[task] == READY:
                    state[task] = WAITING
                    self.ready_count -= 1
        extent, self.versions.extent[version] = self.versions.extent[version], 0
        return extent

    def requeue(self, task: int) -> None:
        """Give a task that is in no unit the state that its inputs call for."""
        tasks = self.tasks
        if tasks.waiting[task]:
            tasks.state[task] = WAITING
        elif tasks.cause[task]:
            self.fail(task)
        else:
            tasks.state[task] = READY
            self.ready_count += 1
            self.on_ready(task)

    def release(self, versions: list[int]) -> None:
        """Drop one reference to each version or blob."""
        references, extent = self.versions.references, self.versions.extent
        for version in versions:
            if version < 0:
                self.blobs.release(version)
                continue
            references[version] -= 1
            if not references[version] and extent[version]:
                self.extents.release(extent[version])
                extent[version] = 0

    def finish(self, finished: list[int]) -> None:
        """The ledger has these tasks, which are in program order."""
        fill(self.tasks.state, finished, DONE)
        kinds = gather(self.tasks.kind, finished)
        for kind in set(kinds):
            self.unfinished[kind] -= kinds.count(kind)
        for run in runs(finished):
            edges = self.tasks.edges
            self.release(self.edges.version[edges[run.start] : edges[run.stop]].tolist())

    def fail(self, first: int) -> None:
        """Fail a task, and whatever then waits for nothing else.

        Their inputs are kept: the job's next run will try them again.
        """
        tasks = self.tasks
        if not tasks.cause[first]:
            tasks.cause[first] = first
            self.failed += 1
            heapq.heappush(self.reporting, first)
        failing = [first]
        for task in failing:
            tasks.state[task] = FAILED
            self.unfinished[tasks.kind[task]] -= 1
            self.release([version for version in self.inputs(task) if version < 0])
            for version in self.outputs(task):
                for reader in self.readers(version):
                    self._taint(reader, tasks.cause[task])
                    tasks.waiting[reader] -= 1
                    if not tasks.waiting[reader] and tasks.state[reader] == WAITING:
                        failing.append(reader)
        self.leave_window(sorted(failing))

    def cost(self, first: int, end: int) -> int:
        """Return what a run of tasks takes of the window."""
        arguments, edges, ticket = self.tasks.arguments, self.tasks.edges, self.tasks.ticket
        outputs = ticket[end] - ticket[first] - (end - first)
        inputs = edges[end] - edges[first]
        return window_cost(arguments[end] - arguments[first], inputs, outputs, end - first)

    def leave_window(self, leaving: list[int]) -> None:
        """Give back the room of tasks, which are in program order."""
        for run in runs(leaving):
            self.released += self.cost(run.start, run.stop)

    def _describe(
        self,
        kinds: Sequence[int],
        sites: Sequence[int],
        arguments: Sequence[bytes],
        inputs: Sequence[list[int]],
        outputs: Sequence[int],
    ) -> list[int]:
        """Write down what the next calls are. Return their tickets, and the one after."""
        tasks, first = self.tasks, self.count
        tickets = list(accumulate([count + 1 for count in outputs], initial=tasks.ticket[first]))
        positions = list(accumulate(map(len, arguments), initial=tasks.arguments[first]))
        edges = list(accumulate(map(len, inputs), initial=tasks.edges[first]))
        tasks.reserve(first + len(tickets))
        self.versions.reserve(tickets[-1])
        self.edges.reserve(edges[-1])
        self.arguments.reserve(positions[-1])
        self.arguments.data[positions[0] : positions[-1]] = b"".join(arguments)
        write(self.edges.version, edges[0], chain.from_iterable(inputs))
        write(tasks.kind, first, kinds)
        write(tasks.site, first, sites)
        write(tasks.ticket, first, tickets)
        write(tasks.arguments, first, positions)
        write(tasks.edges, first, edges)
        return tickets

    def _skip(self, task: int, inputs: list[int]) -> None:
        for edge, version in enumerate(inputs, self.tasks.edges[task]):
            if version > 0:
                self._link(edge, task, version)
        self.tasks.state[task] = DONE
        self.unfinished[self.tasks.kind[task]] -= 1
        if self.versions.size[self.tasks.ticket[task]]:
            heapq.heappush(self.reporting, task)
        if self.remade and any(self.remade.get(v, 0) > self.tasks.epoch[task] for v in inputs):
            self.on_unproven(task)

    def _link(self, edge: int, task: int, version: int) -> None:
        edges, last_edge = self.edges, self.versions.last_edge
        edges.task[edge], edges.previous[edge] = task, last_edge[version]
        last_edge[version] = edge

    def _await_inputs(self, task: int, inputs: list[int]) -> None:
        tasks, versions = self.tasks, self.versions
        state, depth = tasks.state, tasks.depth
        missing = parent = 0
        gone = []
        for edge, version in enumerate(inputs, tasks.edges[task]):
            if version < 0:
                self.blobs.acquire(version)
                continue
            self._link(edge, task, version)
            versions.references[version] += 1
            producer = versions.producer[version]
            if state[producer] == FAILED:
                self._taint(task, tasks.cause[producer])
            elif not versions.extent[version]:
                missing += 1
                if state[producer] == DONE:
                    gone.append(version)
                elif not parent or depth[producer] > depth[parent]:
                    parent = producer
        if missing:
            tasks.waiting[task] = missing
        elif tasks.cause[task]:
            self.fail(task)
        else:
            state[task] = READY
            self.ready_count += 1
        if parent:
            self._extend_strand(parent, task)
        for version in gone:
            self.on_gone(version)

    def _extend_strand(self, parent: int, task: int) -> None:
        tasks = self.tasks
        kind, sibling = tasks.kind, tasks.successor[parent]
        if sibling and kind[sibling] == kind[task]:
            return  # A fan-out: the task starts a strand of its own.
        if not sibling or kind[task] == kind[parent]:
            tasks.successor[parent] = task
        strand = tasks.strand[task] = tasks.strand[parent] or parent
        depth = tasks.depth[task] = tasks.depth[parent] + 1
        if depth > tasks.reach[strand]:
            tasks.reach[strand] = depth
        if tasks.state[parent] == READY:
            self.on_chained(parent)

    def _taint(self, task: int, cause: int) -> None:
        self.tasks.cause[task] = min(cause, self.tasks.cause[task] or cause)
