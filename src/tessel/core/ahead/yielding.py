"""Stopping attempts for the sake of calls and trials.

An attempt may rest on a wrong guess, and so may never end. A call that has waited for a core takes
a doubtful attempt's at once, and any other's once that should have ended. It is then held again.

The wrong guess may be at an undeclared file, which shows only once the attempt has ended. So a call
does not wait for its own attempt without end either, but gives that up and runs.
"""

from collections import Counter, defaultdict

from tessel.core.ahead.attempts import Attempt, Attempts
from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.tables import READY, SENT

_DOUBTFUL_PATIENCE_SECONDS, _LEAST_PATIENCE_SECONDS = 0.1, 1.0
#: A call waits for its attempt so many times the usual length, and at least so long.
_WAIT_OVER_USUAL, _LEAST_WAIT_SECONDS = 10, 5.0
_UNTIMED_SECONDS = 3.0  # Stands for the usual length, until one of the function's calls has ended.


class Yielding:
    def __init__(
        self, graph: Graph, attempts: Attempts, dispatcher: Dispatcher, commits: Commits
    ) -> None:
        self._graph, self._attempts = graph, attempts
        self._dispatcher, self._commits = dispatcher, commits
        self._sendable_at = 0.0  # When no call was last seen to wait here for an idle core.

    def rest(self, now: float) -> None:
        """There are no attempts."""
        self._sendable_at = now

    def review(self, now: float) -> None:
        dispatcher, placement = self._dispatcher, self._dispatcher.placement
        for bound in self._attempts.bound.values():
            if bound.sent_at and self._is_overdue(bound, now):
                bound.is_superseded = True
                self._attempts.abandon(bound, "it is long overdue")
        taken, wanted, since = Counter[Host](), Counter[Host](), dict[Host, float]()
        spare = defaultdict[Host, list[tuple[Attempt, Unit]]](list)
        # Units come in the order that they were sent, and those past a node's cores are queued.
        for unit in *dispatcher.units.values(), *dispatcher.trials.units:
            attempt = self._attempts.by_row.get(unit.tasks[0]) if unit.tasks else None
            assert unit.host is not None
            for host in unit.team or [unit.host]:
                taken[host] += unit.cores
                if attempt and not attempt.call:
                    spare[host].append((attempt, unit))
                elif taken[host] > host.share:
                    wanted[host] += max(1, unit.cores)
                    since.setdefault(host, unit.sent_at)
        if placement.idle or not self._has_ready_call():
            self._sendable_at = now
        elif spare:  # A call may wait here for an idle core, and not in a node's queue.
            fullest = sorted(spare, key=lambda each: len(spare[each]), reverse=True)
            for host in fullest[: self._graph.ready_count]:
                wanted[host] += max(1, self._graph.ready_count // len(fullest))
                since.setdefault(host, self._sendable_at)
        for host, cores in wanted.items():
            rivals = sorted(spare[host], key=lambda pair: (pair[0].is_doubtful, pair[1].sent_at))
            count = max(cores, taken[host] - host.share)
            for attempt, unit in rivals[-count:]:
                if now - since[host] > self._patience(attempt) and unit.number in dispatcher.units:
                    self._stop(attempt, unit)

    def _is_overdue(self, attempt: Attempt, now: float) -> bool:
        """If it was right after all, that costs at most twice the time that the call has waited."""
        tasks, estimates = self._graph.tasks, self._dispatcher.estimates
        kind = tasks.kind[attempt.row]
        usual = estimates.seconds[kind] if estimates.is_timed(kind) else _UNTIMED_SECONDS
        head_start = attempt.bound_at - attempt.sent_at
        patience = max(_LEAST_WAIT_SECONDS, _WAIT_OVER_USUAL * usual, head_start)
        waited = now - max(attempt.bound_at, attempt.sent_at)
        return tasks.state[attempt.row] == SENT and waited > patience

    def _has_ready_call(self) -> bool:
        graph, states = self._graph, self._graph.tasks.state
        bound = [attempt.row for attempt in self._attempts.bound.values()]
        first = graph.tasks.maps["state"].find(bytes([READY]), graph.settled(), graph.count)
        return first >= 0 or READY in gather(states, bound)

    def _patience(self, attempt: Attempt) -> float:
        if attempt.is_doubtful:
            return _DOUBTFUL_PATIENCE_SECONDS
        estimates, kind = self._dispatcher.estimates, self._graph.tasks.kind[attempt.row]
        return max(_LEAST_PATIENCE_SECONDS, estimates.seconds[kind] * estimates.is_timed(kind))

    def _stop(self, attempt: Attempt, unit: Unit) -> None:
        attempt.is_held = attempt.was_stopped = True
        self._graph.tasks.waiting[attempt.row] += 1
        self._commits.squash(unit)
        self._attempts.count_as_waste(attempt)
        self._attempts.counted["stopped for a call"] += 1
