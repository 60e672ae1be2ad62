"""Which calls a run would skip, by the very rules of a run, and why it would do the others.

It has a graph of its own, and nothing that could append to the ledger or give a node an order. A
call that would run counts as settled, with no outputs, so that the script gets as far as it can.
"""

from array import array
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import chain

from tessel.core.blobs import Blobs
from tessel.core.copies import Copies
from tessel.core.extents import Extents
from tessel.core.graph import Graph
from tessel.core.ledger import Ledger, read_batches
from tessel.core.resume import Resume, load_packs
from tessel.core.resume.reasons import DEPENDS
from tessel.core.step import Outbox
from tessel.core.tables import DONE, FAILED
from tessel.protocol import nodes, script
from tessel.protocol.files import Lend, Loan
from tessel.protocol.forecasts import Forecast, Outlook
from tessel.protocol.heads import JobRecord
from tessel.protocol.work import HELPER_PREFIX
from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf

_REMADE = "runs again, to remake a value that is needed and no longer stored"
_OTHER_STATE = "runs again: it would start from another state of its process"


class Forecaster:
    def __init__(
        self, job: JobRecord, entries: list[bytes], shelf: Shelf, old_results: str
    ) -> None:
        outbox, extents = Outbox(), Extents(0)
        blobs = Blobs(nodes.pack_number(job.epoch, 0), extents, shelf)
        self.graph = graph = Graph(extents, blobs)
        self._resume = resume = Resume(graph, Ledger(job.epoch, 0, outbox), outbox, job.since)
        copies = Copies(extents, outbox, ("", 0))
        for batch in read_batches(entries):
            load_packs(batch, extents, copies, 0.0)
            resume.load(batch)
        resume.begin(old_results)
        resume.on_refusal, self.notes = self._will_run, resume.notes
        self.loans: dict[int, Loan] = {}  #: The user's files that stand for versions.
        self.unretired: deque[int] = deque()  #: Tickets of reported tasks with undeclared files.
        self.tried: set[int] = set()  #: Tickets of skipped calls that a kept worker has to run.
        self._lent = Allocator(nodes.lent_pack(job.epoch))
        self._reasons = {"": 0}
        self._why = array("I", [0])  # By task: one of those, or 0 if it is skipped.

    def submit(self, message: script.Submit) -> None:
        graph, first = self.graph, self.graph.count
        self._why += array("I", [0]) * len(message.calls)
        needs = graph.submit(message.calls, self._resume.skips)
        for task in range(first, graph.count):
            if graph.tasks.state[task] < DONE:
                self._will_run(task, self._resume.reasons.for_unknown(task))
                graph.release([version for version in graph.inputs(task) if version < 0])
            elif any(map(self._would_change, graph.inputs(task))):
                self._will_run(task, DEPENDS)
        self._take_back(needs.unproven, "runs again: a value that it read has been made again")
        for blob in [version for version in message.dropped if version < 0]:
            graph.blobs.drop(blob)
        graph.chained.clear()

    def put(self, message: script.Put) -> None:
        if message.loan:
            self.graph.blobs.lend(self.graph.extents.add(self._lent.place(message.part)))
        else:
            self.graph.blobs.put(message.part)

    def lend(self, message: Lend) -> None:
        self.loans.pop(message.version, None)
        if message.loan:
            self.loans[message.version] = message.loan

    def redo(self, message: script.Redo) -> None:
        """The script has found that skipped calls read what has changed since."""
        producer = self.graph.versions.producer
        used = f"runs again: it used something that has changed, such as {message.cause}"
        self._take_back(map(producer.__getitem__, message.given), used)
        self._take_back(map(producer.__getitem__, message.starts), _OTHER_STATE)
        while self.unretired:
            self.graph.reporting.add(producer[self.unretired.pop()])

    def retire(self, ticket: int) -> None:
        while self.unretired and self.unretired[0] < ticket:
            self.unretired.popleft()

    def take_reporting(self) -> Iterator[int]:
        """Yield the skipped tasks that have reports, in program order."""
        while self.graph.reporting:
            self.graph.reporting.discard([task := self.graph.reporting.first(self.graph.count)])
            if not self._why[task]:
                yield task

    def would_run(self, task: int) -> bool:
        return bool(self._why[task])

    def is_stored(self, version: int) -> bool:
        return bool(self.graph.versions.extent[version]) or version in self.loans

    def conclude(self, wanted: list[int], stop: str) -> Forecast:
        """`wanted` are versions that the script needs."""
        graph, count = self.graph, self.graph.count
        running = (task for task in range(1, count) if self._why[task])
        for task in self._remade(chain(wanted, chain.from_iterable(map(graph.inputs, running)))):
            self._will_run(task, _REMADE)
        lines, reasons = dict[tuple[str, str], Outlook](), list(self._reasons)
        columns = (each[1:count] for each in (graph.tasks.site, graph.tasks.kind))
        rows = Counter(zip(*columns, self._why[1:], strict=False))
        for (site, kind, why), calls in rows.items():
            if not (name := graph.kinds[kind].name).startswith(HELPER_PREFIX):
                line = lines.setdefault((graph.sites[site], name), Outlook(graph.sites[site], name))
                if why:
                    line.running[reasons[why]] = line.running.get(reasons[why], 0) + calls
                else:
                    line.skipped += calls
        for task in self._repeated_for_trials():
            site, kind = graph.tasks.site[task], graph.tasks.kind[task]
            lines[graph.sites[site], graph.kinds[kind].name].tried += 1
        return Forecast(list(lines.values()), stop, len(self.unretired))

    def _repeated_for_trials(self) -> list[int]:
        """A function's first calls are tried after all earlier tried ones; see `core.trials`."""
        graph = self.graph
        firsts = (task for task in graph.early if self._why[task])
        untried = (task for task in firsts if not graph.kinds[graph.tasks.kind[task]].is_stateless)
        last, tried = max(untried, default=0), map(graph.versions.producer.__getitem__, self.tried)
        return [task for task in tried if task < last and not self._why[task]]

    def _would_change(self, version: int) -> bool:
        producer = self.graph.versions.producer[version] if version > 0 else 0
        return self.would_run(producer) and not self.graph.tasks.constant[producer]

    def _will_run(self, task: int, reason: str) -> None:
        self._why[task] = self._why[task] or self._reasons.setdefault(reason, len(self._reasons))

    def _take_back(self, tasks: Iterable[int], reason: str) -> None:
        for task in (found := list(tasks)):
            self._will_run(task, reason)
        for task in found:  # It grows.
            for reader in chain.from_iterable(map(self.graph.readers, self.graph.outputs(task))):
                if not self._why[reader]:
                    self._will_run(reader, DEPENDS)
                    found.append(reader)

    def _remade(self, needed: Iterable[int]) -> set[int]:
        """As in `core.lineage`, the readers of a value that was never stored run to check it."""
        graph, versions = self.graph, self.graph.versions

        def makers(read: Iterable[int]) -> set[int]:
            return {versions.producer[v] for v in read if v > 0 and not self.is_stored(v)}

        remade, found = set[int](), makers(needed)
        while found:
            task = found.pop()
            if not (self._why[task] or task in remade or graph.tasks.state[task] == FAILED):
                remade.add(task)
                found |= makers(graph.inputs(task))
                for version in graph.outputs(task):
                    found.update(() if versions.checksum[version] else graph.readers(version))
        return remade
