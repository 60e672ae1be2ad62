"""Failed calls, for the logbook.

The script hears of a failure only in program order, and of none after the one that ends it. So each
report is fetched here, as soon as its task has failed for good.
"""

from collections.abc import Iterator
from itertools import islice

from tessel.core.columns import gather
from tessel.core.master import Master
from tessel.logbook.entries import Call, FailedCall
from tessel.protocol.reports import last_words
from tessel.protocol.script import Region
from tessel.protocol.wording import as_text, last_lines
from tessel.store.parts import read_private

MOST_FAILURES = 10_000
_MOST_AT_ONCE, _MOST_INPUTS = 256, 256
_MOST_FETCHED_BYTES = 64 * 2**20  # They pass through TMPDIR.
_PRINTED_BYTES, _TEXT_CHARACTERS = 4000, 8000


class Failures:
    def __init__(self, master: Master) -> None:
        self.waiting: dict[int, str] = {}  #: By task: its node.
        self._master, self._graph = master, master.graph
        self._known: set[int] = set()

    def add(self, task: int, node: str) -> None:
        """With no `node`, this is only news if the task is not known to have failed."""
        if bool(node) if task in self._known else len(self._known) < MOST_FAILURES:
            self._known.add(task)
            self.waiting[task] = node

    def take(self, *, is_last: bool = False) -> Iterator[FailedCall]:
        """Yield those whose reports are here, and send for more."""
        graph, deliveries, room = self._graph, self._master.deliveries, _MOST_FETCHED_BYTES
        is_fetching = False
        for task in list(islice(self.waiting, None if is_last else _MOST_AT_ONCE)):
            if not graph.reports_failure(task):
                del self.waiting[task]
                continue
            ticket, report = graph.tasks.ticket[task], None
            size = graph.versions.size[ticket]
            if size <= _MOST_FETCHED_BYTES and deliveries.can_glance(ticket):
                report = deliveries.glance(ticket) if (room := room - size) >= 0 else None
                if report is None and not is_last:
                    is_fetching |= room >= 0
                    continue
            yield self._describe(task, self.waiting.pop(task), report)
        if not is_fetching:
            deliveries.end_glances()

    def doubts(self) -> tuple[list[int], list[int]]:
        """Return `Run.withdrawn` and `Run.unchecked`."""
        graph, standing = self._graph, set(filter(self._graph.reports_failure, self._known))
        unchecked = filter(self._master.order.withholds, standing)
        return gather(graph.tasks.ticket, self._known - standing), gather(
            graph.tasks.ticket, unchecked
        )

    def _describe(self, task: int, node: str, report: bytes | Region | None) -> FailedCall:
        failed = FailedCall(self._call(task), node, as_text(self._graph.crashes.get(task, "")))
        if report is None:
            failed.crash = failed.crash or "its report was too large to record, or out of reach"
            return failed
        printed, failure = last_words(
            read_private(report.path, report.start, report.size)
            if isinstance(report, Region)
            else report
        )
        failed.printed = last_lines(printed, _PRINTED_BYTES)
        failed.failure = failure._replace(
            encoded=b"", message=_cut(failure.message), traceback=_cut(failure.traceback)
        )
        return failed

    def _call(self, task: int) -> Call:
        graph, tasks = self._graph, self._graph.tasks
        inputs = graph.inputs(task)[:_MOST_INPUTS]
        makers = [tasks.site[graph.versions.producer[each]] if each > 0 else -1 for each in inputs]
        name, arguments = graph.kinds[tasks.kind[task]].name, graph.arguments.data
        encoded = arguments.span(tasks.arguments, task)
        return Call(tasks.ticket[task], name, tasks.site[task], encoded, inputs, makers)


def _cut(text: str) -> str:
    half = _TEXT_CHARACTERS // 2
    return as_text(f"{text[:half]}\n...\n{text[-half:]}" if text[_TEXT_CHARACTERS:] else text)
