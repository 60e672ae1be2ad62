"""The latest checkpoint of each call that is not done. See `journal/checkpoints.md`.

A checkpoint commits as a unit with no tasks, so it is copied, repaired, recorded and counted
against the nodes' room like any output. It is given out only once the ledger has it, and only then
does the one before it go. No version refers to it, so nothing can read it as a result.

It goes by its call's fingerprint, which is only a guess at who could use it. The worker that is
given one compares all that it was made from; see `tessel.worker.checkpoints`. So an attempt of any
sort may leave one or get one, and to drop one costs only time.
"""

from collections.abc import Callable
from typing import NamedTuple

from tessel.core.attempts import Stage, Unit
from tessel.core.columns import gather
from tessel.core.commits import Commits
from tessel.core.copies import Copies, Pack
from tessel.core.extents import FREED
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.ledger import Batch, Done
from tessel.core.step import Outbox
from tessel.core.tables import DONE
from tessel.core.underway import Underway
from tessel.core.units import Plan
from tessel.protocol.checkpoints import Unsaved
from tessel.protocol.nodes import Ran, Saved, Settled

_CHECK_SECONDS = 30.0  # Work waits this long at most, for a returning node to check its packs.


class _Checkpoint(NamedTuple):
    extent: int  # Its index, to which this holds a reference.
    task: int  # 0 while no call of this run has used it.


def load(batch: Batch, since: int, saved: dict[int, int]) -> None:
    """Replay what a batch says of the index of each call's checkpoint, by fingerprint."""
    if batch.voids_earlier:
        saved.clear()
    for unit in batch.units:
        if unit.checkpoint_of and batch.epoch >= since:
            saved[unit.checkpoint_of] = unit.first_extent
        for fingerprint in _finished(unit) if saved else ():
            saved.pop(fingerprint, None)


def _finished(unit: Done) -> list[int]:
    """A call that has failed has no fingerprint here. With a longer timeout, say, it may go on."""
    return unit.fingerprints + [fingerprint for fingerprint, _ in unit.revived]


class Checkpoints:
    def __init__(
        self,
        graph: Graph,
        copies: Copies,
        commits: Commits,
        underway: Underway,
        keep_apart: Callable[[int], None],
        outbox: Outbox,
    ) -> None:
        self._graph, self._extents, self._copies = graph, graph.extents, copies
        self._commits, self._underway = commits, underway
        self._keep_apart, self._outbox = keep_apart, outbox
        self.latest: dict[int, _Checkpoint] = {}  #: By fingerprint.
        self._coming: dict[int, tuple[Unit, int]] = {}  # By index, each with its task.
        self._lent: list[tuple[Unit, int]] = []  # Each with a reference to an index.
        self._unchecked: list[tuple[Pack, float]] = []  # Each with when to stop waiting for it.
        self._told: set[str] = set()

    def inherit(self, saved: dict[int, int]) -> None:
        """Call with the result of `load`, before the extents that nothing holds are freed."""
        for fingerprint, index in saved.items():
            if self._extents.references[index] != FREED:
                self._extents.references[index] += 1
                self.latest[fingerprint] = _Checkpoint(index, 0)

    def take(self, host: Host, message: Saved, ran: Ran) -> None:
        """`ran` is the same news, as that of a unit."""
        unit, task = Unit([], host=host, checkpoint_of=message.fingerprint), self._task_of(message)
        old = self.latest.get(message.fingerprint)
        kept = self._extents.with_bases(old.extent) if old else []
        numbers = {self._extents.checksum[each]: each for each in kept}
        lacking = set(message.bases).difference(numbers, (e.checksum for e in message.extents))
        if lacking or not self._is_open(task):
            unit.stage = Stage.SQUASHED
        self._commits.ran(unit, ran)
        if unit.stage is Stage.SQUASHED:
            self._settle(unit, is_kept=False)
            return
        index, *new = unit.numbers
        numbers |= {self._extents.checksum[each]: each for each in new}
        if message.bases:
            self._extents.tie(index, [numbers[checksum] for checksum in message.bases])
        self._extents.references[index] += 1
        self._coming[index] = unit, task

    def give(self, plan: Plan, unit: Unit) -> None:
        """Add to a unit that is about to be sent."""
        extents, fetched = self._extents, plan.fetched
        for task, call in zip(plan.tasks, plan.body.calls, strict=True) if self.latest else ():
            found = self.latest.get(call.fingerprint)
            if found and self._copies.reachable_by_nodes(found.extent):
                self.latest[call.fingerprint] = found._replace(task=task)
                extents.references[found.extent] += 1
                self._lent.append((unit, found.extent))
                plan.body.checkpoints[call.ticket] = [
                    (fetched.setdefault(e, len(fetched)), extents.size[e], extents.checksum[e])
                    for e in extents.with_bases(found.extent)
                ]

    def on_ran(self, message: Ran) -> None:
        """Call before the dispatcher hears of it. A call that has raised starts afresh."""
        outcome, unit = message.outcome, self._underway.units.get(message.unit)
        if unit and self.latest and (outcome.failed or outcome.raised):
            raised = gather(self._graph.versions.producer, outcome.raised)
            if outcome.failed and not outcome.is_doubtful:
                raised.append(unit.tasks[outcome.count - 1])
            for fingerprint in gather(self._graph.tasks.fingerprint, raised):
                self._drop(fingerprint)

    def on_unsaved(self, message: Unsaved) -> None:
        if message.is_fused:
            self._keep_apart(message.kind)
        elif message.problem not in self._told:
            self._told.add(message.problem)
            self._outbox.notify(message.problem)

    def on_recorded(self, batch: Batch) -> None:
        for done in batch.units if self.latest or self._coming else ():
            if done.checkpoint_of:
                unit, task = self._coming.pop(done.first_extent)
                self._drop(done.checkpoint_of)
                self.latest[done.checkpoint_of] = _Checkpoint(done.first_extent, task)
                self._settle(unit, is_kept=True)
                if not self._is_open(task):
                    self._drop(done.checkpoint_of)
            for fingerprint in self.latest.keys() & _finished(done):
                self._drop(fingerprint)

    def on_attached(self, host: Host, now: float) -> None:
        packs = self._copies.packs_of(host) if self.latest else []
        self._unchecked += [(pack, now + _CHECK_SECONDS) for pack in packs if not pack.copies]

    def are_being_checked(self, now: float) -> bool:
        """Whether a call that was sent now might have to start afresh, for want of a moment."""
        while self._unchecked:
            pack, until = self._unchecked[-1]
            if now < until and (pack.asked or pack.unchecked) and not pack.copies:
                return True
            self._unchecked.pop()
        return False

    def tick(self) -> None:
        for index, (unit, _) in list(self._coming.items()):
            if unit.stage is Stage.SQUASHED:
                del self._coming[index]
                self._extents.release(index)
                self._settle(unit, is_kept=False)
        lent, self._lent = self._lent, []
        for unit, index in lent:
            if unit.stage is Stage.SENT:
                self._lent.append((unit, index))
            else:
                self._extents.release(index)

    def shed(self, *, even_if_running: bool) -> None:
        """The nodes are short of room."""
        for fingerprint, (_, task) in list(self.latest.items()):
            if even_if_running or not self._is_open(task):
                self._drop(fingerprint)

    def _task_of(self, message: Saved) -> int:
        if message.ticket:
            tasks = [self._graph.versions.producer[message.ticket]]
        else:
            tasks = unit.tasks if (unit := self._underway.units.get(message.unit)) else []
        known = self._graph.tasks.fingerprint
        return next((task for task in tasks if known[task] == message.fingerprint), 0)

    def _is_open(self, task: int) -> bool:
        return task > 0 and self._graph.tasks.state[task] < DONE

    def _settle(self, unit: Unit, *, is_kept: bool) -> None:
        if unit.host and unit.host.alive:
            self._outbox.send(unit.host, Settled(unit.extents[0], is_kept))

    def _drop(self, fingerprint: int) -> None:
        if found := self.latest.pop(fingerprint, None):
            self._extents.release(found.extent)
