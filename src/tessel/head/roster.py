"""The nodes that one head can see, and the masters that want to know.

A node is alive while its connection is open. Watchers get the whole list once, and then only what
changed. None of this is stored: after a restart the nodes say it again.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from tessel.net.connection import Connection
from tessel.protocol import heads as wire
from tessel.protocol.accounts import Admission

SETTLING_SECONDS = 4.0  #: Several times a node's longest wait between attempts to connect.
_BATCH_SECONDS = 0.05
_PROBE_SECONDS = 1.0
_DEPARTED_LIMIT = 2000
_CRAMPED_SECONDS = 20.0  # A busy job may take a node in and out of its reserve many times a second.

log = logging.getLogger(__name__)


@dataclass
class _Node:
    presence: wire.Presence
    connection: Connection
    status: wire.NodeStatus = field(default_factory=lambda: wire.NodeStatus(0, 0, 0, {}))
    probe: int = 0  # The latest that it has answered.
    admissions: list[Admission] = field(default_factory=list)  # That it has been sent.


class Roster:
    def __init__(self, planned: Iterable[str] = ()) -> None:
        """`planned` names the nodes that `tessel up` starts."""
        self.changes = 0  #: Rises whenever the members change, and when nodes run low on room.
        self.on_change: Callable[[], None] = lambda: None
        #: The nodes that have left since the records last heard of it, each with a serial number.
        #: Twice at the start it has `ANYONE`, for those that left while we were down.
        self.uncounted = {wire.ANYONE: 0}
        self._serials = itertools.count(1)
        self._live: dict[str, _Node] = {}
        self._names: dict[Connection, str] = {}
        self._departed: dict[str, wire.NodeView] = {}
        self.retired: dict[str, float] = {}  #: When each node began that was drained while away.
        self._watchers: set[Connection] = set()
        self._unannounced: set[str] = set()
        self._announcing = self.settled = False
        self._probes = 0
        self._cramped_at = -math.inf
        self._unheard, self._gathered = set(planned), asyncio.Event()
        self._has_plan = bool(self._unheard)
        self._newly_cramped = False
        self._probe_answered = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._loop.call_later(SETTLING_SECONDS, self._settle)

    def join(self, connection: Connection, presence: wire.Presence) -> None:
        name = presence.member.name
        node = self._live.get(name)
        if self.retired.get(name) == presence.started:
            _dismiss(name, connection)
            return
        if node is None:
            log.info("%s joined from %s", name, presence.member.machine)
            self._live[name] = _Node(presence, connection)
            if len(self._live) == 2:
                self._loop.call_later(SETTLING_SECONDS, self._gathered.set)
        elif node.presence.started == presence.started:
            del self._names[node.connection]
            node.presence, node.connection, node.admissions = presence, connection, []
        else:
            connection.send(wire.NameTaken(node.presence))
            return
        self._names[connection] = name
        self._departed.pop(name, None)
        self._changed(name)

    def report(self, connection: Connection, report: wire.NodeReport) -> None:
        if connection in self._names:
            node = self._live[self._names[connection]]
            self._newly_cramped |= report.status.room < 0 <= node.status.room
            if report.status.losses > node.status.losses:  # As if it had left, and joined again.
                self.uncounted[self._names[connection]] = next(self._serials)
                self.changes += 1
            node.status = report.status
            if self._unheard == {self._names[connection]}:
                self._gathered.set()
            self._unheard.discard(self._names[connection])
            if self._newly_cramped and self._loop.time() - self._cramped_at > _CRAMPED_SECONDS:
                self._newly_cramped, self._cramped_at = False, self._loop.time()
                self.changes += 1
            if report.probe:
                node.probe = report.probe
                self._probe_answered.set()

    def watch(self, connection: Connection) -> None:
        self._watchers.add(connection)
        everyone = [node.presence for node in self._live.values()]
        connection.send(wire.Members(everyone, [], self.settled))

    def drop(self, connection: Connection) -> None:
        """Take note that a connection, of whatever kind, has closed."""
        self._watchers.discard(connection)
        if (name := self._names.pop(connection, None)) is None:
            return
        log.info("%s left (%s)", name, connection.error or "it closed the connection")
        node = self._live.pop(name)
        self.uncounted[name] = next(self._serials)
        self._departed[name] = wire.NodeView(node.presence, False, node.status)
        if len(self._departed) > _DEPARTED_LIMIT:
            del self._departed[next(iter(self._departed))]
        self._probe_answered.set()
        self._changed(name)

    def on_counted(self, counted: dict[str, int]) -> None:
        """The records have these of `uncounted`. A node that has left again meanwhile stays."""
        self.uncounted = dict(self.uncounted.items() - counted.items())

    def drain(self, request: wire.DrainNode) -> None:
        if request.name in self._live:
            self._live[request.name].connection.send(request)
        elif request.stop and request.name in self._departed:
            self.retired[request.name] = self._departed.pop(request.name).presence.started

    def retire(self, recorded: dict[str, float]) -> None:
        """Take in those that were drained before this head started."""
        self.retired = recorded | self.retired
        for name in recorded.keys() & self._live.keys():
            if self._live[name].presence.started == recorded[name]:
                _dismiss(name, connection := self._live[name].connection)
                self.drop(connection)
                del self._departed[name]

    @property
    def live_count(self) -> int:
        return len(self._live)

    @property
    def has_heard_all(self) -> bool:
        """Whether every node has said what it holds. With no plan, there may always be others."""
        return self._has_plan and not self._unheard

    @property
    def is_whole(self) -> bool:
        """Whether every node that is known of is up, or has been drained."""
        away = (view.presence.member for view in self._departed.values())
        return not self._unheard and all(member.draining for member in away)

    async def has_gathered(self) -> bool:
        """Wait a moment for the nodes to have said what they hold, since this head started.

        That is all the planned ones, or else enough for a job and any that started with those.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_SECONDS):
                await self._gathered.wait()
        return self._gathered.is_set()

    def working_cores(self) -> dict[str, int]:
        members = (node.presence.member for node in self._live.values())
        return {one.name: one.cores for one in members if one.cores and not one.draining}

    def stored_jobs(self) -> set[str]:
        """Return the jobs that have data on any live node."""
        return set().union(*(node.status.jobs for node in self._live.values()))

    def jobs_heard_of(self) -> set[str]:
        """Return those too that a node had when it left."""
        return set().union(*(view.status.jobs for view in self.views()))

    def announce_end(self, ended: set[str]) -> None:
        """Tell the nodes that hold data of these jobs that it can go."""
        for view in self._departed.values():  # It names them again when it is back.
            for job in ended.intersection(view.status.jobs):
                del view.status.jobs[job]
        for node in self._live.values():
            if held := ended.intersection(node.status.jobs):
                node.connection.send(wire.JobsEnded(sorted(held)))

    def announce_cancelled(self, epochs: dict[str, int], *, to_all: bool = False) -> None:
        """Tell the nodes that keep attempts of these jobs, or may soon, to end them."""
        for node in self._live.values():
            if to_all or not epochs.keys().isdisjoint(node.status.orphaned):
                node.connection.send(wire.RunsCancelled(epochs))

    def announce_admissions(self, admissions: list[Admission]) -> None:
        for node in self._live.values():
            if admissions:
                node.connection.send(wire.Admitted(admissions * (node.admissions != admissions)))
            node.admissions = admissions

    async def refresh(self) -> None:
        """Ask every node for its figures, and wait a short while for the slowest."""
        self._probes = probe = self._probes + 1
        asked = list(self._live.values())
        for node in asked:
            node.connection.send(wire.Probe(probe))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_SECONDS):
                for node in asked:
                    while node.probe < probe and not node.connection.closed:
                        self._probe_answered.clear()
                        await self._probe_answered.wait()

    def views(self) -> list[wire.NodeView]:
        live = [wire.NodeView(node.presence, True, node.status) for node in self._live.values()]
        return [*live, *self._departed.values()]

    def _changed(self, name: str) -> None:
        self.changes += 1
        self._unannounced.add(name)
        if not self._announcing:
            # A lone change leaves at once. In a flood of them, each watcher gets a few batches.
            self._announcing = True
            self._loop.call_later(_BATCH_SECONDS * len(self._live) / 800, self._announce)

    def _settle(self) -> None:
        self.settled = True
        self.uncounted[wire.ANYONE] = next(self._serials)
        self._announce()

    def _announce(self) -> None:
        names, self._unannounced, self._announcing = self._unannounced, set(), False
        joined = [self._live[name].presence for name in names if name in self._live]
        left = [name for name in names if name not in self._live]
        for watcher in self._watchers:
            watcher.send(wire.Members(joined, left, self.settled))
        self.on_change()


def _dismiss(name: str, connection: Connection) -> None:
    for stop in False, True:
        connection.send(wire.DrainNode(name, stop))
