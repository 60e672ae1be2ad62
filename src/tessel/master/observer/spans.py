"""When each unit ran, on the master's clock."""

import time
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from tessel.core.attempts import Unit
from tessel.protocol.work import Outcome


@dataclass(slots=True)
class Span:
    """A committed unit's time on its worker."""

    unit: Unit
    outcome: Outcome
    node: str
    began: float
    delay: float  #: How long both the unit and its worker were waiting for something else.
    is_first: bool  #: On its worker, which had to start.


@dataclass
class _Node:
    offset: float  # The master's clock, less the node's.
    free_since: dict[int, float] = field(default_factory=dict)  # By worker.


class Spans:
    """Nodes' clocks are trusted until one puts a unit before its sending or after its commit."""

    def __init__(self) -> None:
        self._nodes: dict[str, _Node] = {}

    def measure(self, unit: Unit, now: float) -> Span | None:
        """Return None for a unit whose worker died under it."""
        outcome = unit.outcome
        if outcome is None or unit.host is None:
            return None
        name = unit.host.member.name
        node = self._nodes.get(name) or self._nodes.setdefault(name, _Node(now - time.time()))
        timed = outcome.pieces[0] if outcome.pieces else outcome
        began = timed.ended - timed.busy_seconds
        node.offset = min(max(node.offset, unit.sent_at - began), now - timed.ended)
        began += node.offset
        free_since = node.free_since.get(timed.pid, 0.0)
        node.free_since[timed.pid] = max(free_since, began + timed.busy_seconds)
        # Tasks that were handed over ahead of the rest of their unit have no time of sending.
        delay = max(0.0, began - max(unit.sent_at, free_since)) if unit.sent_at else 0.0
        delay *= not unit.is_toured  # Its worker had other turns meanwhile.
        return Span(unit, outcome, name, began, delay, is_first=not free_since)

    def by_worker(self, span: Span, now: float) -> Iterator[Span]:
        """Yield a span for each of a bundle's pieces, or else the one."""
        unit, pieces = span.unit, span.outcome.pieces
        if not pieces:
            yield span
            return
        tickets = sorted(ticket for piece in pieces for ticket in piece.tickets)
        place = {ticket: index for index, ticket in enumerate(tickets)}
        for piece in pieces:
            places = [place[ticket] for ticket in piece.tickets]
            seconds = [span.outcome.seconds[index] for index in places]
            outcome = Outcome(len(places), False, 0, [], seconds, piece.busy_seconds)
            outcome.ended, outcome.pid = piece.ended, piece.pid
            part = replace(unit, tasks=[unit.tasks[index] for index in places], outcome=outcome)
            yield from filter(None, [self.measure(part, now)])
