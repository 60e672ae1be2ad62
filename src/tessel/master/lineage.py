"""The last resort: making a version again by running its done task again.

That is needed when every copy is gone, or when an edited script wants a version that was freed. The
task is *revived*, with whatever it needs in turn, and each output must come out with the checksum
that was recorded. An output that was never stored has none. So the tasks that read it are revived
too, and none of that group commits until all have run and been checked.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.master.copies import Copies
from tessel.master.graph import Graph
from tessel.master.hosts import Halt
from tessel.master.tables import DONE, FAILED

ABSENCE_SECONDS = 60.0  #: How long a node that may have the only copy is waited for.
_NOTICE_SECONDS = 5.0


@dataclass(eq=False)
class _Group:
    members: list[int]
    unchecked: set[int]  # The members that have yet to run.
    vouched: bool = False


@dataclass
class _Absence:
    since: float
    versions: set[int] = field(default_factory=set)
    parked: list[int] = field(default_factory=list)
    announced: bool = False


class Lineage:
    def __init__(self, graph: Graph, copies: Copies, epoch: int, notify: Callable[[str], None]):
        self._graph, self._copies, self._epoch, self._notify = graph, copies, epoch, notify
        self.revived: dict[int, _Group] = {}
        self.expected: dict[int, int] = {}  #: Checksums, by version.
        self.absences: dict[int, _Absence] = {}  # By extent.
        self._replaced: dict[int, int] = {}  # Lost extents, kept in case their nodes come back.
        self._announced = False
        graph.on_gone, graph.on_unproven = self.need, self._redo

    def await_extent(self, extent: int, version: int, now: float, task: int = 0) -> None:
        """No node in reach has the version. Park its reader until one does, or it is made again."""
        absence = self.absences.setdefault(extent, _Absence(now))
        absence.versions.add(version)
        if task:
            absence.parked.append(task)

    def review(self, now: float, *, all_connected: bool) -> None:
        graph = self._graph
        for extent, absence in list(self.absences.items()):
            lost = [v for v in absence.versions if graph.versions.extent[v] == extent]
            if lost and not self._copies.reachable(extent):
                if self._may_return(extent, absence, now, all_connected):
                    continue
                for version in lost:
                    self._lose(version)
            del self.absences[extent]
            for task in absence.parked:
                graph.requeue(task)

    def need(self, version: int) -> None:
        """Revive the done task behind an unavailable version."""
        self._redo(self._graph.versions.producer[version])

    def check(self, version: int, checksum: int) -> None:
        if self.expected.get(version, checksum) != checksum:
            self.give_up(self._graph.versions.producer[version], "gave a different result")

    def give_up(self, task: int, what: str) -> None:
        raise Halt(
            f"{self._graph.describe(task)} had to run again because its output is no longer stored,"
            f" and {what}. If nodes are down, start them and run the same command again."
            " Otherwise start the job afresh, with --fresh."
        )

    def set_checked(self, task: int, checked: bool) -> None:
        unchecked = self.revived[task].unchecked
        (unchecked.discard if checked else unchecked.add)(task)

    def may_commit(self, tasks: list[int]) -> bool:
        revived = self.revived
        return not revived or not any(revived[t].unchecked for t in tasks if t in revived)

    def vouch(self, tasks: list[int]) -> list[tuple[int, list[int]]]:
        """The first of a group to commit speaks for all, in case the master then dies."""
        checked = set(tasks)
        for group in {self.revived[task] for task in tasks}:
            if not group.vouched:
                group.vouched = True
                checked.update(m for m in group.members if self.revived.get(m) is group)
        return [(task, self.unchecked_outputs(task)) for task in sorted(checked)]

    def unvouch(self, tasks: list[int]) -> None:
        """The record of these tasks was taken back."""
        for task in tasks:
            self.revived[task].vouched = False

    def unchecked_outputs(self, task: int) -> list[int]:
        return [version for version in self._graph.outputs(task) if version not in self.expected]

    def finished(self, task: int) -> None:
        del self.revived[task]
        for version in self._graph.tasks.ticket[task], *self._graph.outputs(task):
            self.expected.pop(version, None)
            if version in self._replaced:
                self._graph.extents.release(self._replaced.pop(version))

    def _may_return(self, extent: int, absence: _Absence, now: float, all_connected: bool) -> bool:
        pack = self._copies.packs[self._graph.extents.pack[extent]]
        waited = now - absence.since
        if pack.asked or pack.unchecked:
            return True
        away = pack.away | self._copies.unseen if pack.inherited else pack.away
        if away and waited > _NOTICE_SECONDS and not absence.announced:
            for other in self.absences.values():
                other.announced = True
            self._notify(
                f"waiting for nodes that may hold a needed value: {', '.join(sorted(away)[:8])}"
            )
        return waited < ABSENCE_SECONDS and (bool(away) or not all_connected)

    def _lose(self, version: int) -> None:
        graph = self._graph
        task = graph.versions.producer[version]
        if version >= graph.next_ticket:
            raise Halt("no node in reach has a file that the job's last run saved for this one")
        if graph.tasks.state[task] == FAILED:
            graph.extents.release(graph.versions.extent[version])
            graph.versions.extent[version] = graph.versions.size[version] = 0
            graph.crashes.setdefault(task, "failed, and the nodes that held its error were lost")
        elif graph.tasks.state[task] == DONE and version not in self._replaced:
            self._replaced[version] = graph.withdraw(version)
            self.need(version)
        # Otherwise its task is on its way to the ledger, and we shall be asked again.

    def _redo(self, first: int) -> None:
        graph = self._graph
        if graph.tasks.state[first] != DONE:
            return
        if not self._announced:
            self._announced = True
            producer = graph.describe(first)
            self._notify(f"{producer} runs again: its output is needed, and is no longer stored")
        todo = [(first, 0)]
        while todo:
            task, companion = todo.pop()
            if graph.tasks.state[task] == DONE:
                todo += self._revive(task)
            if companion and task in self.revived:
                self._join(task, companion)

    def _revive(self, task: int) -> list[tuple[int, int]]:
        """Return the tasks to revive next, each with the task whose group it must join, or 0."""
        graph, versions, state = self._graph, self._graph.versions, self._graph.tasks.state
        self.revived[task] = _Group([task], {task})
        graph.unfinished[graph.tasks.kind[task]] += 1
        if not versions.extent[graph.tasks.ticket[task]]:
            versions.size[graph.tasks.ticket[task]] = 0  # What it prints this time will stand.
        more, missing = [], 0
        for version in graph.inputs(task):
            if version < 0:
                if not graph.blobs.exists(version):
                    raise Halt(
                        f"{graph.describe(task)} has to run again, and needs a value that only the"
                        " script can supply. Run the same command again. If this comes back,"
                        " give TMPDIR more room, or use --fresh."
                    )
                graph.blobs.acquire(version)
                continue
            versions.references[version] += 1
            missing += not versions.extent[version]
            if not versions.extent[version]:
                more.append((versions.producer[version], 0 if versions.checksum[version] else task))
        for version in graph.outputs(task):
            if versions.extent[version]:
                # It may be lost too. Found out later, that would leave the group waiting on itself.
                self._replaced[version] = graph.withdraw(version)
            if versions.checksum[version]:
                self.expected[version] = versions.checksum[version]
            else:
                graph.remade[version] = self._epoch
                more += [(r, task) for r in graph.readers(version) if state[r] == DONE]
        graph.tasks.waiting[task] = missing
        graph.requeue(task)
        return more

    def _join(self, task: int, other: int) -> None:
        small, large = sorted(
            (self.revived[task], self.revived[other]), key=lambda g: len(g.members)
        )
        if small is not large:
            large.members += small.members
            large.vouched = False
            large.unchecked |= small.unchecked
            self.revived.update({m: large for m in small.members if self.revived.get(m) is small})
