"""Freeing the states that a member makes and lets go of between two waits.

A member of fifty steps would otherwise store fifty states until the script gets there. A scout says
which versions it has *spent*: dropped with no wait since their making. Once the attempts that read
one are done, it is freed, if room is getting short.

The script may stray from the scout, and want that version. It cannot be made again, since a task
need not give the same result twice. So attempts that are joined by freed versions form a *group*,
which is adopted all at once, and only when the script has made all of its calls and has let go of
the same versions. Otherwise all of it is abandoned, and the script has seen none of it.
A resume would take records one by one, so until then the ledger withholds each maker's.
See journal/freeing-what-scouts-drop.md.
"""

from tessel.core.ahead.attempts import Attempt, Attempts
from tessel.core.ahead.pacing import Pacing
from tessel.core.graph import Graph
from tessel.core.tables import DONE
from tessel.core.undeclared.forwarding import Forwarding
from tessel.core.undeclared.order import Order
from tessel.protocol.ahead import FAR
from tessel.protocol.tags import tag_of

_LEAST_BYTES = 64 * 1024  # A group gets no promises, so it has to be worth a round trip.
_LEAST_FULLNESS = 0.25  # See `Pacing.disk_fullness`. Until then, a stray costs only one call.
_MOST_READERS = 64
_PATIENCE_SECONDS = 2.0  # For the script's next call of a group. It may be waiting for the last.
_MOST_FAILURES = 2  # Of that patience, after which nothing more is freed.


class Intermediates:
    def __init__(
        self, graph: Graph, attempts: Attempts, pacing: Pacing, forwarding: Forwarding, order: Order
    ) -> None:
        self._graph, self._attempts, self._order = graph, attempts, order
        self._pacing, self._trust, self._failures = pacing, forwarding.reserve.trust, 0

    def spend(self, version: int) -> None:
        maker = self._attempts.by_row.get(self._graph.versions.producer[version])
        if maker and version not in maker.spent:
            maker.spent += (version,)
            self._consider(maker, version)

    def on_done(self, attempt: Attempt) -> None:
        by_row, producer = self._attempts.by_row, self._graph.versions.producer
        for version in *self._graph.inputs(attempt.row), *attempt.spent:
            maker = by_row.get(producer[version]) if version >= FAR else None
            if maker and version in maker.spent:
                self._consider(maker, version)

    def is_whole(self, group: list[Attempt]) -> bool:
        """Whether the script has done as the scout did. If that takes long, abandon the group."""
        attempts = self._attempts
        if any(each.row in attempts.doomed for each in group):
            return False
        if all(each.call for each in group) and self._is_closed(group):
            return True
        if attempts.now > max(each.bound_at for each in group) + _PATIENCE_SECONDS:
            attempts.abandon(group[0], "the script has kept a version that was freed")
            self._failures += 1
            for each in attempts.by_row.values() if self._failures >= _MOST_FAILURES else ():
                if each.freed:
                    attempts.abandon(each, "the script keeps versions that scouts do not")
        return False

    def _consider(self, maker: Attempt, version: int) -> None:
        graph, attempts = self._graph, self._attempts
        size, references = graph.versions.size[version], graph.versions.references[version]
        if size < _LEAST_BYTES or references != 1 or version in (*maker.freed, *maker.kept):
            return
        is_barred = graph.has_grounds or self._failures >= _MOST_FAILURES  # `--reuse` keeps more.
        if is_barred or self._pacing.disk_fullness < _LEAST_FULLNESS:
            return
        rows = set(graph.readers(version))
        readers = [attempts.by_row[row] for row in rows if row in attempts.by_row]
        if len(readers) < len(rows) or len(rows) > _MOST_READERS:
            return
        if maker.old_name:  # Its record is being renamed.
            return
        if all(map(self._is_simple, [maker, *readers])) and all(map(self._may_lack, readers)):
            attempts.free(maker, version, readers)

    def _is_simple(self, attempt: Attempt) -> bool:
        """Whether it is done and open, and leaves the script nothing to check."""
        graph, row = self._graph, attempt.row
        is_done = attempt.outcome is not None and graph.tasks.state[row] == DONE
        is_user = tag_of(graph.versions.size[graph.tasks.ticket[row]])
        is_user = is_user or graph.tasks.kind[row] in self._trust.user_kinds
        return is_done and not is_user and self._attempts.is_open(attempt)

    def _may_lack(self, reader: Attempt) -> bool:
        """Whether it is unlikely to want its inputs for a trial, or to wait for a check."""
        graph, by_row = self._graph, self._attempts.by_row
        makers = (by_row.get(graph.versions.producer[v]) for v in graph.inputs(reader.row) if v > 0)
        is_early = reader.outcome and reader.outcome.is_early
        return not is_early and all(map(self._is_simple, filter(None, makers)))

    def _is_closed(self, group: list[Attempt]) -> bool:
        """Whether nothing could ask for a freed version, or take only a part of the group back."""
        graph, tasks, versions = self._graph, self._graph.tasks, self._graph.versions
        calls = {each.call for each in group}
        for each in group:
            row, task = each.row, each.call
            is_user = tag_of(versions.size[tasks.ticket[row]])
            if tasks.state[row] != DONE or is_user or tasks.kind[row] in self._trust.user_kinds:
                return False
            for version in (v - tasks.ticket[row] + tasks.ticket[task] for v in each.freed):
                readers = list(graph.readers(version))
                if versions.references[version] != len(readers) or not calls.issuperset(readers):
                    return False
                if not graph.early.isdisjoint(readers):
                    return False
            for version in filter((0).__lt__, graph.inputs(task)):
                maker = versions.producer[version]
                if maker not in calls and (
                    tasks.state[maker] != DONE or self._order.withholds(maker)
                ):
                    return False
        return True
