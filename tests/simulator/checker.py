"""The invariants, judged from what workers computed, what disks hold and what the ledger says."""

import contextlib
from collections import defaultdict

from tessel.master.ledger import read_batches
from tessel.master.tables import DONE, FAILED, READY, WAITING
from tessel.store.parts import checksum
from tessel.wire.script import Report
from tests.simulator.program import LARGE_BYTES


class Checker:
    def __init__(self, world):
        self._world = world
        self.data_destroyed = False  # Faults have taken every copy of something.
        self.edited = False
        self.live = {}  # Extents by number, as the ledger has them.
        self._by_pack = defaultdict(dict)
        self._holders = defaultdict(set)  # Drives that have ever synced each extent.
        self._provenance = {}  # By checksum: the versions read and made by the attempt.
        self._truth = {}  # Checksums by version, for done attempts.
        self._done = {}  # Fingerprints by ticket.
        self._failed = set()
        self._places = {}
        self._pieces = []
        self._run = self._expected = None
        self._erased = set()
        self._harmed = set()  # Extents of which a fault has taken a synced copy.
        self._hidden = defaultdict(set)  # The same, by drive, while the heads can't know of it.
        self._rotten = defaultdict(set)  # Those that no departure gives away.
        self._epochs = {}  # Of the run that recorded each ticket.

    @property
    def _redoing(self):
        """Whether done tasks have a reason to run again, and their old outputs to go."""
        return self.edited or self.data_destroyed

    def opened(self, run):
        self._run, self._pieces = run, []
        run.expected_values = run.program.sequential()
        for ticket in self._failed:  # Failed tasks are tried again, and may differ.
            for version in range(ticket, ticket + 1 + len(run.program.calls[ticket].sizes)):
                self._truth.pop(version, None)
        self._failed = set()

    def attempted(self, ticket, versions, read, made):
        touched = [*zip(versions, read, strict=True), *enumerate(made, ticket + 1)]
        facts = [(version, checksum(value)) for version, value in touched if version > 0]
        for version, value in enumerate(made, ticket + 1):
            self._provenance[version, checksum(value)] = facts

    def synced(self, drive, extents):
        for extent in extents:
            if self._has(drive, extent):
                self._holders[extent].add(drive)

    def erased(self, pack):
        if not self._erased:
            self._world.clock.after(0, self._check_erased)
        self._erased.add(pack)

    @contextlib.contextmanager
    def damaging(self, drive, running=False):
        """A fault changes a disk."""
        before = [extent for extent in self._holders if self._has(drive, extent)]
        yield
        harmed = [extent for extent in before if not self._has(drive, extent)]
        self._harmed.update(harmed)
        (self._rotten if running else self._hidden)[drive].update(harmed)
        self.data_destroyed |= any(not self.copies(extent) for extent in self.live.values())

    def noticed(self, drive):
        self._hidden.pop(drive, None)

    def copies(self, extent):
        return sum(self._has(drive, extent) for drive in self._holders[extent])

    def _has(self, drive, extent):
        return drive.has(self._run.job.id, extent, extent.size >= LARGE_BYTES)

    def appended(self, job, entry):
        assert job.epoch == self._run.job.epoch, "a master that was replaced wrote to the ledger"
        self._pieces.append(entry)
        for batch in read_batches(self._pieces):
            self._pieces = []
            for unit in batch.units:
                self._recorded(unit)
            for unit in batch.units:  # A batch counts whole or not at all.
                self._check_inputs(unit)
            for number in batch.freed:
                self._freed(number)

    def delivered(self, run, version, value):
        expected = run.expected_values[version]
        if isinstance(expected, int):
            assert isinstance(value, Report) and value.failed and value.ticket == expected
        elif run.program.varies and version > 0:
            assert checksum(value) == self._truth.get(version), "a sync saw what is not done"
        else:
            assert value == expected, "a sync differs from the sequential run"

    def finished(self, run):
        values, calls = run.expected_values, run.program.calls
        wanted = [t for t, c in calls.items() if values[t] == t or (c.prints and not values[t])]
        assert [report.ticket for report in run.reports] == wanted, "reports are out of order"
        for report in run.reports:
            assert report.data == b"report %d" % report.ticket or (report.crash and report.failed)

    def settled(self, run):
        """Long after the faults: everything live has two copies, and nothing else takes space."""
        sizes, nodes = 0, self._world.nodes.values()
        one_machine = len({node.member.machine for node in nodes}) == 1
        cramped = self._world.store_bytes < 10**9
        for extent in self.live.values():
            assert self.copies(extent) >= 2 or (self.data_destroyed and not self.copies(extent))
            sizes += extent.size
            holders = [n for n in nodes if self._has(n.drive, extent)]
            spread = len({node.member.machine for node in holders}) > 1
            assert spread or not holders or one_machine or cramped, "all copies are on one machine"
        failing = any(call.raises for call in run.program.calls.values())
        for version, number in self._places.items():
            if number in self.live and self.live[number].size > 1024 and not failing:
                alone = list(self._places.values()).count(number) == 1
                assert not alone or version not in run.dropped - run.synced, (
                    "a dead version is kept"
                )
        if not failing:
            for node in self._world.nodes.values():
                blobs = sum(len(item) for step, item in run.program.steps if step == "put")
                assert node.node.status().stored_bytes <= sizes + blobs, "a node keeps garbage"

    def inspect(self, master):
        """Check the master's counters against the graph, now and then."""
        if self._world.random.random() > 20 / (200 + master.graph.count):
            return
        graph, ready = master.graph, 0
        tasks, versions = graph.tasks, graph.versions
        for task in range(1, graph.count):
            state = tasks.state[task]
            if state < DONE:
                missing = sum(
                    v > 0 and not versions.extent[v] and tasks.state[versions.producer[v]] != FAILED
                    for v in graph.inputs(task)
                )
                assert tasks.waiting[task] == missing
                assert (state == WAITING) <= bool(missing) and (state == READY) <= (not missing)
                ready += state == READY
        assert ready == graph.ready_count

    def _recorded(self, unit):
        for number, extent in enumerate(unit.extents, unit.first_extent):
            assert len(self._holders[extent]) >= 2, "a task is done with fewer than two copies"
            unknown = (*self._hidden.values(), *self._rotten.values())
            believed = self.copies(extent) + sum(extent in harmed for harmed in unknown)
            assert believed >= 2, "a copy was known to have gone before done"
            self.live[number] = self._by_pack[extent.pack][number] = extent
            self.data_destroyed |= not self.copies(extent) and extent in self._harmed
        assert not unit.redone or self._redoing, "a done task ran again"
        for fingerprint, ticket in zip(unit.fingerprints, unit.tickets, strict=True):
            assert self.edited or ticket not in self._done, "a task is done twice"
            assert self._epochs.get(ticket) != self._run.job.epoch, "done twice in one run"
            self._epochs[ticket] = self._run.job.epoch
            if fingerprint:
                self._done[ticket] = fingerprint
            else:
                self._failed.add(ticket)
        for ticket, end in zip(unit.tickets, unit.ends, strict=True):
            for version in range(ticket, end):  # What an earlier record stored is not this one's.
                self._places.pop(version, None)
        for version, part, _, _, value in unit.stored:
            self._places[version] = unit.first_extent + part
            if self._run.program.varies and version not in self._run.program.calls:
                self._accept(version, value)

    def _check_inputs(self, unit):
        for ticket in unit.tickets:
            for version in self._run.program.calls[ticket].inputs:
                producer = max((t for t in self._run.program.calls if t < version), default=0)
                assert version < 0 or producer in self._done, "a task is done before its input"

    def _accept(self, version, value):
        facts = [(version, value)]
        while facts:
            version, value = facts.pop()
            if version not in self._truth:
                self._truth[version] = value
                facts += self._provenance[version, value]
            assert self._truth[version] == value, "two attempts of one task are mixed"

    def _freed(self, number):
        extent, run = self.live.pop(number, None), self._run
        if extent is None:
            return
        del self._by_pack[extent.pack][number]
        for version in [v for v, place in self._places.items() if place == number]:
            del self._places[version]
            if isinstance(run.expected_values[version], int):
                continue
            producer = max(t for t in run.program.calls if t <= version)
            graph = run.master.graph
            if self.edited and self._epochs[producer] < graph.versions.epoch[version]:
                continue
            assert version in run.dropped - run.synced, "the script can still name a freed version"
            for ticket, call in run.program.calls.items():
                assert version not in call.inputs or ticket in self._done, "a reader still needs it"

    def _check_erased(self):
        packs, self._erased = self._erased, set()
        for pack in packs:
            for extent in self._by_pack[pack].values():
                if not self.copies(extent):
                    # After a disk fault, the master may count on a copy that is no longer there.
                    assert extent in self._harmed, "the last copy of a done output was erased"
                    self.data_destroyed = True
