"""Picking a job up from its ledger.

The script submits everything again. A call is skipped if the ledger has a task at the same place
with the same fingerprint, and that task read the very inputs that the call would. Within one epoch
a task is done only once, so the last test needs only epochs: no input may have been decided in a
later run than the one that recorded its reader.
"""

from collections.abc import Callable
from itertools import compress, count

from tessel.master.columns import fill, gather, runs, write
from tessel.master.copies import Copies, Pack
from tessel.master.extents import FREED, Extents
from tessel.master.graph import Graph, Skips, owners_of
from tessel.master.ledger import Batch, Done


def load_packs(batch: Batch, extents: Extents, copies: Copies, now: float) -> None:
    """Replay what a batch says of packs and extents."""
    copies.unseen.update(batch.nodes)
    for unit in batch.units:
        for number, extent in enumerate(unit.extents, unit.first_extent):
            if extent.pack not in copies.packs:
                copies.add_pack(Pack(extent.pack, now, inherited=True))
            copies.add_extent(extent, number)
    for number in batch.freed:
        # The extents of squashed units are freed without ever having been recorded.
        if number < extents.count and extents.references[number] > 0:
            copies.free(number)


class Resume:
    def __init__(self, graph: Graph, epoch: int, notify: Callable[[str], None]) -> None:
        self.notes: dict[str, bytes] = {}
        self._graph, self._epoch, self._notify = graph, epoch, notify
        self._digests: dict[str, int] = {}
        self._end_task = self._end_version = 0
        self._explained: set[tuple[int, str]] = set()

    def load(self, batch: Batch) -> None:
        self.notes.update(batch.notes)
        self._digests.update(batch.digests)
        for unit in batch.units:
            self._load_unit(unit, batch.epoch)

    def begin(self) -> None:
        """Count the references to what was loaded, and start comparing calls with it."""
        graph, extents = self._graph, self._graph.extents
        extent, references = graph.versions.extent, extents.references
        for version in compress(count(), extent[: self._end_version]):
            if references[extent[version]] == FREED:
                extent[version] = 0
            else:
                references[extent[version]] += 1
        for number in range(1, extents.count):
            if references[number] > 0:
                extents.release(number)
        if self._end_task:
            graph.recorded, graph.blobs.resuming = self._compare, True

    def _load_unit(self, unit: Done, epoch: int) -> None:
        tasks, versions = self._graph.tasks, self._graph.versions
        if unit.tasks:
            self._end_task = max(self._end_task, unit.tasks[-1] + 1)
            self._end_version = max(self._end_version, unit.ends[-1])
            tasks.reserve(self._end_task)
            versions.reserve(self._end_version)
        span = range(unit.tickets[0], unit.ends[-1]) if len(runs(unit.tasks)) == 1 else None
        if span and not any(gather(versions.producer, span)):
            # The usual unit is a run of tasks that replace no others, and takes a few slices.
            write(tasks.fingerprint, unit.tasks[0], unit.fingerprints)
            fill(tasks.epoch, unit.tasks, epoch)
            write(versions.producer, span.start, owners_of(unit.tasks, [*unit.tickets, span.stop]))
            fill(versions.epoch, span, epoch)
        else:
            self._load_over(unit, epoch)
        for task, unchecked in unit.redone:
            tasks.epoch[task] = epoch
            self._graph.remade.update(dict.fromkeys(unchecked, epoch))
        for version, part, start, size, checksum in unit.stored:
            versions.extent[version], versions.start[version] = unit.first_extent + part, start
            versions.size[version], versions.checksum[version] = size, checksum

    def _load_over(self, unit: Done, epoch: int) -> None:
        tasks, versions = self._graph.tasks, self._graph.versions
        records = zip(unit.tasks, unit.fingerprints, unit.tickets, unit.ends, strict=True)
        for task, fingerprint, ticket, end in records:
            tasks.fingerprint[task], tasks.epoch[task] = fingerprint, epoch
            for version in range(ticket, end):
                if versions.producer[version]:
                    versions.extent[version] = versions.size[version] = 0
                    versions.checksum[version] = 0
                versions.producer[version], versions.epoch[version] = task, epoch

    def _compare(
        self, rows: range, fingerprints: list[int], producers: list[int], read: list[int]
    ) -> Skips:
        graph, tickets = self._graph, self._graph.tasks.ticket
        first = tickets[rows.start]
        if rows.start >= self._end_task and first >= self._end_version:
            graph.recorded, graph.blobs.resuming = None, False
            return False
        recorded = gather(graph.tasks.fingerprint, rows)
        owners = gather(graph.versions.producer, range(first, tickets[rows.stop]))
        if recorded == fingerprints and owners == producers and not graph.remade:  # noqa: SIM102
            if self._last_decided(read) <= min(gather(graph.tasks.epoch, rows)):
                return True

        def skips(task: int, inputs: list[int]) -> bool:
            index = task - rows.start
            # Another run may have given some of its versions to a task of another shape.
            own = owners[tickets[task] - first : tickets[task + 1] - first]
            same = recorded[index] == fingerprints[index] and own.count(task) == len(own)
            if same and self._last_decided(inputs) <= graph.tasks.epoch[task]:
                return True
            self._supersede(task, same=same, recorded=bool(recorded[index]))
            return False

        return skips

    def _last_decided(self, inputs: list[int]) -> int:
        epochs = self._graph.versions.epoch
        return max([epochs[version] for version in inputs if version > 0], default=0)

    def _supersede(self, task: int, *, same: bool, recorded: bool) -> None:
        graph, tasks, versions = self._graph, self._graph.tasks, self._graph.versions
        if same:
            self._explain(task, "a task that it depends on has run again")
        elif recorded:
            kind = graph.kinds[tasks.kind[task]]
            if self._digests.get(kind.name, kind.digest) != kind.digest:
                self._explain(task, "its code, or code that it calls, has changed")
            else:
                self._explain(task, "its arguments, inputs or place in the script have changed")
        for version in range(tasks.ticket[task], tasks.ticket[task + 1]):
            if versions.extent[version]:
                graph.extents.release(versions.extent[version])
            versions.extent[version] = versions.size[version] = versions.checksum[version] = 0
            versions.epoch[version] = self._epoch

    def _explain(self, task: int, reason: str) -> None:
        key = self._graph.tasks.site[task], reason
        if key not in self._explained:
            self._explained.add(key)
            self._notify(f"{self._graph.describe(task)} runs again: {reason}")
