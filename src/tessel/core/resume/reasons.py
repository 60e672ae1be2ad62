"""One line for each place in the script whose calls are not skipped because of a change.

A call without a record may simply not have been done, and that needs no word. It gets one if it
stands where a done call stood that has yet to be met, counting from the last call that was skipped.
After a finished run every such call is news, and only the causes are told, not what follows them.
"""

from tessel.core.graph import Graph
from tessel.core.resume.records import Records
from tessel.core.step import Outbox
from tessel.protocol.work import HELPER_PREFIX

DEPENDS = "runs: it depends on a task that is not skipped"


class Reasons:
    def __init__(self, graph: Graph, records: Records, outbox: Outbox, *, is_reused: bool) -> None:
        self._is_reused = is_reused
        self._graph, self._records, self._outbox = graph, records, outbox
        self._explained: set[int] = set()  # Sites.

    def unknown(self, task: int, place: int) -> None:
        """The call has no record. `place` is where it would have stood."""
        graph, records = self._graph, self._records
        if graph.tasks.site[task] in self._explained:
            return
        kind = graph.kinds[graph.tasks.kind[task]]
        displaced = records.places.record[place] if 0 < place < records.end_place else 0
        is_edit = displaced and not records.met[displaced] and kind.name in records.digests
        if not (is_edit or self._is_reused) or not self._is_named(task):
            return
        reason = self.for_unknown(task)
        if not (reason == DEPENDS and self._is_reused and self._explained):
            self.say(task, reason)

    def for_unknown(self, task: int) -> str:
        graph, digests = self._graph, self._records.digests
        kind = graph.kinds[graph.tasks.kind[task]]
        producers = (graph.versions.producer[v] for v in graph.inputs(task) if v > 0)
        if kind.name not in digests:
            return "runs: it is new"
        if kind.digest not in digests[kind.name]:
            return "runs again: its code, code that it calls, or the environment has changed"
        if not all(graph.tasks.record[one] or graph.tasks.constant[one] for one in producers):
            return DEPENDS
        return "runs: no done call has the same code, arguments and inputs"

    def say(self, task: int, reason: str) -> None:
        if (site := self._graph.tasks.site[task]) not in self._explained and self._is_named(task):
            self._explained.add(site)
            self._outbox.notify(f"{self._graph.describe(task)} {reason}")

    def _is_named(self, task: int) -> bool:
        """Built-in tasks are not named. They would speak for the line whose task they follow."""
        kind = self._graph.kinds[self._graph.tasks.kind[task]]
        return not (kind.is_pure or kind.name.startswith(HELPER_PREFIX))
