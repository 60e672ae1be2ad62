"""Running an overdue unit a second time, on a core that would otherwise idle.

The two attempts are *rivals*. Each is an ordinary unit, and the second is just what would be sent
if the first were lost. The first to end whole and well goes on, and the other is squashed before it
has any outputs. One that fails, stops short or is lost gives way to the other. So only one ever
counts as having run, and `commits` need not know of the race.

Only functions that have been seen to keep their effects private are raced; see `worker/effects.py`.
The master can't tell running from queueing or fetching, so it first asks the node.
"""

from statistics import median

from tessel.core.attempts import Unit
from tessel.core.columns import fill, gather
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.laggards import NOISE_SECONDS, Laggards
from tessel.core.placement import describe_shortfall, weight
from tessel.core.step import Outbox
from tessel.wire.nodes import Inquire, Ran, Returned, Running

_OVERDUE = 1.5  # Times the longest that is usual.
_WARINESS = 1.3  # That grows by this with each race that was run for nothing.
_HEAD_START = 0.5  # Of its usual time, for a unit on a slow node. Or losing would prove nothing.
_BEATEN = 1.4  # A node is slow if it has had this many times the winner's time.
_ANSWER_SECONDS = 0.3
_REVIEW_SECONDS, _REVIEW_SECONDS_A_UNIT = 0.005, 1e-4


class Races:
    def __init__(
        self,
        graph: Graph,
        dispatcher: Dispatcher,
        commits: Commits,
        laggards: Laggards,
        outbox: Outbox,
    ) -> None:
        self.raced = 0  #: Tasks.
        self._graph, self._dispatcher, self._commits = graph, dispatcher, commits
        self.laggards, self._outbox, self._units = laggards, outbox, dispatcher.units
        self._outward: set[int] = set()  # Kinds whose effects may not be private.
        self._startups: dict[Host, float] = {}  # What each one's first unit lost.
        self._overdue = _OVERDUE
        self._review_at = 0.0

    def on_ran(self, host: Host, message: Ran, now: float) -> None:
        """Call before the dispatcher hears of it."""
        unit, outcome, laggards = self._units.get(message.unit), message.outcome, self.laggards
        if unit is None:
            return
        if outcome.is_outward:
            self._outward.update(gather(self._graph.tasks.kind, unit.tasks))
        if host not in self._startups:
            self._startups[host] = max(0.0, now - unit.sent_at - outcome.busy_seconds)
        if outcome.continuing:
            unit.began, unit.races_at = now, 0.0
        if laggards.learn(host, unit, outcome, now) and laggards.are_few(self._find_overdue(now)):
            laggards.convict(host, unit, now)
        if rival := unit.rival:
            if outcome.count < len(unit.tasks) or outcome.failed or outcome.raised:
                self._commits.squash(unit)
                return
            self._judge(unit, rival, outcome.busy_seconds, now)
            self._commits.squash(rival)
        if unit.floor is not None:
            fill(self._graph.tasks.floor, unit.tasks, unit.floor)

    def on_returned(self, message: Returned) -> None:
        """Call before the dispatcher hears of it, which might blame the task."""
        if (unit := self._units.get(message.unit)) and unit.rival:
            self._commits.squash(unit)

    def on_running(self, message: Running, now: float) -> None:
        if unit := self._units.get(message.unit):
            unit.began = max(unit.began, now - message.seconds)
            unit.races_at = now if self._is_overdue(unit, now) else 0.0

    def advance(self, now: float) -> None:
        """Call after each dispatch."""
        if now < self._review_at or self._graph.ready_count or not self._dispatcher.placement.idle:
            return
        self._review_at = now + _REVIEW_SECONDS + _REVIEW_SECONDS_A_UNIT * len(self._units)
        overdue = self._find_overdue(now)
        are_few = bool(overdue) and self.laggards.are_few(overdue)
        for host, units in overdue.items():
            is_suspect = are_few or host.slow
            for unit in filter(self._may_race, units):
                if (host.slow or 0 < unit.races_at <= now) and is_suspect and not unit.pieces:
                    self._race(unit, overdue, now)
                elif not unit.races_at and (is_suspect or not unit.pieces):
                    unit.races_at = now + _ANSWER_SECONDS
                    self._outbox.send(host, Inquire(unit.number))

    def _find_overdue(self, now: float) -> dict[Host, list[Unit]]:
        found: dict[Host, list[Unit]] = {}
        for unit in self._units.values():
            if unit.host and self._is_overdue(unit, now):
                found.setdefault(unit.host, []).append(unit)
        return found

    def _is_overdue(self, unit: Unit, now: float) -> bool:
        host, seconds = unit.host, now - max(unit.sent_at, unit.began)
        if host is None or unit.crew or not unit.cores or not unit.tasks:
            return False  # Lanes have their own patience.
        if seconds < NOISE_SECONDS and not host.slow:
            return False
        usual, long = self.laggards.expect(unit.tasks)
        if unit.pieces:  # They run side by side.
            usual, long = min(usual, unit.seconds), long - usual + min(usual, unit.seconds)
        if host.slow:
            return seconds > _HEAD_START * usual
        if self._startups and host not in self._startups:
            long += median(self._startups.values())
        return seconds > self._overdue * long + NOISE_SECONDS

    def _may_race(self, unit: Unit) -> bool:
        kinds = set(gather(self._graph.tasks.kind, unit.tasks))
        has_run = all(self._dispatcher.estimates.samples[kind] for kind in kinds)
        is_private = has_run and self._outward.isdisjoint(kinds)
        return is_private and unit.floor is None  # One race is all that a unit gets.

    def _race(self, unit: Unit, overdue: dict[Host, list[Unit]], now: float) -> None:
        graph, first, own = self._graph, unit.tasks[0], unit.host
        assert own is not None
        kind, floor = graph.kinds[graph.tasks.kind[first]], graph.tasks.floor[first]
        hosts = {
            host: None
            for host in self._dispatcher.placement.idle
            if host not in overdue
            and host.open_cores - host.load >= weight(kind, host)
            and (describe_shortfall(kind, own) or not describe_shortfall(kind, host))
        }
        apart = {host: None for host in hosts if host.member.machine != own.member.machine}
        if hosts and (second := self._dispatcher.send_again(unit.tasks, apart or hosts, now)):
            unit.rival, second.rival = second, unit
            unit.floor, second.floor = floor, graph.tasks.floor[first]
            self.raced += len(unit.tasks)

    def _judge(self, winner: Unit, loser: Unit, seconds: float, now: float) -> None:
        assert winner.host and loser.host
        if now - max(loser.sent_at, loser.began) > _BEATEN * seconds:
            if winner.number > loser.number:
                self._overdue = _OVERDUE
                self.laggards.convict(loser.host, loser, now)
        elif winner.number < loser.number and not winner.host.slow:
            self._overdue *= _WARINESS
