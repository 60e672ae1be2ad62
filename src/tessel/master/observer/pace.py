"""How far a run is, and how fast it goes. Tasks that Tessel itself submits are left out."""

import math
from itertools import compress

from tessel.core.master import Master
from tessel.core.tables import FAILED
from tessel.master.observer import chains
from tessel.protocol.work import HELPER_PREFIX

_MEMORY_SECONDS = 10.0
_OVERDUE = 3
_MOST_HANDLING_SECONDS = 0.005  # More than this is long tasks that have yet to report their time.
_LONG_SECONDS = 2.0
_MEMORY_TASKS = 3  # With long tasks, the rate is taken over the time of this many.


class Pace:
    def __init__(self, master: Master) -> None:
        self.submitted = self.done = self.skipped = self.running = self.waiting = 0
        self.ahead = 0  #: Attempts that have ended, and wait for their calls.
        self.rate = 0.0
        self.seconds_left: float | None = None
        self.is_lower_bound = False  #: That leaves out kinds of task that have never run.
        #: A task of the chain that will end last, and by what share of the time left.
        self.chain, self.chain_share = 0, 0.0
        self.underway_seconds = 0.0  #: Slot time so far of the units that are taking long.
        self._master, self._graph = master, master.graph
        self._updated_at, self._task_seconds = master.now, 0.0
        self._moved_at = master.now  # When a task was last running or done.
        self._helper_kinds: list[int] = []
        self._seen_kinds, self._seen_tasks, self._seen_skips = 0, 1, 0
        self._helpers = self._skipped_helpers = 0
        # Fading sums: seconds, tasks done, seconds of running units, and of the functions in them.
        self._recent = [0.0] * 4

    def update(self) -> None:
        graph, dispatcher = self._graph, self._master.dispatcher
        self._count_helpers()
        executed = self.done - self.skipped
        unfinished = sum(graph.unfinished) - sum(graph.unfinished[k] for k in self._helper_kinds)
        attempts = self._master.ahead.attempts
        guesses = sum(n for k, n in attempts.unfinished().items() if k not in self._helper_kinds)
        guesses += self._master.inners.unfinished()
        unfinished, self.ahead = unfinished - guesses, attempts.finished
        self.submitted = graph.count - 1 - self._helpers
        self.skipped = graph.skipped - self._skipped_helpers
        self.done = max(0, self.submitted - unfinished - self._count_failed())
        workers = sum(unit.pieces or unit.chains or 1 for unit in dispatcher.units.values())
        self.running = min(workers, dispatcher.placement.cores, unfinished + guesses)
        self.waiting = max(0, unfinished + guesses - len(attempts.bound) - self.running)
        self._measure_underway()
        self._estimate(self.done - self.skipped - executed)

    def _count_failed(self) -> int:
        """Count the tasks that failed, or that cannot run because an input did."""
        graph = self._graph
        if not graph.failed:
            return 0
        return graph.tasks.maps["state"][: graph.count].count(FAILED)

    def _count_helpers(self) -> None:
        graph = self._graph
        for kind in range(self._seen_kinds, len(graph.kinds)):
            if graph.kinds[kind].name.startswith(HELPER_PREFIX):
                self._helper_kinds.append(kind)
        if helpers := self._helper_kinds:
            kinds = graph.tasks.kind[self._seen_tasks : graph.count].tolist()
            self._helpers += sum(map(kinds.count, helpers))
            if graph.skipped > self._seen_skips:
                skipped = list(compress(kinds, graph.tasks.record[self._seen_tasks : graph.count]))
                self._skipped_helpers += sum(map(skipped.count, helpers))
        self._seen_kinds, self._seen_tasks = len(graph.kinds), graph.count
        self._seen_skips = graph.skipped

    def _measure_underway(self) -> None:
        """Without this, a job of hour-long tasks would seem to do nothing for an hour."""
        now, dispatcher = self._master.now, self._master.dispatcher
        self.underway_seconds, cores = 0.0, dispatcher.placement.cores
        for unit in dispatcher.units.values():  # The oldest first. Those past `cores` are queued.
            if unit.chains or not unit.sent_at:
                continue
            if (cores := cores - unit.cores) < 0 or now - unit.sent_at < _LONG_SECONDS:
                break
            self.underway_seconds += (now - unit.sent_at) * unit.cores

    def _estimate(self, newly_done: int) -> None:
        estimates, now = self._master.dispatcher.estimates, self._master.now
        seconds, self._updated_at = now - self._updated_at, now
        in_functions = estimates.total_seconds - self._task_seconds
        self._task_seconds = estimates.total_seconds
        left, typical = self._known_work()
        self.is_lower_bound = left < sum(self._graph.unfinished)
        fading = math.exp(-seconds / max(_MEMORY_SECONDS, _MEMORY_TASKS * typical))
        latest = seconds, newly_done, self.running * seconds, in_functions
        self._recent = [old * fading + new for old, new in zip(self._recent, latest, strict=True)]
        period, tasks, occupied, in_functions = self._recent
        self.rate = max(0.0, tasks / period) if period else 0.0
        self.seconds_left, self.chain_share = None, 0.0
        self._moved_at = now if self.running or newly_done else self._moved_at
        is_stalled = now - self._moved_at > _MEMORY_SECONDS  # Nothing says for how long.
        if self.rate and occupied and left and not is_stalled:
            handling = min(max(0.0, occupied - in_functions) / tasks, _MOST_HANDLING_SECONDS)
            work = left * (typical + handling) - min(self.underway_seconds, self.running * typical)
            # Slots that have just filled, as after a task that all others needed, stay full.
            self.seconds_left = self._mind_chains(work / max(occupied / period, self.running))
            oldest = next(iter(self._master.dispatcher.units.values()), None)
            if (
                oldest
                and oldest.cores
                and now - oldest.sent_at > _OVERDUE * (typical + self.seconds_left)
            ):
                self.seconds_left = None  # A task that is unlike the others may take any time.

    def _mind_chains(self, seconds: float) -> float:
        """Return the time left, given what it would be if the slots stayed as busy as lately."""
        chain_seconds, self.chain = chains.slowest(self._master, seconds)
        if chain_seconds <= seconds:
            return seconds
        if not self.is_lower_bound and chain_seconds > _LONG_SECONDS:
            self.chain_share = 1 - seconds / chain_seconds
        return chain_seconds

    def _known_work(self) -> tuple[int, float]:
        """Count the unfinished tasks of the kinds that have ever run. Add their mean time."""
        estimates = self._master.dispatcher.estimates
        kinds = zip(self._graph.unfinished, estimates.seconds, estimates.samples, strict=True)
        known = [(count, each) for count, each, samples in kinds if samples]
        total = sum(count for count, _ in known)
        return total, sum(count * each for count, each in known) / max(1, total)
