"""Running a unit a second time, on another machine: an overdue one, or one that `backups` names.

Neither attempt can do anything that others could see. The first is *fenced* before its *twin* is
sent, which its node refuses if it has been outside already (`node/fences.py`). The twin is fenced
from its start (`worker/speculating.py`). A fenced attempt ends with its worker before an outside
effect, and its function then gets no more twins. See `journal/twins.md`.

A twin is a unit with no tasks, which only this module knows of. If it is the first to end well, it
takes over the tasks, and the other is cancelled. With any other news of either, the twin gives way.
So the rest of the master only ever sees one attempt.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from functools import cache

from tessel.core.attempts import Stage, Unit
from tessel.core.backups import Backups
from tessel.core.columns import gather
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.laggards import Laggards
from tessel.core.lineage import Lineage
from tessel.core.step import Outbox
from tessel.core.undeclared.forwarding import Forwarding
from tessel.core.underway import Underway
from tessel.protocol.ahead import FAR
from tessel.protocol.nodes import Cause, Ran, Returned
from tessel.protocol.twins import Fence, Fenced, Unfence
from tessel.protocol.work import Size

LEAST_SECONDS = 1.0  #: No unit is overdue sooner.
_OVERDUE = 1.5  # In times of the longest that such a unit usually takes.
_MOST_DOUBLINGS = 6
_CROWD = 4  # One in so many of a node's slots.
_LOOK_SECONDS_A_UNIT = 1e-4
_BUSY_PAUSE = 10  # Times as long, while no core is free.
_LONG_CHAIN = 3  # In times of its overdue link.
_LINKS_TO_LOOK = 16
_ASKS_A_LENGTH = 4


@dataclass(eq=False)
class _Race:
    first: Unit
    twin: Unit
    is_backup: bool


class Twins:
    def __init__(
        self,
        graph: Graph,
        dispatcher: Dispatcher,
        commits: Commits,
        lineage: Lineage,
        forwarding: Forwarding,
        laggards: Laggards,
        underway: Underway,
        outbox: Outbox,
    ) -> None:
        self.started = self.won = 0
        self._graph, self._dispatcher, self._commits = graph, dispatcher, commits
        self._lineage, self._forwarding, self._laggards = lineage, forwarding, laggards
        self._underway, self._placement, self._outbox = underway, underway.placement, outbox
        self._races: dict[int, _Race] = {}  # By the numbers of both units.
        self._barred: set[int] = set()  # Digests of functions.
        self._losses: Counter[int] = Counter()  # By kind: twins in a row that gained nothing.
        self._asked: set[Host] = set()  # They have yet to answer.
        self._asked_for_backups: set[Host] = set()  # Some of those.
        self._ask_at: dict[int, float] = {}  # By unit.
        self._fenced: list[tuple[Unit, bool]] = []  # They await their twins, which may be backups.
        self._backups, self._look_at = Backups(graph, dispatcher), 0.0

    def tick(self, now: float, *, is_behind: bool) -> None:
        """A master that `is_behind` has no time for backups."""
        for race in [race for race in self._all() if not self._is_on(race)]:
            self._call_off(race)
        units, placement = self._underway.units, self._placement
        if now < self._look_at or not self._is_allowed:
            return
        free = sum(host.open_cores - host.load for host in placement.idle) - self._graph.ready_count
        self._look_at = now + _LOOK_SECONDS_A_UNIT * len(units) * (1 if free > 0 else _BUSY_PAUSE)
        self._ask_at = {number: at for number, at in self._ask_at.items() if number in units}
        overdue = self._find_overdue(now)
        if not self._laggards.are_few(overdue):  # Then the tasks are long, and not the nodes slow.
            overdue = {host: each for host, each in overdue.items() if host.slow}
        for host, patiences in overdue.items():
            due = {n: s for n, s in patiences.items() if now >= self._ask_at.get(n, 0.0)}
            if not due or host in self._asked or not self._apart_from(host):
                continue
            if most := self._count_worth_twins(host, patiences, free):
                self._ask(host, due, most, now)
                free -= len(due)
        if not is_behind:
            self._back_up(free, now)

    def on_fenced(self, host: Host, message: Fenced) -> None:
        self._asked.discard(host)
        units = filter(None, map(self._underway.units.get, message.units))
        self._fenced += [(unit, host in self._asked_for_backups) for unit in units]
        self._asked_for_backups.discard(host)

    def advance(self, now: float) -> None:
        """Call after each round of dispatch."""
        able = cache(self._able_hosts) if self._fenced else self._able_hosts
        while self._fenced:
            unit, is_backup = self._fenced.pop()
            if not (unit.host and unit.tasks and unit.number in self._underway.units):
                continue
            size = self._graph.sizes[self._graph.tasks.kind[unit.tasks[0]]]
            if twin := self._start(unit, able(unit.host, size), now):
                self._races[unit.number] = self._races[twin.number] = _Race(unit, twin, is_backup)
                self.started += 1
            else:
                self._outbox.send(unit.host, Unfence(unit.number))

    def on_ran(self, message: Ran, now: float) -> None:
        """Call before anything else hears of it."""
        outcome = message.outcome
        if outcome.went_outside and (unit := self._underway.units.get(message.unit)):
            self._bar(unit)
        if (race := self._races.get(message.unit)) is None:
            return
        first, twin = race.first, race.twin
        went_well = outcome.count and not (outcome.failed or outcome.raised or outcome.is_doubtful)
        kind = self._graph.tasks.kind[first.tasks[0]] if first.tasks else 0
        if message.unit == twin.number and went_well and self._is_on(race):
            self._losses.pop(kind, None)
            self._laggards.on_overtaken(first, now)
            self._take_over(race)
            return
        if outcome.count and first.host and not (first.host.slow or race.is_backup):
            self._losses[kind] += 1
        # One that has handed over a part of its tasks may get a twin for the rest.
        self._call_off(race, is_final=message.unit == twin.number)

    def on_returned(self, message: Returned) -> bool:
        """Return whether that is all there is to do about it."""
        if race := self._races.get(message.unit):
            if message.cause in (Cause.KILLED, Cause.FELLED, Cause.CRASHED):
                self._bar(race.first)
            self._call_off(race, is_final=message.cause is not Cause.RECALLED)
        unit = self._underway.units.get(message.unit)
        if not (unit and message.was_fenced and message.cause is Cause.KILLED):
            return False
        self._bar(unit)
        self._commits.squash(unit)  # It has met the fence, so nobody is to blame.
        return True

    def on_lost(self, host: Host, now: float) -> None:
        """Call before its units are given up. Those that it may keep running stay fenced."""
        self._asked.discard(host)
        self._asked_for_backups.discard(host)
        self._backups.on_lost(host, now)
        for race in self._all():
            if race.twin.host is host:
                self._call_off(race)
            elif race.first.host is host and self._is_on(race):
                self._take_over(race)

    @property
    def _is_allowed(self) -> bool:
        return self._forwarding.allows_tours and not self._underway.space.tight

    def _all(self) -> list[_Race]:
        return [race for number, race in self._races.items() if number == race.twin.number]

    def _back_up(self, free: int, now: float) -> None:
        def is_due(unit: Unit) -> bool:
            is_asked = unit.host in self._asked or now < self._ask_at.get(unit.number, 0.0)
            return not is_asked and self._may_race(unit)

        for host, due in self._backups.find(free, is_due, now).items():
            most = self._backups.most_a_node(free, min(due.values()) / _ASKS_A_LENGTH)
            self._ask(host, due, most, now)
            self._asked_for_backups.add(host)

    def _ask(self, host: Host, due: dict[int, float], most: int, now: float) -> None:
        self._ask_at |= {n: now + seconds / _ASKS_A_LENGTH for n, seconds in due.items()}
        self._asked.add(host)
        self._outbox.send(host, Fence(due, most))

    def _find_overdue(self, now: float) -> dict[Host, dict[int, float]]:
        """Return, by host and unit, the seconds that make it overdue if it has run for them."""
        found: defaultdict[Host, dict[int, float]] = defaultdict(dict)
        for unit in self._underway.units.values():
            if (host := unit.host) and now > unit.sent_at + LEAST_SECONDS:
                # A tour's turns start when their node sees fit.
                since = host.ends_tours_at if unit.chains and not host.slow else unit.sent_at
                if now > since + LEAST_SECONDS and now > since + (seconds := self._patience(unit)):
                    found[host][unit.number] = seconds
        return found

    def _patience(self, unit: Unit) -> float:
        if not (unit.host and self._may_race(unit)):
            return math.inf
        usual, long = self._laggards.expect_of_a_worker(unit)
        if unit.host.slow:
            return _OVERDUE * usual + LEAST_SECONDS
        doublings = min(self._losses[self._graph.tasks.kind[unit.tasks[0]]], _MOST_DOUBLINGS)
        return _OVERDUE * long * 2.0**doublings + LEAST_SECONDS

    def _count_worth_twins(self, host: Host, overdue: Collection[int], free: int) -> int:
        """Twins take free cores, unless the node has kept pace and so these are just long tasks.

        If it is clearly to blame, and holds up long chains, they go ahead of other work too.
        """
        units, kinds = [self._underway.units[n] for n in overdue], self._graph.tasks.kind
        workers = sum(unit.chains or unit.pieces or 1 for unit in units)
        is_to_blame = host.slow or workers >= max(2, host.share)
        if is_to_blame and (free >= workers or any(map(self._holds_up_chain, units))):
            return workers
        has_kept_pace = any(self._laggards.has_kept_pace(host, kinds[u.tasks[0]]) for u in units)
        is_excused = has_kept_pace and not host.slow and workers < max(2, host.share // _CROWD)
        return 0 if is_excused else max(0, free)

    def _holds_up_chain(self, unit: Unit) -> bool:
        tasks, task, behind = self._graph.tasks, unit.tasks[0], 0.0
        estimates = self._dispatcher.estimates
        for _ in range(_LINKS_TO_LOOK):
            kind = tasks.kind[task]
            behind += estimates.seconds[kind] * estimates.is_timed(kind)
            if not (task := tasks.successor[task]):
                break
        return behind > _LONG_CHAIN * self._laggards.expect_of_a_worker(unit)[0]

    def _may_race(self, unit: Unit) -> bool:
        if unit.crew or unit.team or unit.gpus or unit.width or unit.number in self._races:
            return False
        if not unit.tasks or unit.tasks[-1] >= FAR:
            return False
        kinds, samples = self._graph.kinds, self._dispatcher.estimates.samples
        own = set(gather(self._graph.tasks.kind, unit.tasks))
        return all(samples[kind] and kinds[kind].digest not in self._barred for kind in own)

    def _apart_from(self, host: Host) -> list[Host]:
        others = (
            each for each in self._placement.usable if each.open_cores and not each.is_in_team
        )
        return [each for each in others if each.member.machine != host.member.machine]

    def _able_hosts(self, apart_from: Host, size: Size) -> dict[Host, None]:
        return {host: None for host in self._apart_from(apart_from) if host.member.size.holds(size)}

    def _start(self, first: Unit, able: dict[Host, None], now: float) -> Unit | None:
        graph, dispatcher, tasks = self._graph, self._dispatcher, first.tasks
        if not (first.host and self._is_allowed and self._may_race(first)):
            return None
        revived, has_terms = self._lineage.revived, self._forwarding.has_terms
        if any(task in revived or has_terms(task) for task in tasks):
            self._ask_at[first.number] = math.inf
            return None
        if dispatcher.walltimes.apply:
            able = dict.fromkeys(filter(dispatcher.walltimes.test_for(tasks[0], now), able))
        if self._placement.idle.keys().isdisjoint(able):
            able = dict.fromkeys(sorted(able, key=lambda h: h.load / h.open_cores)[:1])
        plan = dispatcher.describe(tasks[:], self._laggards.expect_of_a_worker(first)[1])
        plan.body.is_twin = True
        if not (able and all(v < 0 or graph.versions.extent[v] for v in plan.needed)):
            return None
        return dispatcher.send_aside(plan, able, now)

    def _is_on(self, race: _Race) -> bool:
        """Either may have been squashed, with a unit that it read from."""
        return race.first.number in self._underway.units and race.twin.stage is Stage.SENT

    def _take_over(self, race: _Race) -> None:
        first, twin = race.first, race.twin
        del self._races[first.number], self._races[twin.number]
        tasks, first.tasks = first.tasks, []
        self._commits.squash(first)
        self._dispatcher.take_in_aside(twin, tasks)
        self.won += 1

    def _call_off(self, race: _Race, *, is_final: bool = False) -> None:
        first, twin = race.first, race.twin
        assert first.host is not None
        del self._races[first.number], self._races[twin.number]
        self._dispatcher.cancel_aside(twin)
        self._outbox.send(first.host, Unfence(first.number))
        if is_final:
            self._ask_at[first.number] = math.inf

    def _bar(self, unit: Unit) -> None:
        kinds = set(gather(self._graph.tasks.kind, unit.tasks))
        self._barred.update(self._graph.kinds[kind].digest for kind in kinds)
