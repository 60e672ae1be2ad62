"""Running tasks that have offered inner calls: when those run, and what the tasks are told.

An offered call takes only an idle slot. Once its task awaits it, the task *lends* its own cores,
and the call starts at once: where it is queued, or else on those cores. If it cannot, it is
declined, and runs inline. So no wait hangs on a slot, and a full cluster starts no more tasks.
"""

from collections import deque
from dataclasses import dataclass, field

from tessel.core.attempts import Stage
from tessel.core.deliveries import Deliveries
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.nested.inners import Inner, Inners
from tessel.core.step import Outbox
from tessel.core.tables import FAILED
from tessel.protocol.nested import (
    BRIEF_SECONDS,
    MOST_BYTES,
    Answer,
    Asked,
    Await,
    Fate,
    Leave,
    Lend,
    Offer,
    PieceName,
    Rush,
    Started,
    Withdraw,
)
from tessel.protocol.nodes import Cause, Retried, Returned

_MOST_SENDS, _MOST_ANSWER_BYTES = 3, 3 * MOST_BYTES
_MOST_UNASKED_BYTES = 256 * 2**20  # Of results, for one task.
_SWEEP_SECONDS = 0.5
_ABSENCE_SECONDS = 2.0  # In a resumed run, nodes have yet to say what they hold.
_STORING_SECONDS = 10.0
_FATES = {Cause.KILLED: Fate.ENDED, Cause.CRASHED: Fate.FAILED, Cause.FELLED: Fate.FAILED}


@dataclass(eq=False, slots=True)
class Outer:
    """One attempt of a task."""

    host: Host
    unit: int  #: As its node knows it.
    row: int
    calls: dict[bytes, Inner] = field(default_factory=dict)  #: That have no answer yet.
    blobs: dict[PieceName, int] = field(default_factory=dict)  #: 0 if we could not take it.
    awaited: Inner | None = None
    cores: int = 0
    lent: int | None = None  #: Of those.
    lent_at: float = 0.0
    unasked_bytes: int = 0


class Outers:
    def __init__(
        self,
        graph: Graph,
        inners: Inners,
        dispatcher: Dispatcher,
        deliveries: Deliveries,
        outbox: Outbox,
    ) -> None:
        self._graph, self.inners, self._dispatcher = graph, inners, dispatcher
        self._placement, self._deliveries, self._outbox = dispatcher.placement, deliveries, outbox
        self._outers: dict[tuple[Host, int], Outer] = {}
        self._held: deque[Inner] = deque()  # For idle slots. It has stale entries.
        self._due: dict[Inner, None] = {}  # Something may have to be done about these.
        self._sweep_at = 0.0

    @property
    def are_waiting(self) -> bool:
        """Whether any may be, or may be about to."""
        return bool(self._outers)

    def on_asked(self, host: Host, message: Asked, now: float) -> None:
        request, outer = message.request, self._outers.get((host, message.unit))
        match request:
            case Offer():
                outer = outer or Outer(
                    host, message.unit, self._graph.versions.producer[request.ticket]
                )
                self._outers[host, message.unit] = outer
                self._on_offer(outer, request, now)
            case Await(key) if outer and key in outer.calls:
                outer.awaited = outer.calls[key]
                outer.cores, self._due[outer.awaited] = message.cores, None
            case Await(key):  # Its answer may be on the way.
                self._outbox.send(host, Answer(message.unit, key, Fate.DECLINED))
            case Withdraw(keys) if outer:
                for inner in filter(None, map(outer.calls.get, keys)):
                    self._let_go(outer, inner, is_kept=False)
            case Leave(is_lost) if outer:
                self._leave(outer, is_lost=is_lost)

    def on_lost(self, host: Host) -> None:
        for outer in [each for each in self._outers.values() if each.host is host]:
            self._leave(outer, is_lost=True)

    def on_returned(self, host: Host, message: Returned) -> bool:
        """Return whether the unit is an inner call's."""
        unit = self._dispatcher.units.get(message.unit)
        if not (inner := unit and unit.tasks and self.inners.by_row.get(unit.tasks[0])):
            return False
        if message.remains:
            self._outbox.send(host, Retried(message.unit))
        may_go_again = message.cause is Cause.RECALLED
        self.inners.give_up(
            inner, Fate.DONE if may_go_again else _FATES.get(message.cause, Fate.DECLINED)
        )
        self._due[inner] = None
        return True

    def advance(self, now: float, *, may_send: bool) -> None:
        graph, by_row = self._graph, self.inners.by_row
        ended = (row for unit in self._outbox.step.done for row in unit.tasks[:1])
        self._due.update(dict.fromkeys(filter(None, map(by_row.get, (*ended, *graph.stirred)))))
        graph.stirred[:] = [row for row in graph.stirred if row not in by_row]
        if now >= self._sweep_at:  # Run-ahead may have taken news from `stirred`.
            self._sweep_at = now + _SWEEP_SECONDS
            self.inners.sweep(spares_none=self._dispatcher.space.tight)
            self._due.update({each.awaited: None for each in self._outers.values() if each.awaited})
        may_send &= not self._dispatcher.space.tight
        due, self._due = self._due, {}
        for inner in due:
            if inner.row in by_row:
                self._attend_to(inner, now, may_send=may_send)
        if may_send:
            self._fill_idle_slots(now)
        self._placement.inner_calls = len(self._held)

    def _on_offer(self, outer: Outer, offer: Offer, now: float) -> None:
        if offer.forgets:
            self._release_blobs(outer)
        for part in offer.parts:
            try:
                outer.blobs[part.checksum, part.size] = self._graph.blobs.put_far(part)
            except OSError:  # TMPDIR is full.
                outer.blobs[part.checksum, part.size] = 0
        blobs = [outer.blobs[name] for name in offer.call.pieces]
        if inner := self.inners.enter(outer.row, offer.call, blobs, now):
            outer.calls[inner.key], inner.askers[outer], self._due[inner] = inner, None, None
            if not self.inners.is_held(inner):
                self._outbox.send(outer.host, Started(outer.unit, inner.key))

    def _attend_to(self, inner: Inner, now: float, *, may_send: bool) -> None:
        waiting = [outer for outer in inner.askers if outer.awaited is inner]
        if self.inners.is_held(inner) and inner.sends >= _MOST_SENDS:
            inner.fate = Fate.DECLINED
        elif self.inners.is_held(inner) and not waiting:
            self._held.append(inner)
        elif self.inners.is_held(inner):
            outer = waiting[0]
            if may_send and outer.host in self._placement.usable:
                self.inners.send(inner, {outer.host: None}, now)
            else:
                inner.fate = Fate.DECLINED
        elif waiting and inner.unit and inner.unit.stage in (Stage.RAN, Stage.STORED):
            # It may wait for room, which only the end of its task would make.
            inner.stored_by = inner.stored_by or now + _STORING_SECONDS
            if inner.unit.blockers or now >= inner.stored_by:
                self.inners.give_up(inner, Fate.DECLINED)
        if self.inners.has_ended(inner):
            for outer in list(inner.askers):
                self._deliver(outer, inner, now)
            return
        if waiting and (unit := inner.unit) and unit.host and unit.stage is Stage.SENT:
            self._outbox.send(unit.host, Rush(unit.number))
        for outer in waiting:
            if outer.lent is None:
                outer.lent, outer.lent_at = outer.cores, now
                self._placement.charge(outer.host, -outer.lent)
                self._outbox.send(outer.host, Lend(outer.unit))

    def _fill_idle_slots(self, now: float) -> None:
        graph, placement, estimates = self._graph, self._placement, self._dispatcher.estimates
        while self._held:
            inner = self._held[0]
            kind = graph.tasks.kind[inner.row]
            if not (inner.askers and self.inners.is_held(inner)):
                pass
            elif estimates.is_timed(kind) and estimates.seconds[kind] < BRIEF_SECONDS:
                inner.fate, self._due[inner] = Fate.DECLINED, None
            elif placement.demand + graph.ready_count >= placement.cores:
                return
            elif not estimates.is_timed(kind) and now < inner.offered_at + BRIEF_SECONDS:
                return  # If it is brief, its task is about to find that out.
            else:
                has_time = self._dispatcher.walltimes.test_for(inner.row, now)
                able = placement.fitting(graph.sizes[kind], has_time)
                idle = (host for host in placement.idle if host in able and not host.is_in_team)
                if not (host := next(idle, None)):
                    return
                self.inners.send(inner, {host: None}, now)
                for outer in inner.askers:
                    self._outbox.send(outer.host, Started(outer.unit, inner.key))
            self._held.popleft()

    def _deliver(self, outer: Outer, inner: Inner, now: float) -> None:
        graph, is_awaited = self._graph, outer.awaited is inner
        fate = Fate.FAILED if graph.tasks.state[inner.row] == FAILED else inner.fate
        answer, ticket = (
            Answer(outer.unit, inner.key, fate, is_awaited),
            graph.tasks.ticket[inner.row],
        )
        if fate is Fate.DONE:
            stored = [ticket] * (graph.versions.size[ticket] > 0) + [ticket + 1]
            size = sum(graph.versions.size[version] for version in stored)
            if not is_awaited and outer.unasked_bytes + size > _MOST_UNASKED_BYTES:
                return
            contents = self._fetch(inner, stored, now)
            if contents is None and inner.fate is Fate.DONE:
                self._due[inner] = None
                return
            *reports, answer.value = contents or [b""]
            answer.fate, answer.report = inner.fate, b"".join(reports)
            answer.errors = inner.unit.outcome.errors if inner.unit and inner.unit.outcome else b""
            outer.unasked_bytes += size * (not is_awaited)
        self.inners.counted[answer.fate.name.lower()] += 1
        self._account(outer, inner, now, is_taken=answer.fate is Fate.DONE)
        self._outbox.send(outer.host, answer)
        self._let_go(outer, inner, is_kept=answer.fate is Fate.DONE)

    def _account(self, outer: Outer, inner: Inner, now: float, *, is_taken: bool) -> None:
        waste, site = self._dispatcher.trials.waste, self._graph.tasks.site[outer.row]
        if outer.awaited is inner and outer.lent:
            waste.lent_seconds[site] += outer.lent * (now - outer.lent_at)
        if is_taken and (unit := inner.unit) and unit.outcome:
            waste.inner_seconds[site] += unit.cores * sum(unit.outcome.seconds)

    def _fetch(self, inner: Inner, versions: list[int], now: float) -> list[bytes] | None:
        """Return None until they are here. Nothing is made again: the call can run inline."""
        deliveries, extents = self._deliveries, [self._graph.versions.extent[v] for v in versions]
        if sum(self._graph.versions.size[v] for v in versions) > _MOST_ANSWER_BYTES:
            inner.fate = Fate.DECLINED  # It has printed more than a message holds.
            return None
        if not all(map(deliveries.can_glance, versions)):
            inner.gives_up_at = inner.gives_up_at or now + _ABSENCE_SECONDS
            if now >= inner.gives_up_at or not all(extents):
                inner.fate = Fate.DECLINED
            return None
        contents = list(filter(None, map(deliveries.peek_at_bytes, versions)))
        if len(contents) < len(versions):
            return None
        deliveries.end_peeks(extents)
        return contents

    def _let_go(self, outer: Outer, inner: Inner, *, is_kept: bool) -> None:
        del outer.calls[inner.key], inner.askers[outer]
        if outer.awaited is inner:
            self._placement.charge(outer.host, outer.lent or 0)
            outer.awaited = outer.lent = None
        if not (is_kept or inner.askers):
            self.inners.forget(inner)

    def _leave(self, outer: Outer, *, is_lost: bool) -> None:
        """Calls that have started go on, for the task's next attempt."""
        del self._outers[outer.host, outer.unit]
        for inner in list(outer.calls.values()):
            self._let_go(outer, inner, is_kept=is_lost and not self.inners.is_held(inner))
        self._release_blobs(outer)

    def _release_blobs(self, outer: Outer) -> None:
        self._graph.release(list(filter(None, outer.blobs.values())))
        outer.blobs.clear()
