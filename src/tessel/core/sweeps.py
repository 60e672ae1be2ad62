"""Sweeps: many replays of one array at once, so that a sum keeps up with the slots.

The graph has one replay for each batch of logs, each after the other. When a *stretch* of them
waits only for the array, the master sends them all. Large logs stay at their homes, and the array
streams through those in slabs, from lane to lane of a crew (see `worker/sweeping.py`). The lanes
store no array that only the next replay reads, and commit as one. Small logs need just one unit.

Only speed depends on a sweep. If a lane meets anything but plain arithmetic, or any fault, the crew
is squashed. The next is half as long, until the replay in question runs whole, as any task does.
See `journal/the-sweep.md` and `journal/the-fold-against-its-limit.md`.
"""

from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

from tessel.core.attempts import Stage, Unit
from tessel.core.columns import gather
from tessel.core.estimates import Estimates
from tessel.core.graph import Graph
from tessel.core.homes import Homes
from tessel.core.hosts import Host
from tessel.core.placement import Placement
from tessel.core.undeclared.reserve import Reserve
from tessel.core.units import Plan, Planner
from tessel.protocol.ahead import FAR
from tessel.protocol.nodes import spare_cores
from tessel.protocol.work import REPLAY, REPLAY_EACH, Lane

_SECONDS = 2.0  # That a sweep should take. It frees nothing until it ends, and a fault voids it.
_LEAST_ROUNDS = 4  # Of the hosts, however long that takes. In the first, most lanes only wait.
_FIRST_BYTES_A_HOST, _MOST_REPLAYS = 2**31, 512
_ENOUGH_HOSTS = 8  # With fewer, each has several lanes.
_LEAST_SMALL, _MOST_SMALL = 16, 256  # Replays in a unit, if their logs are small.
_MOST_SMALL_BYTES = 64 * 2**20  # Its node fetches them all first.
_PATIENCE_SECONDS, _SLOWEST_BYTES_A_SECOND = 10.0, 50e6
_LONGEST_PAUSE = 1024


@dataclass
class _Record:
    """How the sweeps of one function's logs have gone."""

    most: int  # Replays in the next.
    pause: int = 0  # So many run whole first,
    last_pause: int = 0  # and twice as many after each failure in a row.


class Sweeps:
    def __init__(
        self,
        graph: Graph,
        estimates: Estimates,
        planner: Planner,
        placement: Placement,
        homes: Homes,
        reserve: Reserve,
    ) -> None:
        self._graph, self._estimates, self._planner = graph, estimates, planner
        self._placement, self._homes, self._reserve = placement, homes, reserve
        self._whole: set[int] = set()  # The kinds that replay on a whole accumulator,
        self._each: set[int] = set()  # and those of them whose logs should all be plain.
        self._records: dict[int, _Record] = {}  # By the kind that makes the logs.
        self._under_way: list[tuple[list[Unit], int, _Record]] = []  # Each with its length.
        self._lanes: Counter[Host | None] = Counter()

    def add_kind(self) -> None:
        number, name = len(self._graph.kinds) - 1, self._graph.kinds[-1].name
        self._whole.update([number] if name in (REPLAY, REPLAY_EACH) else [])
        self._each.update([number] if name == REPLAY_EACH else [])

    def review(self, now: float) -> None:
        """Learn from the sweeps that have ended. Call before each round of dispatch."""
        for sweep in self._under_way[:]:
            lanes, length, record = sweep
            stages = {lane.stage for lane in lanes}
            if Stage.SENT in stages:
                continue
            self._under_way.remove(sweep)
            self._lanes -= Counter(lane.host for lane in lanes)
            if Stage.SQUASHED in stages:
                self._shorten(record, length)
            else:
                in_time = int(length * _SECONDS / max(now - lanes[0].sent_at, 1e-3))
                wanted = max(in_time, _LEAST_ROUNDS * len(self._placement.usable), 2)
                record.most, record.last_pause = min(wanted, 2 * record.most, _MOST_REPLAYS), 0

    def plan_lanes(self, head: int) -> list[tuple[Plan, Host]]:
        """Return those of a sweep from a ready replay with a home, if any. None is taken yet."""
        graph = self._graph
        if graph.tasks.kind[head] not in self._each:
            return []
        record = self._record_of(head)
        if record.pause:
            record.pause -= 1
            return []
        lanes = self._lay_out(self._homes.stretch(head, record.most))
        if len(lanes) < 2:
            return []
        lane_of = {task: at for at, (tasks, _) in enumerate(lanes) for task in tasks}
        whole = self._describe(stretch := sorted(lane_of))
        self._reserve.prepare(whole)
        plans, unstored = [self._describe(tasks) for tasks, _ in lanes], set(whole.body.unstored)
        ties = [Lane([], [], {}, [], len(lanes)) for _ in lanes]
        for task, link in pairwise(stretch):
            if lane_of[task] != lane_of[link]:
                total = graph.tasks.ticket[task] + 1
                ties[lane_of[task]].readers[total] = [lane_of[link]]
                ties[lane_of[link]].awaited.append(total)
        for plan, lane in zip(plans, ties, strict=True):
            lane.sources = sorted({lane_of[graph.versions.producer[v]] for v in lane.awaited})
            plan.needed.difference_update(lane.awaited)
            plan.body.unstored += unstored.intersection(lane.readers)
            plan.body.unstored = [version for version in plan.body.unstored if version in unstored]
            plan.body.lane = lane
            self._planner.weigh(plan)
        return [(plan, host) for plan, (_, host) in zip(plans, lanes, strict=True)]

    def patience(self, plans: list[Plan]) -> float:
        """Return how long their lanes may wait for slabs. They must have been located."""
        sizes = (sum(place[2] for place in plan.body.places.values()) for plan in plans)
        return _PATIENCE_SECONDS + max(sizes) / _SLOWEST_BYTES_A_SECOND

    def on_sent(self, lanes: list[Unit]) -> None:
        length = sum(len(lane.tasks) for lane in lanes)
        self._under_way.append((lanes, length, self._record_of(lanes[0].tasks[0])))
        self._lanes.update(lane.host for lane in lanes)

    def on_out_of_reach(self, plans: list[Plan]) -> None:
        """These were not sent, for lack of a log."""
        self._shorten(self._record_of(plans[0].tasks[0]), sum(len(plan.tasks) for plan in plans))

    def plan_unit(self, replays: list[int]) -> Plan:
        """Plan one unit of replays in a row."""
        plan = self._describe(replays)
        plan.body.is_sweep = self._whole.issuperset(gather(self._graph.tasks.kind, replays))
        return plan

    def take_small(self, head: int) -> Plan | None:
        """Take a ready task with those that follow it, if they are many replays with no home."""
        graph, replays, alone = self._graph, [head], self._planner.alone
        if graph.tasks.kind[head] not in self._whole or head in alone or head >= FAR:
            return None
        room = _MOST_SMALL_BYTES
        while len(replays) < _MOST_SMALL and (link := self._homes.next_link(replays[-1])):
            if link in alone or (room := room - self._bytes_of(link)) < 0:
                break
            replays.append(link)
        if len(replays) < _LEAST_SMALL:
            return None
        graph.take_all(replays)
        return self.plan_unit(replays)

    def _describe(self, replays: list[int]) -> Plan:
        seconds = self._estimates.seconds[self._graph.tasks.kind[replays[0]]] * len(replays)
        plan = self._planner.describe(replays, seconds)
        plan.body.is_sweep = True
        return plan

    def _bytes_of(self, replay: int) -> int:
        logs = filter((0).__lt__, self._graph.inputs(replay)[1:])
        return sum(gather(self._graph.versions.size, logs))

    def _record_of(self, replay: int) -> _Record:
        graph, log = self._graph, self._graph.inputs(replay)[1]
        if (kind := graph.tasks.kind[graph.versions.producer[log]]) not in self._records:
            batches = _FIRST_BYTES_A_HOST // max(1, self._bytes_of(replay))
            most = max(2, batches) * len(self._placement.usable)
            self._records[kind] = _Record(min(most, _MOST_REPLAYS))
        return self._records[kind]

    def _shorten(self, record: _Record, length: int) -> None:
        record.most = max(2, length // 2)
        if length < 4:
            record.pause = record.last_pause = min(2 * record.last_pause + 1, _LONGEST_PAUSE)

    def _lay_out(self, stretch: list[tuple[int, Host]]) -> list[tuple[list[int], Host]]:
        """Return each lane's replays, as far as their homes have cores for lanes.

        A lane keeps its core while it waits for slabs, so one that had to queue could stop all.
        A home's batches in a row share one lane, or have one each: a lane ends a stop before it
        begins the next, so with two lanes for four batches, slabs would wait at every home.
        """
        has_enough = len({host for _, host in stretch}) >= _ENOUGH_HOSTS
        lanes: dict[tuple[Host, int], list[int]] = {}
        turns: Counter[Host] = Counter()
        for task, host in stretch:
            free = spare_cores(host.member.cores) - self._lanes[host]
            if (width := min(free, 1 if has_enough else host.member.cores)) <= 0:
                break
            lanes.setdefault((host, turns[host] % width), []).append(task)
            turns[host] += 1
        return [(tasks, host) for (host, _), tasks in lanes.items()]
