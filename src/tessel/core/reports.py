"""The reports that need no fetch: the small ones of done tasks, whose bytes are at hand.

An ensemble has one for each step, mostly with the same bytes, and most of them settle at once when
the first member ends. So they are taken in bulk, and those that repeat go as one; see `Repeats`.
A resumed run has none at hand at first, and fetches one of each sort.
"""

from itertools import accumulate, compress, groupby, pairwise, repeat
from operator import and_, ge, gt, not_, sub
from typing import Any

from tessel.core.columns import gather, spans
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.protocol.script import Repeats, Report
from tessel.protocol.tags import tag_of
from tessel.protocol.work import SMALL_BYTES

_MOST_KNOWN, _FEWEST_REPEATS, _GROWTH = 1024, 4, 16
_DONE = bytes([DONE])


class PlainReports:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self._known: dict[int, bytes] = {}  # By checksum. Their extents may have left the cache.

    def take(self, settled: int, most: int) -> tuple[list[int], list[bytes]]:
        """Take the next tasks to report, as far as they are plain. Return them and their bytes."""
        graph, rows, texts = self._graph, list[int](), list[bytes]()
        while len(rows) < most:  # In growing steps, since the very next may not be plain.
            tried = graph.reporting.earliest(
                min(1 + _GROWTH * len(rows), most - len(rows)), settled
            )
            texts += (found := self._texts_of(tried))
            rows += tried[: len(found)]
            graph.reporting.discard(tried[: len(found)])
            if not found or len(found) < len(tried):
                break
        return rows, texts

    def _texts_of(self, rows: list[int]) -> list[bytes]:
        """Return their reports, as far as those are plain."""
        tasks, versions, known = self._graph.tasks, self._graph.versions, self._known
        tickets = gather(tasks.ticket, rows)
        count = len(rows) - len(bytes(gather(tasks.state, rows)).lstrip(_DONE))
        if self._graph.skipped:  # Those that are not stored have to be made again.
            are_lost = map(gt, gather(tasks.record, rows), repeat(0))
            are_lost = map(and_, are_lost, map(not_, gather(versions.extent, tickets)))
            count = next(compress(range(count), are_lost), count)
        checksums = gather(versions.checksum, tickets[:count])
        if len(known) >= _MOST_KNOWN:
            known.clear()
        for at in compress(range(count), map(not_, map(known.__contains__, checksums))):
            start, size = versions.start[ticket := tickets[at]], versions.size[ticket]
            data = self._graph.extents.cache.get(versions.extent[ticket])
            if data is None or not 0 < size <= SMALL_BYTES:
                del checksums[at:]
                break
            known[checksums[at]] = data[start : start + size]
        return list(map(known.__getitem__, checksums))

    def describe(self, rows: list[int], texts: list[bytes]) -> list[Report]:
        if not rows or len(set(texts)) * _FEWEST_REPEATS > len(texts):
            return self._each(rows, texts)
        graph, tasks, reports = self._graph, self._graph.tasks, list[Report]()
        columns: list[list[Any]] = [texts, gather(tasks.kind, rows), gather(tasks.site, rows)]
        for column in tasks.attempt, tasks.record:  # Whether they were ahead, or skipped.
            columns += [list(map(bool, cells))] if any(cells := gather(column, rows)) else []
        varying = [column for column in columns if column.count(column[0]) < len(rows)]
        lengths = [len(list(alike)) for _, alike in groupby(zip(*varying, strict=True))]
        described = 0
        for start, end in pairwise(accumulate(lengths or [len(rows)], initial=0)):
            if end - start >= _FEWEST_REPEATS and tag_of(len(texts[start])):
                # The first goes alone, for the full check. The second stands for the rest.
                reports += self._each(rows[described : start + 2], texts[described : start + 2])
                own, described = rows[start + 1 : end], end
                counts = map(sub, gather(tasks.edges, own, 1), gather(tasks.edges, own))
                inputs = graph.walks.inputs_of(own), list(counts)
                reports[-1].repeats = Repeats(gather(tasks.ticket, own), self._floors(own), *inputs)
        return reports + self._each(rows[described:], texts[described:])

    def _floors(self, rows: list[int]) -> list[int]:
        """See `Report.floor`."""
        tasks = self._graph.tasks
        floors, records = gather(tasks.floor, rows), gather(tasks.record, rows)
        if not any(records):
            return floors
        return [-1 if record else floor for floor, record in zip(floors, records, strict=True)]

    def _each(self, rows: list[int], texts: list[bytes]) -> list[Report]:
        if not rows:
            return []
        graph, tasks = self._graph, self._graph.tasks
        tagged = {size: size if tag_of(size) else 0 for size in set(map(len, texts))}
        uses = list(map(tagged.__getitem__, map(len, texts)))
        read = spans(graph.edges.version, tasks.edges, rows)
        kinds = map(graph.scripts_kinds.__getitem__, gather(tasks.kind, rows))
        first = gather(tasks.ticket, rows), kinds, gather(tasks.site, rows), repeat(False), texts
        inputs = [tuple(own) if used else () for own, used in zip(read, uses, strict=True)]
        floors = self._floors(rows)
        # A skipped call has an attempt too, if a scout was shown its record. But that ran nothing.
        are_ahead = map(and_, map(bool, gather(tasks.attempt, rows)), map(ge, floors, repeat(0)))
        last = uses, floors, inputs, are_ahead
        return list(map(Report, *first, repeat(""), *last))
