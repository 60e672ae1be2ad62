"""The records of releases before 0.3, which knew a call by its position.

Their fingerprints hold the numbers of the call's ticket and inputs, so they match only a call that
stands where it stood. Such a record is then *renamed*: the ledger gives it the call's fingerprint,
and from then on it is like any other.
"""

from collections.abc import Sequence
from itertools import chain, repeat
from operator import sub
from typing import ClassVar

import msgspec
import xxhash

from tessel.core.columns import Column, Table, gather, joined, scatter, spans, write
from tessel.core.graph import Graph
from tessel.core.ledger import Batch, Ledger
from tessel.core.resume.records import Records

_encode = msgspec.msgpack.Encoder().encode


class Positions(Table):
    """`owner` has a row for each version number, and the others for each record."""

    owner: Column  #: The latest record that took the number.
    ticket: Column
    fingerprint: Column  #: 0 once it is renamed.

    LAYOUT: ClassVar = {"owner": "i", "ticket": "i", "fingerprint": "Q"}

    def __init__(self, graph: Graph, records: Records, ledger: Ledger) -> None:
        super().__init__()
        self._graph, self._records, self._ledger = graph, records, ledger
        self.end = 0  #: Of the version numbers.

    def load(self, batch: Batch) -> None:
        records, units = self._records, batch.units
        redone = gather(records.places.record, [task for unit in units for task, _ in unit.redone])
        new = records.add(batch, list(zip(redone, gather(self.ticket, redone), strict=True)))
        tickets = [ticket for unit in units for ticket in unit.tickets]
        ends = [end for unit in units for end in unit.ends]
        self.end = max(self.end, max(ends, default=0))
        self.reserve(max(self.end, new.stop))
        write(self.ticket, new.start, tickets)
        write(self.fingerprint, new.start, [one for unit in units for one in unit.fingerprints])
        versions = joined(tickets, ends)
        # Where a later run put another call, the readers of the two could not be told apart.
        records.void(list(filter(None, set(gather(self.owner, versions)))))
        scatter(
            self.owner, versions, chain.from_iterable(map(repeat, new, map(sub, ends, tickets)))
        )
        self.evict()

    def load_names(self, batch: Batch) -> None:
        for tickets, fingerprints in batch.renamed:
            renamed = gather(self.owner, tickets)
            scatter(self.fingerprint, renamed, repeat(0, len(renamed)))
            self._records.name(renamed, fingerprints)

    def match(self, rows: range, inputs: Sequence[list[int]]) -> None:
        """Give the next tasks the records that stand where they do, if they are the same calls."""
        tasks, tickets = self._graph.tasks, gather(self._graph.tasks.ticket, rows)
        if tickets[0] >= self.end:
            return
        self.reserve(tasks.ticket[rows.stop])
        owners = gather(self.owner, tickets)
        found = zip(rows, owners, gather(self.fingerprint, owners), strict=True)
        matched = []
        for (task, owner, recorded), own, read in zip(
            found, self._fingerprints(rows, inputs), inputs, strict=True
        ):
            if recorded == own and not tasks.record[task] and all(map(self._is_as_it_was, read)):
                tasks.record[task] = owner
                matched.append(task)
        if matched:
            names = gather(tasks.ticket, matched), gather(tasks.fingerprint, matched)
            self._ledger.batch.renamed.append(names)

    def _fingerprints(self, rows: range, inputs: Sequence[list[int]]) -> list[int]:
        graph, tasks, checksum = self._graph, self._graph.tasks, self._graph.blobs.checksum
        arguments = spans(graph.arguments.data, tasks.arguments, rows)
        named = [[v if v > 0 else (checksum[-v],) for v in read] for read in inputs]
        tickets, ends = gather(tasks.ticket, rows), gather(tasks.ticket, rows, 1)
        outputs = [count - 1 for count in map(sub, ends, tickets)]
        meanings = map(_encode, zip(arguments, named, tickets, outputs, strict=True))
        digests = [graph.kinds[kind].digest for kind in gather(tasks.kind, rows)]
        return list(map(xxhash.xxh3_64_intdigest, meanings, digests))

    def _is_as_it_was(self, version: int) -> bool:
        """Return whether a version's number still stands for the result that it stood for."""
        if version < 0:
            return True
        tasks, producer = self._graph.tasks, self._graph.versions.producer[version]
        owner = self.owner[version]
        return tasks.record[producer] == owner and tasks.ticket[producer] == self.ticket[owner]
