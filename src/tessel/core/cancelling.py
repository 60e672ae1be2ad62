"""Cancelling the unfinished calls of a notebook's interrupted cell.

The first fails as if it had crashed, and the others as if they had needed it. So the script has one
failure to go back to, and the job's next run tries them all again. A call fails only once it is
ready, and so keeps its inputs. Tessel's own tasks are brief, and may hold done calls' updates, so
they run.
"""

import re

from tessel.core.graph import Graph
from tessel.core.lineage import Lineage
from tessel.core.tables import READY, SENT
from tessel.core.undeclared.redo import Redo
from tessel.protocol.script import CANCELLED
from tessel.protocol.work import HELPER_PREFIX

_ACTIVE = re.compile(b"[%c%c]" % (READY, SENT))


class Cancelling:
    def __init__(self, graph: Graph, redo: Redo, lineage: Lineage) -> None:
        self._graph, self._redo, self._lineage = graph, redo, lineage
        self._end = 0  # The first row that is not affected.
        self._first = 0  # That has been cancelled.

    def cancel(self) -> None:
        self._end, self._first = self._graph.count, 0

    def advance(self, now: float) -> None:
        """Call just before ready tasks are sent. A done call may yet be taken back."""
        graph, tasks = self._graph, self._graph.tasks
        if not self._end or graph.settled() >= self._end:
            return
        if sent := {row for row in self._active() if tasks.state[row] == SENT}:
            self._redo.stop_attempts(sent, now)
        for row in self._active():
            if tasks.state[row] == READY:
                if 0 < self._first < row and graph.reports_failure(self._first):
                    tasks.cause[row] = self._first
                else:
                    self._first, graph.crashes[row] = row, CANCELLED
                graph.suspend(row)
                graph.fail(row)

    def _active(self) -> list[int]:
        """Done calls that are being made again are left to that."""
        graph, revived = self._graph, self._lineage.revived
        found = _ACTIVE.finditer(graph.tasks.maps["state"], graph.settled(), self._end)
        rows = (row for each in found if (row := each.start()) not in revived)
        kinds, kind = graph.kinds, graph.tasks.kind
        return [row for row in rows if not kinds[kind[row]].name.startswith(HELPER_PREFIX)]
