"""Outputs that were larger than expected, and came when there was no room for that.

Units are let in by what their kinds have written so far, which can be far too little: nothing is
known of the first wave, and sizes change. Once done, such outputs would stay in the reserves that
the oldest task needs in order to free them. So their units are kept short of done, which costs
nothing, until there is room or the oldest task needs them. If a write fails meanwhile, they go.
"""

from tessel.core.attempts import Stage, Unit
from tessel.core.commits import Commits
from tessel.core.graph import Graph
from tessel.core.lineage import Lineage
from tessel.core.space import Space

_TOLERANCE = 1.25
_REVIEW_SECONDS = 0.1


class Overdrafts:
    def __init__(self, graph: Graph, space: Space, commits: Commits, lineage: Lineage) -> None:
        self._graph, self._space, self._commits, self._lineage = graph, space, commits, lineage
        self._held: list[Unit] = []
        self._oldest, self._review_at = 0, 0.0

    def on_ran(self, unit: Unit) -> None:
        written = sum(extent.size for extent in unit.extents[1:])  # Small outputs aren't estimated.
        surprise = written > _TOLERANCE * unit.expected_bytes
        if surprise and unit.stage is Stage.RAN and self._space.tight:
            self._commits.hold(unit)
            self._held.append(unit)
            self._review_at = 0.0

    def review(self, now: float) -> None:
        """Let go of the units that need not wait any longer."""
        if not self._held or (now < self._review_at and self._oldest == self._graph.settled()):
            return
        self._oldest, self._review_at = self._graph.settled(), now + _REVIEW_SECONDS
        free = not self._space.tight or bool(self._lineage.revived)
        held, self._held = self._held, []
        for unit in held:
            if unit.stage is Stage.SQUASHED:
                continue
            if free or _holds_up(unit, self._oldest):
                self._commits.let_go(unit)
            else:
                self._held.append(unit)

    def make_room(self) -> None:
        """Give up the younger half, to run again later."""
        self._held.sort(key=lambda unit: unit.tasks[0])
        for unit in self._held[len(self._held) // 2 :]:
            if not _holds_up(unit, self._graph.settled()):
                self._commits.squash(unit)
        self._held = [unit for unit in self._held if unit.stage is not Stage.SQUASHED]


def _holds_up(first: Unit, task: int) -> bool:
    """Whether the oldest task commits only with or after a unit."""
    seen, todo = {first}, [first]
    while todo:
        unit = todo.pop()
        if unit.stage is not Stage.SQUASHED:
            if task in unit.tasks[:1]:
                return True
            todo += (later := {*unit.dependents, *unit.crew} - seen)
            seen |= later
    return False
