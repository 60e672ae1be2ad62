"""Taking over attempts that nodes have kept: our own from before a break, or an earlier run's.

A node offers them when it attaches (see `node/orphans.py`). An offer's tasks are *parked*, so that
nothing else runs them. Once their inputs have the very checksums that the attempt read, they become
a unit like any other. An earlier run's must wait for the script to make the same calls, under the
same numbers.

No task waits for an offer for longer than that has run. See `journal/adoption.md`.
"""

import heapq
import itertools
import math
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial

from tessel.core.attempts import Unit
from tessel.core.columns import fill, gather
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.lineage import Lineage
from tessel.core.step import Outbox
from tessel.core.tables import RAN, SENT
from tessel.core.undeclared.forwarding import Forwarding
from tessel.protocol.offers import Adopt, Decline, Lapsed, Offer, digest

_LEAST_PATIENCE_SECONDS, _MOST_PATIENCE_SECONDS = 1.0, 30.0
_QUIET_SECONDS = 1.0  # A call may yet come while the script has made one so lately.
_REVIEW_SECONDS, _REVIEW_SECONDS_AN_OFFER = 0.02, 2e-5


class _Verdict(Enum):
    ADOPT = auto()
    WAIT = auto()
    DECLINE = auto()


@dataclass(eq=False)
class _Case:
    host: Host
    offer: Offer
    offered_at: float
    tasks: list[int]  # Those that the script has called so far.
    parked: set[int] = field(default_factory=set)
    due: float = math.inf  # Set once it keeps a task from running.
    has_other_times: bool = False

    @property
    def began(self) -> float:
        return self.offered_at - self.offer.seconds

    @property
    def is_whole(self) -> bool:
        return len(self.tasks) == len(self.offer.tickets)


class Adoptions:
    def __init__(
        self,
        epoch: int,
        graph: Graph,
        dispatcher: Dispatcher,
        commits: Commits,
        lineage: Lineage,
        forwarding: Forwarding,
        outbox: Outbox,
    ) -> None:
        self.adopted = 0  #: Tasks.
        #: Says whether a call waits for a scout's attempt, which must be its only other result.
        self.awaits_attempt: Callable[[int], bool] = lambda task: False
        self._epoch, self._graph, self._dispatcher = epoch, graph, dispatcher
        self._commits, self._lineage, self._forwarding = commits, lineage, forwarding
        self._outbox = outbox
        self._cases: dict[tuple[Host, int], _Case] = {}
        self._new: list[_Case] = []
        self._recalled: set[int] = set()  # Once each, or a flapping node could hold a task up.
        self._awaiting: list[tuple[int, int, _Case]] = []  # A heap, by the next call's ticket.
        self._order = itertools.count()
        self._count = 0  # The graph's.
        self._called_at = self._review_at = 0.0
        self._has_told = False

    def on_attached(self, host: Host, offers: list[Offer], now: float) -> None:
        for offer in offers:
            case = self._cases[host, offer.id] = _Case(host, offer, now, [])
            self._new.append(case)
            self._dispatcher.placement.charge(host, offer.cores)

    def on_lapsed(self, host: Host, lapsed: Lapsed) -> None:
        if (case := self._cases.get((host, lapsed.offer))) and lapsed.is_kept:
            self._uncharge(case)
        elif case:
            self._close(case)

    def on_lost(self, host: Host) -> None:
        for case in [case for case in self._cases.values() if case.host is host]:
            self._close(case)

    def advance(self, now: float) -> None:
        """Call before each dispatch, while there are nodes enough for one."""
        if not self._cases:
            self._awaiting.clear()
            return
        if self._new or self._count != self._graph.count:
            self._count, self._called_at = self._graph.count, now
        met = self._meet_calls(now)
        self._park(list(met), now)
        if now >= self._review_at:
            self._review_at = now + _REVIEW_SECONDS + _REVIEW_SECONDS_AN_OFFER * len(self._cases)
            self._decline_unwanted(now)
            met = dict.fromkeys(case for case in self._cases.values() if case.parked)
        for case in filter(self._is_open, met):
            self._decide(case, now)

    def _is_open(self, case: _Case) -> bool:
        return (case.host, case.offer.id) in self._cases

    def _meet_calls(self, now: float) -> dict[_Case, None]:
        """Return the offers of which more calls are known. Decline those for other calls."""
        graph, met, awaiting = self._graph, dict[_Case, None](), self._awaiting
        due, self._new = self._new, []
        while awaiting and awaiting[0][0] < graph.next_ticket:
            due.append(heapq.heappop(awaiting)[-1])
        due = sorted(filter(self._is_open, due), key=lambda case: case.began)
        if due:  # So that a task which is SENT is in a unit, or parked here.
            self._lineage.unpark()
            self._dispatcher.disband_crew(now)
        for case in due:
            offer, count = case.offer, bisect_left(case.offer.tickets, graph.next_ticket)
            tasks = gather(graph.versions.producer, offer.tickets[:count])
            found = gather(graph.tasks.ticket, tasks), gather(graph.tasks.fingerprint, tasks)
            is_odd = offer.epoch == self._epoch and count < len(offer.tickets)  # A scout's.
            if is_odd or found != (offer.tickets[:count], offer.fingerprints[:count]):
                self._decline(case)
                continue
            case.tasks = tasks
            if tasks:
                met[case] = None
            if not case.is_whole:
                heapq.heappush(awaiting, (offer.tickets[count], next(self._order), case))
        return met

    def _decline_unwanted(self, now: float) -> None:
        """The script has stopped short of their calls, and other tasks wait for cores."""
        placement = self._dispatcher.placement
        short = self._graph.ready_count + placement.load - placement.open_cores
        if now < self._called_at + _QUIET_SECONDS or short <= 0:
            return
        for case in sorted(self._cases.values(), key=lambda case: -case.began):
            if short > 0 and case.offer.cores and case.host.claim and not case.is_whole:
                short -= case.offer.cores
                self._decline(case)

    def _park(self, cases: list[_Case], now: float) -> None:
        state, holders = self._graph.tasks.state, dict[int, Unit]()
        for case in cases:
            tasks = [task for task in case.tasks if task not in case.parked]
            if sent := [task for task in tasks if state[task] == SENT]:
                units = self._dispatcher.units.values()
                holders = holders or {task: unit for unit in units for task in unit.tasks}
                self._recall(case, sent, holders)
            if any(state[task] >= SENT or self.awaits_attempt(task) for task in tasks):
                self._decline(case)
                continue
            for task in tasks:
                self._graph.take(task)
            case.parked.update(tasks)

    def _recall(self, case: _Case, tasks: list[int], holders: dict[int, Unit]) -> None:
        """Give up the units that have these tasks, if the offer is ahead of them."""
        rivals = {holders.get(task): None for task in tasks}
        is_ahead = all(
            u and not (u.pieces or u.chains or u.crew) and u.sent_at > case.began for u in rivals
        )
        if is_ahead and self._recalled.isdisjoint(tasks) and self._judge(case) is _Verdict.ADOPT:
            self._recalled.update(tasks)
            for unit in filter(None, rivals):
                self._commits.lose(unit)

    def _decide(self, case: _Case, now: float) -> None:
        verdict = self._judge(case)
        if verdict is _Verdict.ADOPT:
            self._adopt(case, now)
        elif verdict is _Verdict.DECLINE or now > case.due:
            self._decline(case)
        elif not all(gather(self._graph.tasks.waiting, case.parked)):
            patience = max(case.offer.seconds, _LEAST_PATIENCE_SECONDS)
            case.due = min(case.due, now + min(patience, _MOST_PATIENCE_SECONDS))

    def _judge(self, case: _Case) -> _Verdict:
        graph, host, made = self._graph, case.host, case.tasks
        tasks, versions = graph.tasks, graph.versions
        if (
            host.unfit
            or host.suspect
            or host.member.draining
            or made != sorted(made)
            or max(gather(tasks.state, made)) >= RAN
            or any(gather(tasks.cause, made))
            or not self._lineage.revived.keys().isdisjoint(made)
            or any(map(self._forwarding.has_terms, made))
        ):
            return _Verdict.DECLINE
        if not case.is_whole:
            return _Verdict.WAIT
        plan = self._dispatcher.describe(made)
        if not all(version < 0 or versions.extent[version] for version in plan.needed):
            return _Verdict.WAIT

        def checksum(version: int) -> int:
            return versions.checksum[version] if version > 0 else graph.blobs.checksum[-version]

        sum_up = partial(digest, plan.body.calls, graph.kinds, checksum)
        case.has_other_times = sum_up() != case.offer.digest
        if case.has_other_times and sum_up(is_loose=True) != case.offer.loose_digest:
            return _Verdict.DECLINE
        unstored = set(case.offer.unstored)
        # The script may have yet to drop them.
        return _Verdict.ADOPT if unstored.issubset(plan.body.unstored) else _Verdict.WAIT

    def _adopt(self, case: _Case, now: float) -> None:
        case.parked.clear()
        self._close(case)
        unit = self._dispatcher.adopt(case.tasks, case.host, now)
        unit.sent_at, unit.cut, unit.is_adopted = case.began, True, True
        fill(self._graph.tasks.floor, case.tasks, case.offer.floor)
        if case.offer.epoch != self._epoch:
            self._note_inheritance(unit, now)
        self._commits.repeats.on_adopted(case.tasks)
        self.adopted += len(case.tasks)
        self._outbox.send(case.host, Adopt(case.offer.id, unit.number, case.has_other_times))

    def _note_inheritance(self, unit: Unit, now: float) -> None:
        unit.sent_at = now  # So its files are dated after those that this run's script has written.
        unit.is_adopted = False  # It is fenced, so it has no effect that could come twice.
        if not self._has_told:
            self._has_told = True
            example = self._graph.describe(unit.tasks[0])
            self._outbox.notify(
                f"carrying on with tasks that the last run started, such as {example}"
            )

    def _decline(self, case: _Case) -> None:
        self._close(case)
        self._outbox.send(case.host, Decline(case.offer.id))

    def _close(self, case: _Case) -> None:
        del self._cases[case.host, case.offer.id]
        self._uncharge(case)
        self._graph.end_attempt(sorted(case.parked))

    def _uncharge(self, case: _Case) -> None:
        self._dispatcher.placement.charge(case.host, -case.offer.cores)
        case.offer.cores = 0
