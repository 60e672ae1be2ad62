"""Further runs of a call that has yet to retire, of which only digests are kept.

They are no attempts, so the call's outputs and their readers stand. See `script.residue.private`.
"""

from collections import Counter

from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.placement import Placement, weight
from tessel.core.step import Outbox
from tessel.protocol.script import Tried, Try
from tessel.protocol.work import HELPER_PREFIX, Trial


class Trials:
    def __init__(self, graph: Graph, placement: Placement, outbox: Outbox) -> None:
        self._graph, self._placement, self._outbox = graph, placement, outbox
        self.kept_on: Host | None = None  #: Where the job's kept worker is.
        self.waiting: Try | None = None  #: For a usable host.
        self._sent: dict[int, tuple[int, Host, int]] = {}  # By unit: request, host and cores.
        self._units = Counter[int]()  # By kind.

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

    def host_for(self, task: int, trial: Trial) -> Host | None:
        graph = self._graph
        kind, usable = graph.kinds[graph.tasks.kind[task]], self._placement.usable
        hosts = [host for host in usable if host.member.size.holds(kind.size)] or [*usable]
        if trial in (Trial.BEFORE_OTHERS, Trial.AFTER_OTHERS) and self.kept_on in hosts:
            return self.kept_on
        return min(hosts, key=lambda host: host.load - host.open_cores, default=None)

    def on_sent(self, unit: int, request: Try, host: Host, kind: int) -> None:
        cores = weight(self._graph.kinds[kind], host)
        self._sent[unit] = request.request, host, cores
        self._placement.charge(host, cores)

    def end(self, unit: int, data: bytes = b"") -> None:
        if unit in self._sent:
            request, host, cores = self._sent.pop(unit)
            self._placement.charge(host, -cores)
            self._outbox.tell(Tried(request, data))

    def abandon(self, host: Host) -> None:
        for unit in [unit for unit, sent in self._sent.items() if sent[1] is host]:
            self.end(unit)
