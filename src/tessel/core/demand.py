"""How many more nodes a job could use, and which allocations it can do without.

Ready calls go to nodes at once, so those that stay ready, or sit in a node's queue, are the demand.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from tessel.core import teams
from tessel.core.commits import Commits
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Halt, Host
from tessel.core.roster import Roster
from tessel.core.step import Outbox
from tessel.core.tables import READY
from tessel.core.walltimes import ASK_FOR_LONGER, Line
from tessel.protocol.nodes import Recall
from tessel.protocol.supply import Lease, Review, Wants, outlives_a_machine
from tessel.protocol.wording import format_duration
from tessel.protocol.work import Size

_WORTH_SECONDS = 5.0  # A further node must have this much to do, on all its cores.
_MARGIN_SECONDS, _MARGIN_PART = 60.0, 0.05  # Before a walltime, for storing the last outputs.
_NEW_SECONDS, _NEW_PART = 30.0, 0.05
_SAMPLED_TASKS = 4096
_READY_BYTE = bytes([READY])


@dataclass
class _Stay:
    """An allocation, since its nodes all joined."""

    joined_at: float
    busy_at: float
    is_spare: bool = False
    is_in_vain: bool = False  #: It could run none of the calls that were waiting when it came.


@dataclass
class _Waiting:
    """The calls from one line that have no cores."""

    task: int  #: One of them.
    count: float = 0.0


class Demand:
    def __init__(
        self,
        graph: Graph,
        hosts: dict[str, Host],
        dispatcher: Dispatcher,
        commits: Commits,
        roster: Roster,
        outbox: Outbox,
    ) -> None:
        self._graph, self._hosts, self._dispatcher = graph, hosts, dispatcher
        self._commits, self._roster, self._outbox = commits, roster, outbox
        self._times = dispatcher.walltimes
        self._stays: dict[str, _Stay] = {}
        self._shapes: set[Size] = set()  # Of the nodes so far.

    def begin(self, max_nodes: int) -> None:
        """From now on, a node gets work only under a lease."""
        self._times.apply, self._roster.shortfalls.max_nodes = True, max_nodes

    def review(self, review: Review, now: float, *, is_dispatching: bool) -> Wants:
        for text in review.notices:
            self._outbox.notify(text)
        present = {lease.id: self._hosts_of(lease) for lease in review.leases}
        working = [one.id for one in review.leases if self._works(one, len(present[one.id]))]
        kept = {name: stay for name, stay in self._stays.items() if name in present}
        self._stays = {name: _Stay(now, now) for name in working} | kept
        self._set_ends(review.leases, now)
        self._times.watch(self._dispatcher.units.values(), now)
        self._recall_late(now)
        waiting = self._waiting() if is_dispatching else {}
        since = self._times.waiting_since
        self._times.waiting_since = {line: since.get(line, now) for line in waiting if self._stays}
        able = {line: self._able(line, now) for line in waiting}
        wanted, storing = set[Host]().union(*able.values()), self._commits.unfinished_hosts()
        for lease in review.leases:
            if stay := self._stays.get(lease.id):
                hosts = present[lease.id]
                stay.busy_at = max([stay.busy_at, *(host.used_at for host in hosts)])
                if any(host.load or host in storing for host in hosts):
                    stay.busy_at = now
                elif lease.id in working:
                    is_useless = all(host.unfit or host.ends_at <= now for host in hosts)
                    is_useless |= bool(waiting) and wanted.isdisjoint(hosts)
                    stay.is_spare |= is_useless or now - stay.busy_at > lease.linger
                    stay.is_in_vain |= is_useless and stay.joined_at == now
        self._set_ends(review.leases, now)
        self._check_durations(waiting)
        lacking = self._lacking(waiting, able, now)
        if lacking and review.verdict:
            raise Halt(review.verdict)
        fit = [name for name in working if not self._stays[name].is_in_vain]
        return Wants(lacking, fit, [name for name, stay in self._stays.items() if stay.is_spare])

    def _works(self, lease: Lease, present: int) -> bool:
        size = len(lease.nodes)
        has_most = lease.id in self._stays and outlives_a_machine(size) and 2 * present > size
        return present == size or has_most

    def _hosts_of(self, lease: Lease) -> list[Host]:
        return [host for host in map(self._hosts.get, lease.nodes) if host and host.member.cores]

    def _set_ends(self, leases: list[Lease], now: float) -> None:
        for host in self._hosts.values():
            host.is_leased = False
        self._times.soonest = math.inf
        for lease in leases:
            self._times.limit = max(self._times.limit, lease.limit)
            ends_at = now + lease.left - min(_MARGIN_SECONDS, _MARGIN_PART * lease.limit)
            if stay := self._stays.get(lease.id):
                self._times.soonest = min(self._times.soonest, ends_at)
                for host in self._hosts_of(lease):
                    self._shapes.add(host.member.size)
                    host.ends_at, host.is_leased = ends_at, ends_at > now and not stay.is_spare
                    host.new_until = stay.joined_at + min(_NEW_SECONDS, _NEW_PART * lease.limit)
        for host in self._hosts.values():
            self._roster.refresh(host, now)

    def _recall_late(self, now: float) -> None:
        """A unit that had time when it was sent may have spent that in its node's queue."""
        late = {
            unit.host: None
            for unit in self._dispatcher.units.values()
            if unit.was_queued and unit.tasks and unit.host
            if not unit.host.has_time(self._times.seconds(self._times.line_of(unit.tasks[0])), now)
        }
        for host in late:
            self._outbox.send(host, Recall(host.load, host.member.cores))

    def _waiting(self) -> dict[Line, _Waiting]:
        graph, states = self._graph, self._graph.tasks.maps["state"]
        ready, task = list[int](), graph.settled() - 1
        while len(ready) < min(graph.ready_count, _SAMPLED_TASKS):
            if (task := states.find(_READY_BYTE, task + 1, graph.count)) < 0:
                break
            ready.append(task)
        counts = [(task, graph.ready_count / len(ready)) for task in ready]
        counts += self._dispatcher.ahead.sample_queue()
        excess = {host: host.load - host.member.cores for host in self._hosts.values()}
        for unit in reversed(self._dispatcher.units.values()):
            if unit.was_queued and unit.tasks and unit.host and excess.get(unit.host, 0) > 0:
                excess[unit.host] -= unit.cores
                counts += [] if unit.team else [(unit.tasks[0], 1.0)]
        if trial := self._dispatcher.trials.unplaced:
            counts.append((graph.versions.producer[trial.ticket], 1.0))
        waiting: dict[Line, _Waiting] = {}
        for task, count in counts:
            waiting.setdefault(self._times.line_of(task), _Waiting(task)).count += count
        return waiting

    def _able(self, line: Line, now: float) -> list[Host]:
        """Return the hosts that could take a line's calls, were they free."""
        size, seconds = self._graph.sizes[line[0]], self._times.seconds(line)
        hosts = [h for h in self._hosts.values() if h.is_leased and not h.unfit]
        hosts = [host for host in hosts if host.has_time(seconds, now)]
        team = teams.among(size, hosts)
        return team and ([host for host in hosts if host.member.size.holds(size)] or team)

    def _check_durations(self, waiting: dict[Line, _Waiting]) -> None:
        for (kind, _), calls in waiting.items():
            if (duration := self._graph.kinds[kind].duration) > self._times.limit > 0:
                raise Halt(
                    f"{self._graph.describe(calls.task)} has a duration of"
                    f" {format_duration(duration)}, and an allocation lasts only"
                    f" {format_duration(self._times.limit)}. {ASK_FOR_LONGER}"
                )

    def _lacking(
        self, waiting: dict[Line, _Waiting], able: dict[Line, list[Host]], now: float
    ) -> dict[int, int]:
        nodes, work = defaultdict[int, float](float), defaultdict[int, float](float)  # By width.
        idle: defaultdict[int, set[Host]] = defaultdict(set)
        groups = Counter[int]()
        for line, calls in waiting.items():
            size = self._graph.sizes[line[0]]
            width, whole = size.nodes or 1, calls.count * self._part_of_node(size)
            # Even a brief call is worth a node in the end, if it is stuck behind long ones.
            stuck = now - self._times.waiting_since.get(line, now)
            worth = max(self._times.seconds(line), stuck) / _WORTH_SECONDS
            nodes[width] += whole * min(1.0, worth)
            work[width] += whole * worth
            idle[width].update(host for host in able[line] if not host.load)
            if not able[line]:
                groups[width] = 1
        for width in () if self._dispatcher.space.tight else nodes:  # More would only wait too.
            count = min(math.ceil(round(nodes[width], 6)), int(work[width])) - len(idle[width])
            groups[width] = max(groups[width], -(-count // width))
        return {width: count * width for width, count in groups.items() if count}

    def _part_of_node(self, size: Size) -> float:
        """It is 0 until a node has shown how large they are, so the job first asks for one."""
        if size.nodes:
            return size.nodes
        at_once = [
            min(has // asked for has, asked in zip(shape, size, strict=True) if asked)
            for shape in self._shapes
        ]
        return 1 / max(1, *at_once) if at_once else 0.0
