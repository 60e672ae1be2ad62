"""How far a run is, and how fast it goes. Tasks that Tessel itself submits are left out."""

import math

from tessel.master.master import Master
from tessel.master.observer.losses import HELPER_PREFIX
from tessel.master.tables import DONE, FAILED

_MEMORY_SECONDS = 10.0
_OVERDUE = 3
_MEMORY_TASKS = 3  # With long tasks, the rate is taken over the time of this many.


class Pace:
    def __init__(self, master: Master) -> None:
        self.submitted = self.done = self.skipped = self.running = self.waiting = 0
        self.rate = 0.0
        self.seconds_left: float | None = None
        self._master, self._graph = master, master.graph
        self._updated_at = master.now
        self._helper_kinds: list[int] = []
        self._seen_kinds, self._seen_tasks, self._seen_skips = 0, 1, 0
        self._helpers = self._skipped_helpers = 0
        self._recent = [0.0] * 3  # Fading sums: seconds, tasks done, seconds of running units.

    def update(self) -> None:
        graph, dispatcher = self._graph, self._master.dispatcher
        self._count_helpers()
        executed = self.done - self.skipped
        unfinished = sum(graph.unfinished) - sum(graph.unfinished[k] for k in self._helper_kinds)
        self.submitted = graph.count - 1 - self._helpers
        self.skipped = graph.skipped - self._skipped_helpers
        self.done = max(0, self.submitted - unfinished - self._count_failed())
        self.running = min(len(dispatcher.units), dispatcher.placement.cores, unfinished)
        self.waiting = unfinished - self.running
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
                states = graph.tasks.state[self._seen_tasks : graph.count].tolist()
                pairs = list(zip(kinds, states, strict=True))
                done = sum(pairs.count((kind, DONE)) for kind in helpers)
                self._skipped_helpers += min(done, graph.skipped - self._seen_skips)
        self._seen_kinds, self._seen_tasks = len(graph.kinds), graph.count
        self._seen_skips = graph.skipped

    def _estimate(self, newly_done: int) -> None:
        estimates, now = self._master.dispatcher.estimates, self._master.now
        seconds, self._updated_at = now - self._updated_at, now
        counts = self._graph.unfinished
        ahead = sum(count * each for count, each in zip(counts, estimates.seconds, strict=True))
        typical = ahead / max(1, sum(counts))
        fading = math.exp(-seconds / max(_MEMORY_SECONDS, _MEMORY_TASKS * typical))
        latest = seconds, newly_done, self.running * seconds
        self._recent = [old * fading + new for old, new in zip(self._recent, latest, strict=True)]
        period, tasks, occupied = self._recent
        self.rate = max(0.0, tasks / period) if period else 0.0
        if not (self.rate and occupied):
            self.seconds_left = None
        elif typical < 0.01:  # Their own time says little about tasks this short.
            self.seconds_left = sum(counts) / self.rate
        else:
            self.seconds_left = ahead * period / occupied
        oldest = next(iter(self._master.dispatcher.units.values()), None)
        if oldest and now - oldest.sent_at > _OVERDUE * (typical + (self.seconds_left or 0)):
            self.seconds_left = None  # A task that is unlike the others may take any time.
