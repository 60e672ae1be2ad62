"""The life of a unit: sent, ran, stored on two nodes, recorded in the ledger.

A unit may read what another has only *ran*. It then commits only with or after that one, and is
squashed with it if that attempt is lost. So one attempt of each task becomes done, and it read only
attempts that are done. A unit in a ledger batch is never squashed: the append may have landed.
The lanes of a crew read from each other, so they enter one batch, or are squashed, together.

A unit enters a batch only while it has two holders. That knowledge may be old by the time the batch
arrives, if this process is paused, and nobody else repairs what the ledger lacks. So the heads
count the nodes' departures, and an append is conditional on that count. When one is refused, all
units are taken back, and each waits until two of its holders have answered a later ping.
"""

import heapq
from collections import Counter, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial

from tessel.master.columns import fill, gather
from tessel.master.copies import Copies, Pack
from tessel.master.graph import Graph
from tessel.master.hosts import Host
from tessel.master.ledger import Done, Ledger
from tessel.master.lineage import Lineage
from tessel.master.tables import DONE, RAN, WAITING
from tessel.wire.nodes import Extent, Ping, Ran
from tessel.wire.work import Outcome, Stored

_REPAIR_ATTEMPTS = 2  # After these, it is quicker to run the unit again than to keep trying.


class Stage(Enum):
    SENT = auto()
    RAN = auto()
    STORED = auto()
    RECORDING = auto()
    SQUASHED = auto()


@dataclass(eq=False, slots=True)
class Unit:
    tasks: list[int]
    number: int = 0
    host: Host | None = None
    cores: int = 0
    seconds: float = 0.0  #: Expected.
    pieces: int = 0  #: Of a bundle.
    expected_bytes: int = 0
    sent_at: float = 0.0
    fetched: Collection[int] = ()  #: The extents that its node was told to get.
    stage: Stage = Stage.SENT
    blockers: int = 0  #: Units that it read from, and that are not yet in a ledger batch.
    dependents: list["Unit"] = field(default_factory=list)
    #: If it is a lane: all that it is tied to, which commit or are squashed as one, and share this.
    crew: list["Unit"] = field(default_factory=list)
    failed: bool = False  #: Its last task did.
    cut: bool = False
    outcome: Outcome | None = None
    numbers: range = range(0)  #: Of its extents.
    extents: list[Extent] = field(default_factory=list)
    stored: list[Stored] = field(default_factory=list)
    mirroring: bool = False  #: Its node is still sending its extents to the partner.

    def join(self, other: "Unit") -> None:
        """Tie two lanes, and so all that they are tied to."""
        fewer, more = sorted((self.crew, other.crew), key=len)
        if fewer is not more:
            more += fewer
            for lane in fewer:
                lane.crew = more


@dataclass
class _Open:
    """A pack's units that are not yet done."""

    units: dict[Unit, None] = field(default_factory=dict)
    mirroring: deque[Unit] = field(default_factory=deque)
    mirrored: int = 0


class Commits:
    def __init__(self, graph: Graph, copies: Copies, ledger: Ledger, lineage: Lineage) -> None:
        self.on_cancel: Callable[[Unit], None] = lambda unit: None
        self.on_done: Callable[[Unit], None] = lambda unit: None
        self.executed = 0
        self._graph, self._copies, self._ledger, self._lineage = graph, copies, ledger, lineage
        self._makers: dict[int, Unit] = {}  # By extent, until the unit is done.
        self._open: dict[int, _Open] = {}  # By pack.
        self._unproven: dict[Unit, None] = {}
        self._recording: deque[tuple[Unit, list[int]]] = deque()  # Each with its revived tasks.
        self._pings: Counter[Host] = Counter()  # Unanswered.
        ledger.on_recorded = self._on_recorded
        copies.on_change = self._on_pack_change
        graph.extents.on_dead = self._on_dead

    def sent(self, unit: Unit, read: set[int]) -> None:
        for maker in {self._makers[extent]: None for extent in read if extent in self._makers}:
            if maker.crew is not unit.crew:
                _depend(unit, maker)

    def split(self, unit: Unit, count: int) -> Unit:
        """Return a unit's first tasks as a unit of their own, which the rest then follows."""
        head = Unit(unit.tasks[:count], host=unit.host, cores=unit.cores)
        del unit.tasks[:count]
        if unit.crew:  # No other lane has read from the rest.
            head.crew, unit.crew = unit.crew, []
            head.crew[head.crew.index(unit)] = head
        self.adopt(head)
        _depend(unit, head)
        return head

    def adopt(self, part: Unit) -> None:
        """Take in some of a sent unit's tasks. Only the graph says which makers they read from."""
        extent = self._graph.versions.extent
        self.sent(part, {extent[v] for t in part.tasks for v in self._graph.inputs(t) if v > 0})

    def excuse(self, unit: Unit) -> None:
        """A unit has run nothing, so its crew can commit without it."""
        crew, unit.crew = unit.crew, []
        if crew:
            crew.remove(unit)
        self.squash(unit)
        if crew:
            self._record_if_able(crew[0])

    def ran(self, unit: Unit, message: Ran) -> None:
        """Take in a unit's outputs. A unit that was squashed meanwhile only has them freed."""
        numbers = [self._copies.add_extent(extent) for extent in message.extents]
        unit.numbers, unit.extents = range(numbers[0], numbers[-1] + 1), message.extents
        unit.mirroring = True
        opened = self._open.get(message.pack) or self._open.setdefault(message.pack, _Open())
        opened.mirroring.append(unit)
        if unit.stage is Stage.SQUASHED:
            return
        unit.stage, unit.failed = Stage.RAN, message.outcome.failed
        opened.units[unit] = None
        self._makers.update(dict.fromkeys(numbers, unit))
        if message.small is not None:
            self._graph.extents.remember(numbers[0], message.small)
        fill(self._graph.tasks.state, unit.tasks, RAN)
        unit.outcome, unit.stored = message.outcome, message.outcome.stored
        if self._lineage.revived:
            self._check_revived(unit)
        self._place(unit)
        for waiting in list(self._unproven):
            self._record_if_able(waiting)

    def crashed(self, unit: Unit, detail: str) -> None:
        """A unit of one task has failed for good, with no outputs."""
        (task,) = unit.tasks
        if task in self._lineage.revived:
            self._lineage.give_up(task, detail)
        self._graph.crashes[task] = detail
        self._graph.tasks.state[task] = RAN
        unit.stage, unit.failed = Stage.STORED, True
        self._record_if_able(unit)

    def on_stored(self, pack: int, count: int) -> None:
        opened = self._open[pack]
        while opened.mirrored < count:
            opened.mirrored += 1
            unit = opened.mirroring.popleft()
            self._end_mirroring(unit)
            if unit.stage is Stage.RAN:
                unit.stage = Stage.STORED
                self._record_if_able(unit)

    def on_writer_lost(self, pack: Pack) -> None:
        """Whatever had not reached the partner is gone."""
        if pack.number in self._open:
            for unit in list(self._open[pack.number].mirroring):
                self.squash(unit)

    def take_back(self) -> None:
        """An append was refused. The units in it, and those behind it, are only stored again."""
        self._ledger.take_back()
        recording, self._recording = self._recording, deque()
        for unit, again in recording:
            unit.stage = Stage.STORED
            self._lineage.unvouch(again)
            for dependent in unit.dependents:
                dependent.blockers += 1
        self._pings = Counter({host: self._pings[host] + 1 for host in self._copies.hosts.values()})
        for host in self._pings:
            host.send(Ping())
        for number in list(self._open):
            if pack := self._copies.packs.get(number):
                self._on_pack_change(pack)
        for unit, _ in recording:
            self._record_if_able(unit)  # One that crashed has no pack.

    def on_pong(self, host: Host) -> None:
        self._pings[host] -= 1
        if not self._pings[host]:
            del self._pings[host]
            for pack in self._copies.packs_of(host):
                self._on_pack_change(pack)

    def squash(self, first: Unit) -> None:
        """Discard an attempt, and every attempt that read from it. Their tasks will run again."""
        graph, doomed, tasks = self._graph, [first], []
        while doomed:
            unit = doomed.pop()
            if unit.stage is Stage.SQUASHED:
                continue
            assert unit.stage is not Stage.RECORDING
            if unit.stage is Stage.SENT:
                self.on_cancel(unit)
            unit.stage = Stage.SQUASHED
            doomed += unit.dependents + unit.crew
            unit.crew.clear()
            tasks += unit.tasks
            self._unplace(unit)
            self._close(unit)
            if not unit.mirroring:
                self._release_extents(unit)
        for task in tasks:
            graph.crashes.pop(task, None)
            if task in self._lineage.revived:
                self._lineage.set_checked(task, False)
            graph.tasks.state[task] = WAITING
        for task in tasks:
            if graph.tasks.state[task] == WAITING:  # Or a failure has reached it just now.
                graph.requeue(task)

    def _check_revived(self, unit: Unit) -> None:
        lineage, versions = self._lineage, self._graph.versions
        if unit.failed and unit.tasks[-1] in lineage.revived:
            lineage.give_up(unit.tasks[-1], "failed")
        for version, _, _, _, checksum in unit.stored:
            lineage.check(version, checksum)
        # A report that was never lost stands.
        unit.stored = [stored for stored in unit.stored if not versions.extent[stored[0]]]
        for task in unit.tasks:
            if task in lineage.revived:
                lineage.set_checked(task, True)

    def _place(self, unit: Unit) -> None:
        graph, versions, first = self._graph, self._graph.versions, unit.numbers.start
        starts, sizes, checksums = versions.start, versions.size, versions.checksum
        references, extent, read = versions.references, versions.extent, versions.last_edge
        # What a failed task left is for the script alone, once the failure is certain.
        withheld = graph.tasks.ticket[unit.tasks[-1]] if unit.failed else graph.next_ticket
        placed = [0] * len(unit.numbers)
        for version, part, start, size, checksum in unit.stored:
            starts[version], sizes[version], checksums[version] = start, size, checksum
            if references[version] and version < withheld:
                extent[version] = first + part
                placed[part] += 1
                if read[version]:
                    graph.wake_readers(version)
        for number, count in enumerate(placed, first):
            graph.extents.references[number] += count

    def _unplace(self, unit: Unit) -> None:
        graph, versions = self._graph, self._graph.versions
        for version, *_ in unit.stored:
            if versions.extent[version] in unit.numbers:
                graph.extents.release(graph.withdraw(version))
            versions.size[version] = 0
            versions.checksum[version] = self._lineage.expected.get(version, 0)

    def _on_pack_change(self, pack: Pack) -> None:
        opened = self._open.get(pack.number)
        if opened is None:
            return
        if pack.sealed:
            while opened.mirroring:
                self._end_mirroring(opened.mirroring.popleft())
        for unit in list(opened.units):
            if unit not in opened.units or unit.stage is Stage.RECORDING:
                continue
            copies = min(len(pack.holders(extent.offset)) for extent in unit.extents)
            short = unit.stage is Stage.RAN or copies < 2
            if not copies or (short and pack.failures >= _REPAIR_ATTEMPTS):
                self.squash(unit)
            elif copies >= 2 and (pack.sealed or unit.stage is Stage.STORED):
                unit.stage = Stage.STORED
                self._record_if_able(unit)
        if pack.sealed and not opened.units:
            self._open.pop(pack.number, None)

    def _has_two_holders(self, unit: Unit) -> bool:
        if not unit.extents:
            return True
        pack, pings = self._copies.packs[unit.extents[0].pack], self._pings
        heard = [lacks for host, lacks in pack.copies.items() if host not in pings]
        if not any(heard):
            return len(heard) >= 2
        return all(sum(e.offset not in lacks for lacks in heard) >= 2 for e in unit.extents)

    def _end_mirroring(self, unit: Unit) -> None:
        unit.mirroring = False
        if unit.stage is Stage.SQUASHED:
            self._release_extents(unit)

    def _record_if_able(self, first: Unit) -> None:
        able = [first]
        while able:
            unit = able.pop()
            together = unit.crew or [unit]
            if not all(map(self._may_record, reversed(together))):
                continue
            if not self._lineage.may_commit(unit.tasks):
                self._unproven[unit] = None
                continue
            for unit in together:  # No lane has a revived task.
                self._record(unit)
                for dependent in unit.dependents:
                    dependent.blockers -= 1
                able += unit.dependents

    def _may_record(self, unit: Unit) -> bool:
        return unit.stage is Stage.STORED and not unit.blockers and self._has_two_holders(unit)

    def _record(self, unit: Unit) -> None:
        unit.stage = Stage.RECORDING
        self._unproven.pop(unit, None)
        batch, lineage, columns = self._ledger.batch, self._lineage, self._graph.tasks
        tasks, again, redone = unit.tasks, [], []
        if revived := lineage.revived:
            again = [task for task in tasks if task in revived]
            redone = lineage.vouch(again)
            tasks = [task for task in tasks if task not in revived]
        fingerprints = gather(columns.fingerprint, tasks)
        if unit.failed:
            fingerprints[-1] = 0
        places = gather(columns.ticket, tasks), gather(columns.ticket, tasks, 1)
        batch.units.append(
            Done(
                tasks, fingerprints, *places, redone, unit.numbers.start, unit.extents, unit.stored
            )
        )
        self._recording.append((unit, again))

    def _on_recorded(self, count: int) -> None:
        for _ in range(count):
            self._done(*self._recording.popleft())

    def _done(self, unit: Unit, redone: list[int]) -> None:
        self._close(unit)
        unit.dependents, unit.crew = [], []
        graph, versions = self._graph, self._graph.versions
        done = unit.tasks[:-1] if unit.failed else unit.tasks
        graph.finish(done)
        self.executed += len(unit.tasks)
        graph.leave_window(sorted(set(done).difference(redone)) if redone else done)
        if unit.failed:
            self._fail(unit)
        for ticket in unit.outcome.reports if unit.outcome else ():
            task = versions.producer[ticket]
            if graph.tasks.state[task] == DONE and task not in redone:
                heapq.heappush(graph.reporting, task)
        for task in redone:
            self._lineage.finished(task)
        self._release_extents(unit)
        self.on_done(unit)
        for task in done if unit.cut else redone:
            self._remake_if_needed(task)

    def _fail(self, unit: Unit) -> None:
        graph, versions = self._graph, self._graph.versions
        graph.fail(unit.tasks[-1])
        for version, part, *_ in unit.stored:
            if versions.producer[version] == unit.tasks[-1] and versions.references[version]:
                versions.extent[version] = unit.numbers[part]
                graph.extents.references[unit.numbers[part]] += 1

    def _remake_if_needed(self, task: int) -> None:
        """An output that the unit had no reason to store may have gained a reader since."""
        graph = self._graph
        for version in graph.outputs(task):
            if not graph.versions.extent[version] and any(
                graph.tasks.state[reader] < RAN for reader in graph.readers(version)
            ):
                self._lineage.need(version)

    def _close(self, unit: Unit) -> None:
        self._unproven.pop(unit, None)
        for extent in unit.numbers:
            self._makers.pop(extent, None)
        if unit.extents and (opened := self._open.get(unit.extents[0].pack)):
            opened.units.pop(unit, None)
            number = unit.extents[0].pack
            if not (opened.units or opened.mirroring) and self._copies.packs[number].sealed:
                del self._open[number]

    def _release_extents(self, unit: Unit) -> None:
        for extent in unit.numbers:
            self._graph.extents.release(extent)

    def _on_dead(self, extent: int) -> None:
        self._ledger.batch.freed.append(extent)
        self._ledger.then(partial(self._copies.free, extent))


def _depend(unit: Unit, maker: Unit) -> None:
    maker.dependents.append(unit)
    unit.blockers += maker.stage is not Stage.RECORDING
