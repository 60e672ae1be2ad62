"""The invariants, judged from what workers computed, what disks hold and what the ledger says."""

import contextlib
from collections import Counter, defaultdict

from tessel.core.ledger import read_batches
from tessel.core.tables import DONE, FAILED, READY, WAITING
from tessel.protocol.script import Report
from tessel.store.parts import checksum
from tests.simulator.masters import KINDS
from tests.simulator.program import LARGE_BYTES

_SILENT_SECONDS, _RETURN_SECONDS = 2.0, 8.0  # A dead connection takes 6 s to be noticed.


class Checker:
    def __init__(self, world):
        self._world = world
        self.destroyed = set()  # Extents of which faults have taken every copy.
        self.awaited = set()  # Extents that were being made again while no node in reach had them.
        self._steady_since, self._inspected_at = {}, 0.0  # By node's process.
        self.edited = False
        self.live = {}  # Extents by number, as the ledger has them.
        self._by_pack = defaultdict(dict)
        self._holders = defaultdict(set)  # Drives that have ever synced each extent.
        # Versions and calls go by their names in `Program`, since edits change their numbers.
        self._provenance = {}  # By version and checksum: all that the attempt read and made.
        self._truth = {}  # Checksums by version, for done attempts.
        self._done = {}  # Fingerprints by call.
        self._readers = defaultdict(set)  # Calls by version.
        self._varying = {}  # By the name of a kind: the calls that were done when one last varied.
        self._failed = set()
        self._places = {}
        self._stored = {}  # Checksums by version, as the ledger last had them.
        self._unchecked = set()  # Versions that were made again with none to compare.
        self._needed = set()  # Done calls that this run has had a reason to run again.
        self._pieces = []
        self._run = self._expected = None
        self._erased = set()
        self._harmed = set()  # Extents of which a fault has taken a synced copy.
        self._hidden = defaultdict(set)  # The same, by drive, while the heads can't know of it.
        self._rotten = defaultdict(set)  # Those that no departure gives away.
        self._epochs = {}  # Of the run that recorded each call.

    @property
    def data_destroyed(self):
        return bool(self.destroyed)

    @property
    def redoing(self):
        """Whether done tasks have a reason to run again, and their old outputs to go."""
        return self.edited or self.data_destroyed

    def opened(self, run):
        self._run, self._pieces, self._needed = run, [], set()
        run.expected_values = run.program.sequential()
        for call in self._failed:  # Failed tasks are tried again, and may differ.
            self._forget(call)
        self._failed = set()

    def attempted(self, program, ticket, versions, read, made):
        touched = [*zip(versions, read, strict=True), *enumerate(made, ticket + 1)]
        facts = [(program.names[v], checksum(value)) for v, value in touched if v > 0]
        for version, value in enumerate(made, ticket + 1):
            self._provenance[program.names[version], checksum(value)] = facts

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
        self.destroyed.update(extent for extent in self.live.values() if not self.copies(extent))

    def write_off_all_but(self, drives):
        """What none of these has is out of reach for good."""
        live = self.live.values()
        self.destroyed.update(e for e in live if not any(self._has(each, e) for each in drives))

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
            revoked = [call for call, known in self._done.items() if known in batch.revoked]
            revoked = self._distrusted(revoked)
            self._remade(batch.units, set(batch.freed))
            for unit in batch.units:
                self._recorded(unit)
            for unit in batch.units:  # A batch counts whole or not at all.
                self._check_inputs(unit)
            for number in batch.freed:
                self._freed(number)
            if batch.varying:
                assert self.redoing and self._run.program.varies, "a steady task is distrusted"
                self._varying = dict.fromkeys(
                    [*self._varying, *batch.varying], frozenset(self._done)
                )
            self._revoked(revoked)

    def delivered(self, run, version, value):
        expected = run.expected_values[version]
        if isinstance(expected, int):
            assert isinstance(value, Report) and value.failed and value.ticket == expected
        elif run.program.varies and version > 0:
            name = run.program.names[version]
            assert checksum(value) == self._stored.get(name), "a sync saw what is not done"
            self._accept(name, checksum(value))
        else:
            assert value == expected, "a sync differs from the sequential run"

    def finished(self, run):
        values, calls = run.expected_values, run.program.calls
        wanted = [t for t, c in calls.items() if values[t] == t or (c.prints and not values[t])]
        assert [report.ticket for report in run.reports] == wanted, "reports are out of order"
        for report in run.reports:
            is_crash = report.crash and report.failed
            assert report.data == run.program.report(report.ticket) or is_crash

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
        dead = run.dropped - run.synced
        for ticket, call in run.program.calls.items():
            if run.expected_values[ticket]:  # It fails, and keeps what it read and left.
                dead -= {*call.inputs, *range(ticket, ticket + 1 + len(call.sizes))}
        for name, number in self._places.items():
            version = run.program.versions.get(name)
            if self.edited and version in run.program.constants:
                # Kept for a skipped reader.
                continue
            if number in self.live and self.live[number].size > 1024:
                alone = list(self._places.values()).count(number) == 1
                assert not alone or version not in dead, "a dead version is kept"
        blobs = sum(len(item) for step, item in run.program.steps if step == "put")
        for node in nodes:
            assert node.node.status().stored_bytes <= sizes + blobs, "a node keeps garbage"

    def inspect(self, master):
        """Check the master's counters against the graph, now and then."""
        names, tickets = self._run.program.names, master.graph.tasks.ticket
        if master is self._run.master:
            self._note_awaited(master)
        revived = master.lineage.revived if master is self._run.master else ()
        if any(names[tickets[task]] not in self._needed for task in revived):
            self._find_needed()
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

    def _note_awaited(self, master):
        """A node is in reach once the world has left it and the master alone for a while."""
        world, run, now = self._world, self._run, self._world.clock.now
        if now > self._inspected_at + _SILENT_SECONDS:  # The master has been paused.
            self._steady_since.clear()
        self._inspected_at, nodes = now, world.nodes.values()
        for node in nodes:
            is_away = not node.alive or node.paused or world.is_cut(node, run)
            if is_away or world.is_cut(run, node) or node not in self._steady_since:
                self._steady_since[node] = now
        for number in master.lineage.being_remade:
            steady = [n.drive for n in nodes if now > self._steady_since[n] + _RETURN_SECONDS]
            for each in filter(self.live.__contains__, master.graph.extents.with_bases(number)):
                is_there = any(self._has(drive, self.live[each]) for drive in steady)
                if not (is_there or master.copies.holders(each)):
                    self.awaited.add(self.live[each])
        # A caretaker may have put the last copy on a node whose silent death the master has missed.
        hosts, lost = master.copies.hosts, set(master.lineage._replaced.values())
        renewed = [
            n for n in nodes if n.name in hosts and hosts[n.name].member.address != n.member.address
        ]
        for extent in filter(None, map(self.live.get, lost if renewed else ())):
            if self.copies(extent) == sum(self._has(node.drive, extent) for node in renewed) > 0:
                self.awaited.add(extent)

    def _recorded(self, unit):
        for number, extent in enumerate(unit.extents, unit.first_extent):
            assert len(self._holders[extent]) >= 2, "a task is done with fewer than two copies"
            unknown = (*self._hidden.values(), *self._rotten.values())
            believed = self.copies(extent) + sum(extent in harmed for harmed in unknown)
            assert believed >= 2, "a copy was known to have gone before done"
            self.live[number] = self._by_pack[extent.pack][number] = extent
            if not self.copies(extent) and extent in self._harmed:
                self.destroyed.add(extent)
        program = self._run.program
        names = program.names
        for fingerprint, ticket in zip(unit.fingerprints, unit.tickets, strict=True):
            call = names[ticket]
            assert call not in self._done, "a task is done twice"
            assert self._epochs.get(call) != self._run.job.epoch, "done twice in one run"
            self._epochs[call] = self._run.job.epoch
            if fingerprint:
                self._done[call] = fingerprint
            else:
                self._failed.add(call)
            for version in set(program.calls[ticket].inputs) - program.constants:
                self._readers[names[version]].add(call)
            for version in self._versions_of(call):  # What an earlier record stored is not its own.
                self._places.pop(version, None)
                self._stored.pop(version, None)
        for version, part, _, _, value in unit.stored:
            self._places[names[version]] = unit.first_extent + part
            self._stored[names[version]] = value
            if program.varies and version not in program.calls:
                self._accept(names[version], value)

    def _remade(self, units, freed):
        """A version that had no checksum may differ now, if this run lacks its readers."""
        names = self._run.program.names
        again = {names[ticket] for unit in units for _, ticket in unit.revived}
        unchecked = [names[v] for unit in units for _, versions in unit.redone for v in versions]
        if not again <= self._needed:  # This batch may have revoked a reader, or freed an output.
            self._find_needed(freed)
        has_cause = self.redoing or self.awaited
        assert again <= self._needed and (has_cause or not again), "a done task ran again"
        self._unchecked.update(unchecked)
        for version in unchecked if self.edited else ():
            self._truth.pop(version, None)
            for call in self._following(self._readers[version] - again):
                self._forget(call)

    def _find_needed(self, freed=()):
        """Add the makers of what is wanted and gone, and the readers that must vouch for them."""
        program, names = self._run.program, self._run.program.names
        inputs = {
            names[ticket]: [names[version] for version in call.inputs if version > 0]
            for ticket, call in program.calls.items()
        }

        def is_gone(version):
            """One that the script has dropped may go while its extent stays for others.

            It may also go in the batch that is landing, if no reader is left. That is judged here,
            since `_freed` passes over a version that the same batch stores again.
            """
            extent, number = self.live.get(self._places.get(version)), program.versions[version]
            is_dropped = number in self._run.dropped and number not in self._run.synced
            is_freed = self._places.get(version) in freed and version not in wanted
            may_go = version in shared or is_freed
            is_lost = extent in self.destroyed or extent in self.awaited
            return not extent or is_lost or (is_dropped and may_go)

        def makers(versions):
            return [(version[0], 0) for version in filter(is_gone, versions)]

        counts = Counter(self._places.values())
        shared = {version for version, number in self._places.items() if counts[number] > 1}
        wanted = [names[version] for version in self._run.synced if version > 0]
        wanted += filter(self._stored.__contains__, inputs)  # Reports.
        wanted += (v for v, number in self._places.items() if self.live.get(number) in self.awaited)
        wanted += (version for call in inputs.keys() - self._done for version in inputs[call])
        todo = makers(wanted) + [c for version in self._unchecked for c in self._readers[version]]
        found, todo = set(), [*todo, *self._needed]
        while todo:
            if (call := todo.pop()) in self._done and call in inputs and call not in found:
                found.add(call)
                todo += makers(inputs[call])
                for version in set(self._versions_of(call)) - self._stored.keys():
                    todo += self._readers[version]
        self._needed |= found

    def _revoked(self, calls):
        """Only a task that could not make its output again may take its followers with it."""
        assert not calls or (self.redoing and self._run.program.varies), "a done task is revoked"
        assert not calls or self._run.master.lineage.has_given_up, "a done task is revoked"
        self._undo(calls)

    def _distrusted(self, calls):
        """Undo those that are done anew because their kind varies. Return the others."""
        program, master = self._run.program, self._run.master
        revived = {program.names[master.graph.tasks.ticket[t]] for t in master.lineage.revived}
        self._undo(
            call
            for call in set(calls) - revived
            if call in self._varying.get(KINDS[program.known[call[0]].kind].name, ())
        )
        return [call for call in calls if call in self._done]

    def _undo(self, calls):
        for call in self._following(calls):
            self._done.pop(call, None)
            self._forget(call)

    def _following(self, calls):
        """Return these calls, and all that were recorded as depending on them."""
        todo = list(calls)
        found = set(todo)
        while todo:
            for version in self._versions_of(todo.pop()):
                todo += self._readers[version] - found
                found |= self._readers[version]
        return found

    def _versions_of(self, call):
        return [(call[0], at) for at in range(1 + len(self._run.program.known[call[0]].sizes))]

    def _forget(self, call):
        for version in self._versions_of(call):
            self._truth.pop(version, None)

    def _check_inputs(self, unit):
        program = self._run.program
        for ticket in unit.tickets:
            for name in (program.names[v] for v in program.calls[ticket].inputs if v > 0):
                assert (name[0], 0) in self._done, "a task is done before its input"

    def _accept(self, version, value):
        facts = [(version, value)]
        while facts:
            version, value = facts.pop()
            if version not in self._truth:
                self._truth[version] = value
                assert (version, value) in self._provenance, "no attempt of the call made this"
                facts += self._provenance[version, value]
            assert self._truth[version] == value, "two attempts of one task are mixed"

    def _freed(self, number):
        extent, run = self.live.pop(number, None), self._run
        if extent is None:
            return
        del self._by_pack[extent.pack][number]
        program = run.program
        for name in [name for name, place in self._places.items() if place == number]:
            del self._places[name]
            if (name[0], 0) not in self._done:
                continue
            if self.edited and run.master.resume.has_shed:  # Of calls that were gone, or moved.
                continue
            version = program.versions.get(name)
            assert version, "a result that another edit may want is freed while there is room"
            assert version in run.dropped, "the script can still name a freed version"
            assert version not in run.synced, "a resume would need it"
            for ticket, call in program.calls.items():
                is_done = program.names[ticket] in self._done
                assert version not in call.inputs or is_done, "a reader still needs it"

    def _check_erased(self):
        packs, self._erased = self._erased, set()
        for pack in packs:
            for extent in self._by_pack[pack].values():
                if not self.copies(extent):
                    # After a disk fault, the master may count on a copy that is no longer there.
                    assert extent in self._harmed, "the last copy of a done output was erased"
                    self.destroyed.add(extent)
