"""Further runs of a call that has yet to retire, of which only digests are kept.

They are no attempts, so the call's outputs and their readers stand. See `script.residue.private`.
"""

from collections import Counter
from collections.abc import Callable, Collection

from tessel.core import teams
from tessel.core.attempts import Unit
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.placement import weight
from tessel.core.step import Outbox
from tessel.core.underway import Underway
from tessel.protocol.nodes import Reserved
from tessel.protocol.script import Tried, Try
from tessel.protocol.work import HELPER_PREFIX, Size, Trial


class Trials:
    def __init__(self, graph: Graph, underway: Underway, outbox: Outbox) -> None:
        self._graph, self._underway, self._outbox = graph, underway, outbox
        self.kept_on: Host | None = None  #: Where the job's kept worker is.
        self.waiting: Try | None = None  #: For a usable host, or for GPUs.
        self._sent: dict[int, tuple[Try, Unit]] = {}  # By unit.
        self._units = Counter[int]()  # By kind.

    @property
    def awaited(self) -> Size:
        """The least that the waiting trial makes do with."""
        return Size(gpus=self._graph.sizes[self.kind_for(self.waiting)].gpus if self.waiting else 0)

    def kind_for(self, request: Try) -> int:
        """Return the kind that a trial is placed as: that of its call with the most GPUs."""
        graph, tickets = self._graph, (request.ticket, *request.earlier)
        kinds = (graph.tasks.kind[graph.versions.producer[ticket]] for ticket in tickets)
        return max(kinds, key=lambda k: (graph.sizes[k].gpus, graph.kinds[k].gpus is not None))

    def wants_new_worker(self, kind: int) -> bool:
        """If a function's first calls start clean, each needs only one more run."""
        self._units[kind] += 1
        is_early = self.kept_on is not None and self._units[kind] <= 2
        return is_early and not self._graph.kinds[kind].name.startswith(HELPER_PREFIX)

    def keep_inputs(self, task: int) -> bool:
        """Until the job ends, since a new kept worker would have to run the call again.

        Return whether it is to be tried. A later call than its function's first ones, which
        reached no library, is tried only if it happens to have its inputs still.
        """
        if has_inputs := self.has_inputs(task):
            self._graph.acquire(self._graph.inputs(task))
        return has_inputs or task in self._graph.early

    def has_inputs(self, task: int) -> bool:
        extent, blobs = self._graph.versions.extent, self._graph.blobs
        return all(extent[e] if e > 0 else blobs.exists(e) for e in self._graph.inputs(task))

    def place(self, request: Try, number: int, test: Callable[[Host], bool] | None) -> Unit | None:
        placement, kind = self._underway.placement, self._graph.kinds[self.kind_for(request)]
        least, tasks = Size(gpus=kind.size.gpus), [self._graph.versions.producer[request.ticket]]
        usable = dict.fromkeys(filter(test, placement.usable))
        hosts = [host for host in placement.usable if host.member.size.holds(kind.size)]
        free = placement.fitting(least, test) if least.gpus else usable
        if free and placement.needs_team(least):
            team = [*free]
            return Unit(tasks, number, team[-1], team[-1].member.cores, team=team)
        hosts = [host for host in hosts or free if host in free]
        is_in_order = request.trial in (Trial.BEFORE_OTHERS, Trial.AFTER_OTHERS)
        if is_in_order and not request.earlier and self.kept_on in hosts:
            hosts = [self.kept_on]
        host = min(hosts, key=lambda host: host.load - host.open_cores, default=None)
        return Unit(tasks, number, host, weight(kind, host), least.gpus) if host else None

    def on_sent(self, unit: Unit, request: Try) -> None:
        self._sent[unit.number] = request, unit
        self._underway.count(unit, 1)
        if unit.team:
            teams.reserve_next(unit, self.kind_for(request), self._outbox)

    def on_reserved(self, host: Host, message: Reserved) -> None:
        if message.unit in self._sent:
            request, unit = self._sent[message.unit]
            unit.contacts = [*unit.contacts, *message.contacts]
            teams.reserve_next(unit, self.kind_for(request), self._outbox, host)

    def end(self, number: int, data: bytes = b"") -> None:
        if number in self._sent:
            request, unit = self._sent.pop(number)
            self._underway.count(unit, -1)
            teams.dismiss(unit, self._outbox)
            self._outbox.tell(Tried(request.request, data))

    def abandon(self, host: Host) -> None:
        for _, unit in [*self._sent.values()]:
            if host in (unit.host, *unit.team):
                self.end(unit.number)

    def check_gpus(self, hosts: Collection[Host]) -> None:
        """A job whose calls need no more GPUs must not wait for some that may never come back."""
        fit = [h for h in hosts if h.member.cores and not (h.unfit or h.member.draining)]
        if not self.waiting or not fit or teams.among(size := self.awaited, fit):
            return
        if all(each.gpus < size.gpus for each in self._graph.unfinished_sizes()):
            self._outbox.tell(Tried(self.waiting.request, b""))
            self.waiting = None
