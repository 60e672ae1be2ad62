"""What the script gets back: the values that it syncs, and each task's report in program order.

It sees only done versions. Small ones are usually at hand. Others are fetched to the master's own
disk, where the script maps them.
"""

import heapq
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from tessel.master.copies import Copies
from tessel.master.graph import Graph
from tessel.master.hosts import Halt
from tessel.master.lineage import Lineage
from tessel.master.tables import DONE, FAILED
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tessel.wire.framing import Message
from tessel.wire.nodes import Extent
from tessel.wire.script import Fetch, Piece, Region, Report, Values
from tessel.wire.work import SMALL_BYTES

_REPORTS = -1  # The request number under which extents are fetched for reports.
_MESSAGE_VALUES = 16384
_MESSAGE_REPORT_BYTES = 8 * 2**20
_RETRY_SECONDS = 0.2


@dataclass
class _Request:
    fetch: Fetch
    sent: int = 0
    looked_ahead: int = 0
    hurried: int = 0
    plain: bool = True  # Its values are all bytes, so the script will send no Release.
    values: list[bytes | Region | Report | int] = field(default_factory=list)
    failures: set[int] = field(default_factory=set)  # Tasks whose reports it has been given.


class Deliveries:
    def __init__(
        self,
        graph: Graph,
        copies: Copies,
        lineage: Lineage,
        shelf: Shelf,
        transfers: Transfers,
        send: Callable[[Message], None],
    ) -> None:
        self._graph, self._copies, self._lineage = graph, copies, lineage
        self._shelf, self._transfers = shelf, transfers
        self._send = send
        self.requests: list[_Request] = []
        self.hurry: Callable[[int], None] = lambda task: None
        self.doubt: Callable[[int], None] = lambda extent: None
        self._now = 0.0
        self._pulling: dict[int, float] = {}  # By extent: when it may be tried again.
        self._borrowed: dict[int, set[int]] = {}  # Extents on our disk, by request.
        self._reports_looked_at = 0

    def fetch(self, fetch: Fetch) -> None:
        references = self._graph.versions.references
        for version in fetch.versions:
            if version > 0:
                references[version] += 1  # For good: a resumed script will ask for it again.
        self.requests.append(_Request(fetch))

    def release(self, request: int) -> None:
        """Erase our copies of what a request needed, unless another needs them too."""
        extents = self._borrowed.pop(request, set()).difference(*self._borrowed.values())
        self._transfers.free([self._graph.extents[extent] for extent in extents], [])

    def answer(self, now: float) -> list[int]:
        """Send the values that can be sent. Return the requests that this completes."""
        if error := self._transfers.write_error:
            raise Halt(f"cannot write to TMPDIR ({error}). Make room, and run the same command.")
        self._now = now
        finished = [request for request in self.requests if self._advance(request)]
        for request in finished:
            self.requests.remove(request)
            if request.plain and request.fetch.request in self._borrowed:
                self.release(request.fetch.request)
        return [request.fetch.request for request in finished]

    def reports(self, now: float) -> tuple[int, list[Report]]:
        """Return the next reports, and the first task that they leave out."""
        self._now = now
        graph, settled = self._graph, self._graph.settled()
        reports: list[Report] = []
        size = 0
        while graph.reporting and graph.reporting[0] < settled:
            report = None
            if size < _MESSAGE_REPORT_BYTES:
                report = self._report(graph.reporting[0], _REPORTS)
            if report is None:
                self._look_ahead_for_reports(settled)
                return graph.reporting[0], reports
            heapq.heappop(graph.reporting)
            reports.append(report)
            size += len(report.data) + 32
        if _REPORTS in self._borrowed:
            self.release(_REPORTS)
        return settled, reports

    def _advance(self, request: _Request) -> bool:
        fetch, graph = request.fetch, self._graph
        state, versions, cache = graph.tasks.state, graph.versions, graph.extents.cache
        producer, extents = versions.producer, versions.extent
        starts, sizes = versions.start, versions.size
        values, last = request.values, len(fetch.versions) - 1
        for index in range(request.sent + len(values), len(fetch.versions)):
            version = fetch.versions[index]
            value: bytes | Region | Report | int | None
            if version > 0 and extents[version] in cache and state[producer[version]] == DONE:
                start = starts[version]
                value = cache[extents[version]][start : start + sizes[version]]
            else:
                value = self._value(version, request)
                request.plain &= value is None or type(value) is bytes
            if value is None:
                self._look_ahead(request, index)
                return False
            values.append(value)
            if index == last:
                values += self._take_ahead(fetch.ahead)
            if len(values) >= _MESSAGE_VALUES or index == last or type(value) is Report:
                self._send(Values(fetch.request, request.sent, values))
                request.sent += len(values)
                values = request.values = []
        return True

    def _take_ahead(self, wanted: list[int]) -> Iterator[bytes]:
        state, versions, cache = (
            self._graph.tasks.state,
            self._graph.versions,
            self._graph.extents.cache,
        )
        for version in wanted:
            data, start = cache.get(versions.extent[version]), versions.start[version]
            done = state[versions.producer[version]] == DONE
            if data is None or not done or not versions.references[version]:
                return
            versions.references[version] += 1  # For good, as in `fetch`.
            yield data[start : start + versions.size[version]]

    def _value(self, version: int, request: _Request) -> bytes | Region | Report | int | None:
        graph, fetch = self._graph, request.fetch
        if version < 0:
            extent = graph.extents[graph.blobs.extent[-version]]
            return Region(*self._shelf.disk.locate(extent), extent.size)
        task = graph.versions.producer[version]
        if version < graph.next_ticket:  # Or else it is an earlier run's.
            if graph.tasks.state[task] < DONE:
                return None
            if graph.tasks.state[task] == FAILED and not (
                fetch.partial and graph.versions.extent[version]
            ):
                cause = graph.tasks.cause[task]
                if cause in request.failures:
                    return graph.tasks.ticket[cause]
                if report := self._report(cause, fetch.request):
                    request.failures.add(cause)
                return report
        return self._content(version, fetch.request)

    def _report(self, task: int, request: int) -> Report | None:
        graph, tasks = self._graph, self._graph.tasks
        ticket, data = tasks.ticket[task], b""
        if tasks.state[task] < DONE:
            return None
        if graph.versions.size[ticket]:
            content = self._content(ticket, request)
            if content is None:
                return None
            if isinstance(content, bytes):
                data = content
            else:
                extent = graph.extents[graph.versions.extent[ticket]]
                for start in range(0, extent.size, _MESSAGE_REPORT_BYTES):
                    if data:
                        self._send(Piece(ticket, data))
                    data = self._shelf.disk.read(extent, start, _MESSAGE_REPORT_BYTES)
        failed, crash = tasks.state[task] == FAILED, graph.crashes.get(task, "")
        return Report(ticket, tasks.kind[task], tasks.site[task], failed, data, crash)

    def _content(self, version: int, request: int) -> bytes | Region | None:
        """Return a done version, or start to get it."""
        versions, extents = self._graph.versions, self._graph.extents
        number, start, size = (
            versions.extent[version],
            versions.start[version],
            versions.size[version],
        )
        if not number:
            self._lineage.need(version)
            return None
        if number not in extents.cache:
            extent = extents[number]
            self._borrowed.setdefault(request, set()).add(number)
            if extent not in self._shelf:
                self._pull(number, version)
                return None
            if size > SMALL_BYTES:
                return Region(*self._shelf.disk.locate(extent), size)
            extents.remember(number, self._shelf.disk.read(extent, 0, extent.size))
        return extents.cache[number][start : start + size]

    def _pull(self, extent: int, version: int) -> None:
        if self._now < self._pulling.get(extent, 0.0):
            return
        if not self._copies.reachable(extent):
            self._lineage.await_extent(extent, version, self._now)
            return
        self._pulling[extent] = float("inf")
        self._transfers.gather([self._copies.want(extent, None)], partial(self._pulled, extent))

    def _pulled(self, extent: int, missing: list[Extent]) -> None:
        del self._pulling[extent]
        if missing and any(extent in borrowed for borrowed in self._borrowed.values()):
            self._pulling[extent] = self._now + _RETRY_SECONDS
            self.doubt(extent)

    def _look_ahead(self, request: _Request, blocked: int) -> None:
        """Start on the values after the one that we wait for, as far as they are done."""
        graph, wanted = self._graph, request.fetch.versions
        if wanted[blocked] > 0 and request.hurried != wanted[blocked]:
            request.hurried = wanted[blocked]
            self.hurry(graph.versions.producer[wanted[blocked]])
        for index in range(max(blocked, request.looked_ahead), len(wanted)):
            request.looked_ahead = index
            if (version := wanted[index]) > 0:
                if graph.tasks.state[graph.versions.producer[version]] != DONE:
                    return
                self._content(version, request.fetch.request)

    def _look_ahead_for_reports(self, settled: int) -> None:
        graph = self._graph
        if graph.reporting[0] >= self._reports_looked_at:
            for task in heapq.nsmallest(_MESSAGE_VALUES, graph.reporting):
                if task < settled and graph.versions.size[graph.tasks.ticket[task]]:
                    self._content(graph.tasks.ticket[task], _REPORTS)
                    self._reports_looked_at = task + 1
