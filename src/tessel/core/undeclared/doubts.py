"""Which tasks may yet be taken back, and which inputs they would then need.

A task of an untrusted line that used undeclared files is in *doubt* until it retires, and so is all
that is built on it. An input whose producer shares all of a task's doubts would be made again along
with it. Any other must be stored, even within a unit, and kept.
"""

from collections.abc import Callable, Iterator, Sequence

from tessel.core.graph import Graph
from tessel.core.undeclared.order import Order

#: Each is the ticket with whose retirement it ends, and the task that it is named after.
Reasons = frozenset[tuple[int, int]]

_NONE: Reasons = frozenset()
_MAX_REASONS, _FIRST_SWEEP = 8, 65536


class Doubts:
    def __init__(self, graph: Graph, order: Order) -> None:
        self._graph, self._order = graph, order
        self._reasons: dict[int, Reasons] = {}  # Of tasks that have run.
        self._last, self._sweep_at = 0, _FIRST_SWEEP

    @property
    def any(self) -> bool:
        return self._last >= self._order.retired

    def has(self, task: int) -> bool:
        return task in self._reasons and max(self._reasons[task])[0] >= self._order.retired

    def foresee(self, unit: Sequence[int], is_user: Callable[[int], bool]) -> set[int]:
        """Return the inputs that would have to be kept, if these tasks ran."""
        return {version for _, _, needed in self._trace(unit, is_user) for version in needed}

    def note(self, ran: Sequence[int], users: set[int]) -> Iterator[tuple[int, list[int]]]:
        """Yield the inputs to keep, each lot after the ticket whose retirement ends that."""
        if not self.any:
            self._reasons.clear()
        for task, reasons, needed in self._trace(ran, users.__contains__):
            if reasons:
                self._reasons[task], until = reasons, max(reasons)[0]
                self._last = max(self._last, until)
                yield until, needed
            else:
                self._reasons.pop(task, None)  # An earlier attempt's.
        if len(self._reasons) > self._sweep_at:
            self._reasons = {task: each for task, each in self._reasons.items() if self.has(task)}
            self._sweep_at = _FIRST_SWEEP + 2 * len(self._reasons)

    def _trace(
        self, unit: Sequence[int], is_user: Callable[[int], bool]
    ) -> Iterator[tuple[int, Reasons, list[int]]]:
        graph, producer = self._graph, self._graph.versions.producer
        inside: dict[int, Reasons] = {}
        for task in unit:
            read = [version for version in graph.inputs(task) if version > 0]
            if is_user(task):  # Whatever takes back its ancestors does so through it.
                reasons, needed = frozenset([(graph.tasks.ticket[task], task)]), read
            else:
                makers = map(producer.__getitem__, read)
                theirs = [inside[each] if each in inside else self._open(each) for each in makers]
                reasons = max(theirs, key=len, default=_NONE)
                if not all(map(reasons.issuperset, theirs)):
                    reasons = reasons.union(*theirs)
                needed = [v for v, its in zip(read, theirs, strict=True) if its != reasons]
                if len(reasons) > _MAX_REASONS:
                    reasons = frozenset([(max(reasons)[0], task)])
            inside[task] = reasons
            yield task, reasons, needed

    def _open(self, task: int) -> Reasons:
        reasons, retired = self._reasons.get(task, _NONE), self._order.retired
        if reasons and min(reasons)[0] < retired:
            return frozenset(each for each in reasons if each[0] >= retired)
        return reasons
