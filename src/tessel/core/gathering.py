"""Bringing the small logs of toured members to one node, before their replays can run.

Replays go in program order, but members that take turns all end together, and in any order. So most
replays run after the job's last step, and would then have to fetch their logs from every node.
Large logs have `homes` instead. Only speed depends on this; see `journal/the-last-minute.md`.
"""

from collections import deque
from itertools import compress

from tessel.core.attempts import Unit
from tessel.core.columns import gather
from tessel.core.copies import Copies
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.core.tables import WAITING
from tessel.core.underway import Underway
from tessel.protocol.nodes import Gather
from tessel.protocol.work import REPLAY, SHEAF_BYTES

_MOST_BYTES = 2**30  # That wait on the node.


class Gatherer:
    def __init__(self, graph: Graph, copies: Copies, underway: Underway, outbox: Outbox) -> None:
        self._graph, self._copies, self._outbox = graph, copies, outbox
        self._usable, self._space = underway.placement.usable, underway.space
        self._replays: set[int] = set()  # Kinds.
        self._host: Host | None = None
        self._extents: deque[int] = deque()  # That it has been sent for. Some may be dead.
        self._bytes = 0

    @property
    def hosts(self) -> set[Host]:
        """The node on which logs wait, if there is one."""
        return {self._host} if self._host and self._extents else set()

    def add_kind(self) -> None:
        if self._graph.kinds[-1].name == REPLAY:
            self._replays.add(len(self._graph.kinds) - 1)

    def on_leg(self, leg: Unit) -> None:
        """Its outputs have been placed."""
        graph, versions = self._graph, self._graph.versions
        if not any(graph.unfinished[kind] for kind in self._replays) or self._space.tight:
            return
        own = [entry[0] for entry in leg.stored if entry[1] and entry[3] < SHEAF_BYTES]
        readers = gather(graph.edges.task, gather(versions.last_edge, own))
        are_logs = map(self._replays.__contains__, gather(graph.tasks.kind, readers))
        logs = compress(zip(own, readers, strict=True), are_logs)
        extents = {versions.extent[v] for v, r in logs if r and graph.tasks.state[r] == WAITING}
        if not self._is_fit(self._host):
            self._host, self._extents, self._bytes = leg.host, deque(), 0
        if not (extents and self._host and self._is_fit(self._host) and self._has_room()):
            return
        absent = [e for e in sorted(extents) if e and self._host not in self._copies.holders(e)]
        if absent:
            self._extents += absent
            self._bytes += sum(gather(graph.extents.size, absent))
            wants = [self._copies.want(extent, self._host, is_hot=False) for extent in absent]
            self._outbox.send(self._host, Gather(wants))

    def narrow(self, tasks: list[int], allowed: dict[Host, None]) -> dict[Host, None]:
        """Return the hosts that a unit should go to, of those that it may.

        Its replays need not come first: they are fused to the call that makes the last log.
        """
        host = self._host
        if not (self._extents and host and host in allowed and self._is_fit(host)):
            return allowed
        kinds = gather(self._graph.tasks.kind, tasks)
        return allowed if self._replays.isdisjoint(kinds) else {host: None}

    def _is_fit(self, host: Host | None) -> bool:
        return host in self._usable and not (host.slow or host.low_on_space)

    def _has_room(self) -> bool:
        """Replays free the oldest first, more or less."""
        extents = self._graph.extents
        while self._extents and extents.references[self._extents[0]] <= 0:
            self._bytes -= extents.size[self._extents.popleft()]
        return self._bytes <= _MOST_BYTES
