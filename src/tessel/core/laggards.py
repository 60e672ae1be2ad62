"""Which nodes are slow, as opposed to having slow tasks.

A unit is measured against the longest that its functions have lately taken on a typical node, so
uneven tasks get more rope, and a slow node's own times count for nothing. A node is *slow* once it
has been late twice in a row while few others were. It then gets only work that no other has a core
for, and no second copies. Each further offence benches it, for longer each time. A few units on
time clear it. A node is slow too once a twin has overtaken one of its units; see `core/twins.py`.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from statistics import median_low

from tessel.core import teams
from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.roster import Roster
from tessel.core.writers import Writers
from tessel.protocol.nodes import Ran
from tessel.protocol.work import Outcome

NOISE_SECONDS = 0.2  #: A busy machine may delay anything by this much.
_NOTED_SECONDS = 0.02
_FADING = 0.97  # Of a node's longest time, with each unit.
_ON_TIME, _LATE = 1.5, 2.0
_LATE_TO_CONVICT = _ON_TIME_TO_CLEAR = 2
_REST_GROWTH, _LONGEST_REST = 4, 64  # In times of the unit that was late.
_LAPSE_SECONDS = 60.0
_FEW = 4  # At most one host in this many is slow. With more, the tasks are.


@dataclass
class _Record:
    offences: int
    since: float
    lapses_at: float
    on_time: int = 0


class Laggards:
    def __init__(
        self, graph: Graph, dispatcher: Dispatcher, roster: Roster, writers: Writers
    ) -> None:
        self._estimates, self._placement = dispatcher.estimates, dispatcher.placement
        self._graph, self._roster, self._writers = graph, roster, writers
        self._units = dispatcher.units
        self._records: dict[Host, _Record] = {}  # They outlast being cleared.
        self._late: dict[Host, int] = {}  # Units in a row.
        self._late_until: dict[Host, float] = {}  # An idle host has no other way to be cleared.
        self._longest: defaultdict[int, dict[Host, float]] = defaultdict(dict)  # By kind.
        self._on_time: defaultdict[int, set[Host]] = defaultdict(set)  # By kind.
        self._typical: dict[int, float] = {}  # The median of those, until the next tick.

    def on_ran(self, host: Host, message: Ran, now: float) -> None:
        """Call before the dispatcher hears of it."""
        unit = self._units.get(message.unit)
        if unit and self._learn(host, unit, message.outcome, now):
            overdue = {u.host for u in self._units.values() if u.host and self._is_overdue(u, now)}
            if self.are_few(overdue):
                self._convict(host, unit, now)

    def on_overtaken(self, unit: Unit, now: float) -> None:
        """Its slots are free again. If tasks wait, which it would take at once, it rests too."""
        if (host := unit.host) and self.are_few([host]):
            self._convict(host, unit, now)
            if host.slow and self._graph.ready_count:
                rest = _REST_GROWTH * (now - unit.sent_at)
                host.benched_until = max(host.benched_until, now + rest)
                self._roster.refresh(host, now)

    def has_kept_pace(self, host: Host, kind: int) -> bool:
        """Whether its latest unit with such a task was on time."""
        return host in self._on_time[kind]

    def expect_of_a_worker(self, unit: Unit) -> tuple[float, float]:
        """As `_expect`, for a unit, one of a bundle's pieces, or one of a tour's turns."""
        if unit.chains:
            kinds = set(gather(self._graph.tasks.kind, unit.tasks))
            usual = sum(self._estimates.seconds[kind] for kind in kinds)
            return usual, max(usual, sum(map(self._typical_longest, kinds)))
        usual, long = self._expect(unit.tasks)
        if unit.pieces:  # They run side by side.
            return min(usual, unit.seconds), long + min(usual, unit.seconds) - usual
        return usual, long

    def _is_overdue(self, unit: Unit, now: float) -> bool:
        if unit.crew or not unit.cores or not unit.tasks:
            return False  # Lanes have their own patience.
        return now - unit.sent_at > _ON_TIME * self.expect_of_a_worker(unit)[1] + NOISE_SECONDS

    def _expect(self, tasks: list[int]) -> tuple[float, float]:
        """Return the seconds that tasks usually take, and those if one of them is a long one."""
        kinds, means = gather(self._graph.tasks.kind, tasks), self._estimates.seconds
        usual = sum(map(means.__getitem__, kinds))
        long = usual + max(self._typical_longest(kind) - means[kind] for kind in set(kinds))
        return min(usual, long), long

    def are_few(self, hosts: Collection[Host]) -> bool:
        """Whether these could all be slow, beside those that are or seem to be."""
        behind = {*hosts, *self._late, *(host for host in self._records if host.slow)}
        return len(behind) <= max(1, len(behind.union(self._placement.usable)) // _FEW)

    def _learn(self, host: Host, unit: Unit, outcome: Outcome, now: float) -> bool:
        """Take in a unit's times, before the estimates do. Return whether the host seems slow."""
        record, spent = self._records[host] if host.slow else None, sum(outcome.seconds)
        if not outcome.count or (spent < _NOTED_SECONDS and not record):
            self._late.pop(host, None)
            return False
        tasks, late = unit.tasks[: outcome.count], self._late.pop(host, 0)
        usual, long = self._expect(tasks)
        self._note_longest(host, tasks, outcome)
        is_late = spent > _LATE * long + NOISE_SECONDS
        for kind in set(gather(self._graph.tasks.kind, tasks)):
            (self._on_time[kind].discard if is_late else self._on_time[kind].add)(host)
        if is_late:
            self._late[host], self._late_until[host] = late + 1, now + _REST_GROWTH * spent
            return bool(record) or late + 1 >= _LATE_TO_CONVICT
        if record and spent < _ON_TIME * usual:
            record.on_time += 1
            if record.on_time >= _ON_TIME_TO_CLEAR:
                self._clear(host, now)
        return False

    def _convict(self, host: Host, unit: Unit, now: float) -> None:
        """The host has been slow with this unit."""
        record, seconds = self._records.get(host), now - unit.sent_at
        if record and host.slow and unit.sent_at < record.since:  # That has been counted.
            record.on_time = 0
            return
        if not self._can_do_without(host):
            return
        offences = record.offences + 1 if record else 0
        rest = seconds * min(_REST_GROWTH**offences, _LONGEST_REST)
        self._records[host] = _Record(offences, now, now + _REST_GROWTH * rest + _LAPSE_SECONDS)
        if offences:
            host.benched_until = now + rest
        host.slow = True
        self._roster.refresh(host, now)
        self._writers.spare(host)

    def leave(self, host: Host) -> None:
        self._records.pop(host, None)
        self._late.pop(host, None)
        for longest in self._longest.values():
            longest.pop(host, None)
        for hosts in self._on_time.values():
            hosts.discard(host)

    def tick(self, now: float) -> None:
        self._typical.clear()
        for host in [host for host, until in self._late_until.items() if now > until]:
            del self._late_until[host]
            self._late.pop(host, None)
        for host, record in list(self._records.items()):
            if has_lapsed := now > record.lapses_at:
                del self._records[host]
            if host.slow and (has_lapsed or not self._can_do_without(host)):
                self._clear(host, now)

    def _clear(self, host: Host, now: float) -> None:
        self._late.pop(host, None)
        host.slow, host.benched_until = False, 0.0
        self._roster.refresh(host, now)

    def _can_do_without(self, host: Host) -> bool:
        others = [other for other in self._placement.usable if not other.slow and other is not host]
        return bool(others) and all(
            teams.among(size, others) or not teams.among(size, [*others, host])
            for size in set(self._graph.sizes)
        )

    def _typical_longest(self, kind: int) -> float:
        if kind not in self._typical:
            if len(times := self._longest[kind].values()) < 2:
                return self._estimates.seconds[kind]
            self._typical[kind] = median_low(times)
        return self._typical[kind]

    def _note_longest(self, host: Host, tasks: list[int], outcome: Outcome) -> None:
        handling = max(0.0, outcome.busy_seconds - sum(outcome.seconds))
        handling /= len(outcome.pieces) or 1
        kinds = gather(self._graph.tasks.kind, tasks)
        for kind, seconds in dict(sorted(zip(kinds, outcome.seconds, strict=False))).items():
            longest = self._longest[kind]
            longest[host] = max(seconds + handling, _FADING * longest.get(host, 0.0))
