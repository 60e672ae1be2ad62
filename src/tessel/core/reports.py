"""The reports that need no fetch: the small ones of done tasks, whose bytes are at hand.

An ensemble has one for each step, mostly with the same bytes, and most of them settle at once when
the first member ends. So they are taken in bulk, and those that repeat go as one; see `Repeats`.
A resumed run has none at hand at first, and fetches one of each sort.
"""

import heapq
from itertools import chain, groupby, repeat

from tessel.core.columns import gather, spans
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.protocol.script import Repeats, Report
from tessel.protocol.tags import tag_of
from tessel.protocol.work import SMALL_BYTES

_MOST_KNOWN, _FEWEST_REPEATS = 1024, 4


class PlainReports:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self._known: dict[int, bytes] = {}  # By checksum. Their extents may have left the cache.

    def take(self, settled: int, most: int) -> tuple[list[int], list[bytes]]:
        """Take the next tasks to report, as far as they are plain. Return them and their bytes."""
        graph, known = self._graph, self._known
        tasks, versions, heap = graph.tasks, graph.versions, graph.reporting
        state, tickets, record = tasks.state, tasks.ticket, tasks.record
        checksums, rows, texts = versions.checksum, [], []
        for _ in range(most):
            if not heap or (task := heap[0]) >= settled or state[task] != DONE:
                break
            if record[task] and not versions.extent[tickets[task]]:  # It has to be made again.
                break
            if (text := known.get(checksums[ticket := tickets[task]])) is None:
                start, size = versions.start[ticket], versions.size[ticket]
                data = graph.extents.cache.get(versions.extent[ticket])
                if data is None or not 0 < size <= SMALL_BYTES:
                    break
                if len(known) >= _MOST_KNOWN:
                    known.clear()
                text = known[checksums[ticket]] = data[start : start + size]
            rows.append(heapq.heappop(heap))
            texts.append(text)
        return rows, texts

    def describe(self, rows: list[int], texts: list[bytes]) -> list[Report]:
        if len(set(texts)) * _FEWEST_REPEATS > len(texts):
            return self._each(rows, texts)
        graph, tasks, reports = self._graph, self._graph.tasks, list[Report]()
        is_ahead = map(bool, gather(tasks.attempt, rows))
        is_skipped = map(bool, gather(tasks.record, rows))
        places = gather(tasks.kind, rows), gather(tasks.site, rows)
        keys = zip(texts, *places, is_ahead, is_skipped, strict=True)
        described = end = 0
        for (text, *_), alike in groupby(keys):
            start, end = end, end + len(list(alike))
            if end - start >= _FEWEST_REPEATS and tag_of(len(text)):
                # The first goes alone, for the full check. The second stands for the rest.
                reports += self._each(rows[described : start + 2], texts[described : start + 2])
                own, described = rows[start + 1 : end], end
                read = spans(graph.edges.version, tasks.edges, own)
                inputs = list(chain.from_iterable(read)), list(map(len, read))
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
        last = uses, self._floors(rows), inputs, map(bool, gather(tasks.attempt, rows))
        return list(map(Report, *first, repeat(""), *last))
