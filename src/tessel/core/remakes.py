"""Making a value again while its nodes are still being waited for. Whichever comes first counts.

`lineage` waits a minute for them, since a task that runs again may repeat an effect, or give
another result and so stop the job. A *remake* can do neither. It is one unit with all the done
tasks that the value needs, fenced like a twin, and the graph knows nothing of it. Only if every
output has its recorded checksum are those tasks revived, with that unit as their attempt.
Otherwise the wait goes on. See `journal/remakes.md`.
"""

import math
from dataclasses import dataclass, field
from itertools import compress, count, filterfalse, islice

from tessel.core.attempts import Stage, Unit
from tessel.core.columns import gather
from tessel.core.copies import Copies, Pack
from tessel.core.dispatch import Dispatcher
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.lineage import ABSENCE_SECONDS, Lineage
from tessel.core.tables import DONE, READY
from tessel.core.undeclared.forwarding import Forwarding
from tessel.core.underway import Underway
from tessel.protocol.ahead import FAR
from tessel.protocol.nodes import Cause, Ran, Returned
from tessel.protocol.work import Outcome

DELAY_SECONDS = 1.0  #: A connection that has only broken is back by then.
_MOST_TASKS = 4096  # In one remake, and in all that are traced at one tick.
_CORES_A_REMAKE = 2
# After a loss of most nodes, as when its own link breaks, a master must be free to meet them again.
_MOST_REMAKES, _MOST_FORESEEN_EXTENTS = 256, 2**14
_REST_SECONDS_A_VERSION, _REST_SECONDS_A_WANTED = 1e-6, 5e-5


@dataclass
class _Trace:
    """All that `Lineage.lose` would revive for a version."""

    tasks: set[int] = field(default_factory=set)
    lost: set[int] = field(default_factory=set)  # Versions whose copies are out of reach.
    inputs: set[int] = field(default_factory=set)  # The versions and blobs that are at hand.


@dataclass
class _Remake:
    version: int
    extent: int
    trace: _Trace
    unit: Unit


class Remakes:
    def __init__(
        self,
        graph: Graph,
        copies: Copies,
        dispatcher: Dispatcher,
        lineage: Lineage,
        forwarding: Forwarding,
        underway: Underway,
    ) -> None:
        self._graph, self._copies, self._dispatcher = graph, copies, dispatcher
        self._lineage, self._forwarding = lineage, forwarding
        self._underway, self._placement = underway, underway.placement
        self._remakes: dict[int, _Remake] = {}  # By unit.
        self._try_at: dict[int, float] = {}  # By version.
        self._bereft: list[tuple[float, list[Pack]]] = []  # When to look at a lost node's packs.
        self._foreseen: dict[int, int] = {}  # Extents, by version that a task has yet to ask for.
        self._barred: set[int] = set()  # Digests of functions.
        self._look_at = self._foresee_at = 0.0

    def tick(self, now: float, *, may_start: bool) -> None:
        for remake in list(self._remakes.values()):
            if remake.unit.stage is not Stage.SENT or not self._is_lost(
                remake.version, remake.extent
            ):
                self._call_off(remake)
        if may_start and self._bereft and now >= max(self._bereft[0][0], self._foresee_at):
            due = {pack: None for at, packs in self._bereft if now >= at for pack in packs}
            self._bereft = [each for each in self._bereft if now < each[0]]
            self._foresee_at = now + _REST_SECONDS_A_VERSION * self._graph.next_ticket
            self._foresee(list(due))
        if not (self._lineage.absences or self._foreseen):
            self._try_at.clear()
        elif may_start and self._forwarding.allows_tours and not self._underway.space.tight:
            self._start_some(now)

    def on_ran(self, message: Ran) -> None:
        """Call before anything else hears of it."""
        if (remake := self._remakes.get(message.unit)) is None:
            return
        if not self._is_faithful(remake.trace, message.outcome):
            self._bar(remake)
        elif remake.unit.stage is Stage.SENT and self._trace(remake.version) == remake.trace:
            self._adopt(remake)
            return
        self._call_off(remake)

    def on_returned(self, message: Returned) -> None:
        if remake := self._remakes.get(message.unit):
            if message.cause in (Cause.KILLED, Cause.FELLED, Cause.CRASHED):
                self._bar(remake)
            self._call_off(remake)

    def on_lost(self, host: Host, now: float) -> None:
        """Call before `Copies` hears of it."""
        self._bereft.append((now + DELAY_SECONDS, self._copies.packs_of(host)))
        for remake in [each for each in self._remakes.values() if each.unit.host is host]:
            self._call_off(remake)

    def _is_lost(self, version: int, extent: int) -> bool:
        return self._graph.versions.extent[version] == extent and not self._copies.reachable(extent)

    def _is_being_checked(self, version: int) -> bool:
        """Whether a node that may have it is back, and has yet to answer."""
        extents = self._graph.extents
        numbers = gather(extents.pack, extents.with_bases(self._graph.versions.extent[version]))
        return any(
            p.asked or p.unchecked for p in filter(None, map(self._copies.packs.get, numbers))
        )

    def _foresee(self, packs: list[Pack]) -> None:
        """A sum's logs, say, are not asked for until the last of their batch has been made."""
        graph, references = self._graph, self._graph.extents.references
        damaged = (pack for pack in packs if all(pack.copies.values()))  # No copy is whole.
        live = (extent for pack in damaged for extent in pack.extents if references[extent] > 0)
        uncached = filterfalse(graph.extents.cache.__contains__, live)
        gone = set(islice(filterfalse(self._copies.holders, uncached), _MOST_FORESEEN_EXTENTS))
        if not 0 < len(gone) < _MOST_FORESEEN_EXTENTS:
            return
        extents = graph.versions.extent[: graph.next_ticket]
        for version in compress(count(), map(gone.__contains__, extents)):
            # If all its readers are done, it is likely kept only for a resume, or as an anchor.
            if min(gather(graph.tasks.state, [*graph.readers(version)]), default=READY) <= READY:
                self._foreseen[version] = graph.versions.extent[version]

    def _wanted(self, now: float) -> list[int]:
        """Return the versions to try now. Later ones come first, as they may make the others."""
        foreseen = self._foreseen.items()
        self._foreseen = {version: at for version, at in foreseen if self._is_lost(version, at)}
        asked = [
            version
            for extent, absence in self._lineage.absences.items()
            if now >= absence.since + DELAY_SECONDS
            for version in absence.versions
            if self._is_lost(version, extent)
        ]
        versions = sorted({*asked, *self._foreseen}, reverse=True)
        return [version for version in versions if now >= self._try_at.get(version, 0.0)]

    def _start_some(self, now: float) -> None:
        if now < self._look_at:
            return
        absent = sum(len(absence.versions) for absence in self._lineage.absences.values())
        rest = _REST_SECONDS_A_WANTED * (absent + len(self._foreseen))
        self._look_at = now + max(DELAY_SECONDS / 4, rest)
        most = min(self._placement.cores / _CORES_A_REMAKE, _MOST_REMAKES)
        graph, wanted, traced = self._graph, self._wanted(now), 0
        running = (remake.trace.tasks for remake in self._remakes.values())
        covered = set[int]().union(*running) if wanted else set[int]()
        for version in wanted:
            if traced > _MOST_TASKS or len(self._remakes) > most:
                return
            self._try_at[version] = now + DELAY_SECONDS
            if graph.versions.producer[version] in covered or self._is_being_checked(version):
                continue
            trace = self._trace(version)
            traced += len(trace.tasks) if trace else _MOST_TASKS // 64
            if trace and not self._suits_one_worker(sorted(trace.tasks)):
                self._try_at[version] = math.inf
            elif trace and self._start(version, trace, now):
                covered |= trace.tasks

    def _trace(self, version: int) -> _Trace | None:
        """Return None if those tasks cannot be revived just now. See `Lineage._revive`."""
        graph, versions, state = self._graph, self._graph.versions, self._graph.tasks.state
        if not versions.extent[version] or self._copies.reachable(versions.extent[version]):
            return None
        trace, todo = _Trace(lost={version}), [versions.producer[version]]
        while todo and len(trace.tasks) <= _MOST_TASKS:
            if (task := todo.pop()) in trace.tasks:
                continue
            if state[task] != DONE or task >= FAR:
                return None
            trace.tasks.add(task)
            for read in graph.inputs(task):
                if read < 0 and not graph.blobs.exists(read):
                    return None
                if read < 0 or ((at := versions.extent[read]) and self._copies.reachable(at)):
                    trace.inputs.add(read)
                else:
                    trace.lost.update([read] if at else ())
                    todo.append(versions.producer[read])
            for made in () if graph.tasks.constant[task] else graph.outputs(task):
                if not versions.checksum[made]:  # Its readers vouch for it.
                    todo += [r for r in graph.readers(made) if state[r] == DONE and r < FAR]
        trace.inputs = {v for v in trace.inputs if v < 0 or versions.producer[v] not in trace.tasks}
        return trace

    def _suits_one_worker(self, tasks: list[int]) -> bool:
        """Whether they share their limits, and one worker would be done sooner than the wait."""
        graph, seconds = self._graph, self._seconds
        kinds = [graph.kinds[kind] for kind in set(gather(graph.tasks.kind, tasks))]
        if len(tasks) > _MOST_TASKS or len({kind.size for kind in kinds}) > 1:
            return False
        if any(k.gpus or k.nodes or (k.timeout and len(tasks) > 1) for k in kinds):
            return False
        ends: dict[int, float] = {}  # If each task had a core.
        for task in tasks:
            makers = (graph.versions.producer[v] for v in graph.inputs(task) if v > 0)
            ends[task] = max((ends.get(maker, 0.0) for maker in makers), default=0) + seconds(task)
        is_quick = sum(map(seconds, tasks)) <= max(ends.values()) + ABSENCE_SECONDS
        return is_quick and self._barred.isdisjoint(kind.digest for kind in kinds)

    def _seconds(self, task: int) -> float:
        """After a resume, a function may have no time yet."""
        estimates, kind = self._dispatcher.estimates, self._graph.tasks.kind[task]
        return estimates.seconds[kind] if estimates.is_timed(kind) else 0.0

    def _start(self, version: int, trace: _Trace, now: float) -> bool:
        graph, dispatcher, tasks = self._graph, self._dispatcher, sorted(trace.tasks)
        size, walltimes = graph.sizes[graph.tasks.kind[tasks[0]]], dispatcher.walltimes
        seconds = sum(map(self._seconds, tasks))
        has_time = walltimes.test_for(tasks[0], now, seconds) if walltimes.apply else None
        usable = filter(has_time, self._placement.usable)
        able = [
            h for h in usable if h.open_cores and not h.is_in_team and h.member.size.holds(size)
        ]
        if not able:
            return False
        plan, checksum = dispatcher.describe(tasks, seconds), graph.versions.checksum
        made = [each for task in tasks for each in graph.outputs(task)]
        plan.remade, body = trace.tasks, plan.body
        body.is_twin, body.unstored, body.seconds = True, [], math.inf  # It is never cut short.
        body.expected = {each: checksum[each] for each in made if checksum[each]}
        host = min(able, key=lambda host: host.load / host.open_cores)
        if unit := dispatcher.send_aside(plan, {host: None}, now):
            graph.acquire(sorted(trace.inputs))
            extent = graph.versions.extent[version]
            self._remakes[unit.number] = _Remake(version, extent, trace, unit)
            self._lineage.being_remade.update(graph.versions.extent[each] for each in trace.lost)
        return bool(unit)

    def _is_faithful(self, trace: _Trace, outcome: Outcome) -> bool:
        """A report may differ, as when it has a time, unless it is what was lost."""
        if outcome.count < len(trace.tasks) or outcome.failed or outcome.raised:
            return False
        old = self._graph.versions.checksum
        new = {version: checksum for version, *_, checksum in outcome.stored}
        made = [each for task in trace.tasks for each in self._graph.outputs(task) if old[each]]
        return not outcome.is_doubtful and all(new.get(v) == old[v] for v in (*made, *trace.lost))

    def _adopt(self, remake: _Remake) -> None:
        lineage, tasks = self._lineage, remake.trace.tasks
        before = set(lineage.revived)
        for version in sorted(remake.trace.lost):
            lineage.lose(version)
        assert lineage.revived.keys() - before == tasks, "`_trace` and `Lineage` disagree"
        self._graph.take_all(sorted(tasks))
        self._dispatcher.take_in_aside(remake.unit, sorted(tasks))
        self._forget(remake)

    def _call_off(self, remake: _Remake) -> None:
        self._dispatcher.cancel_aside(remake.unit)
        self._forget(remake)

    def _forget(self, remake: _Remake) -> None:
        del self._remakes[remake.unit.number]
        self._graph.release(sorted(remake.trace.inputs))
        extent = self._graph.versions.extent
        lost = (version for each in self._remakes.values() for version in each.trace.lost)
        self._lineage.being_remade = set(gather(extent, list(lost)))

    def _bar(self, remake: _Remake) -> None:
        self._try_at[remake.version] = math.inf
        kinds = set(gather(self._graph.tasks.kind, list(remake.trace.tasks)))
        self._barred.update(self._graph.kinds[kind].digest for kind in kinds)
