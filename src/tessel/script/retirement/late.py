"""Writes that workers tell of outside any ticket; see `worker.late_writes`."""

import os
from collections import deque

from tessel.client.link import JobStopped, Link
from tessel.paths.disk import Disk
from tessel.paths.names import shown
from tessel.paths.operands import GONE
from tessel.paths.table import Table
from tessel.paths.undeclared.looks import Looks
from tessel.paths.undeclared.past import Past
from tessel.protocol.files import Late, LateWrite
from tessel.script.retirement.checks import Settled
from tessel.trees import sights
from tessel.trees.sights import Sight
from tessel.values.errors import blame
from tessel.values.uses import Deed

_FIX = "Wait for that in the task, or pass the path through tessel.untracked"


class LateWrites:
    """The retiring thread uses it, with the disk's lock."""

    def __init__(self, link: Link, disk: Disk, table: Table, past: Past, looks: Looks) -> None:
        self._link, self._disk, self._table = link, disk, table
        self._past, self._looks = past, looks
        self.arrived: deque[LateWrite] = deque()  #: Any thread may add to it.
        self.waiting: dict[int, list[LateWrite]] = {}  #: By ticket.
        self._signals: dict[str, tuple[LateWrite, Sight]] = {}  # Those on disk.
        self._dead: set[str] = set()  # Helpers that the user has been told of.

    def sort(self) -> None:
        while self.arrived:
            path = os.fsdecode((write := self.arrived[0]).path)
            if write.how is Late.LOST:
                raise _lost(write, path)
            if write.how is Late.UNBOUND:
                raise JobStopped(
                    f"{_suspect(write)}, which wanted the global `{path}` after that task had"
                    " ended. Join that thread in the task, or pass it all that it uses"
                )
            if write.how is Late.DIED:
                self._tell_of_death(write)
            elif write.how is Late.SIGNAL:
                self._signal(write, path)
            else:
                self.waiting.setdefault(write.ticket, []).append(write)
            self.arrived.popleft()

    @property
    def is_busy(self) -> bool:
        return bool(self.arrived or self.waiting or self._signals)

    def before_check(self, task: Settled) -> None:
        """What a call has signalled is on disk already, and a thread may have taken it away."""
        for path, (write, sight) in self._signals.items():
            if write.ticket == task.report.ticket and (uses := task.uses):
                self._past.date_back(path, write.ticket)
                uses.reads = [read for read in uses.reads if read.path != path]
                at = next((at for at, each in enumerate(uses.writes) if each.path == path), None)
                if at is not None and uses.writes[at].sight == sight:
                    uses.remove(at)
                elif at is not None:
                    uses.writes[at].deed = Deed.PUT
                elif path in self._looks.signals and self._past.now(path).sight == sight:
                    with self._disk.publishing():
                        os.remove(path)
                self._looks.signals.discard(path)

    def before_redo(self, ticket: int) -> None:
        for path, (write, _) in self._signals.items():
            if write.ticket == ticket:
                raise JobStopped(
                    f"the task {write.call} has to run again, but a thread of the script has"
                    f" already seen its {shown(path)}. Pass that path through tessel.untracked"
                )

    def make(self, tasks: list[Settled], settled: int) -> None:
        """These tasks' own writes have been made, and so have all before the ticket."""
        self._signals = {p: each for p, each in self._signals.items() if each[0].ticket >= settled}
        for ticket in sorted(each for each in self.waiting if each < settled):
            uses = next((task.uses for task in tasks if task.report.ticket == ticket), None)
            own = {write.path: write.digest for write in uses.writes} if uses else {}
            last = {read.attempt for read in uses.reads} if uses else set()
            writes = self.waiting.pop(ticket)
            latest = {(write.attempt, write.path): write for write in writes}
            for write in writes:
                path = os.fsdecode(write.path)
                is_void = write.attempt not in last and write is latest[write.attempt, write.path]
                if write.how is Late.ADDED:
                    self._add(write, path)
                elif is_void and write.digest not in (0, own.get(path, 0)):
                    if not write.data or path in own or self._table.covers(path):
                        raise JobStopped(
                            f"{_suspect(write)}, which wrote {shown(path)} during a later call that"
                            f" had to run again. {_FIX}"
                        )
                    self._add(write, path)

    def _tell_of_death(self, write: LateWrite) -> None:
        if write.is_users:
            waiting = (each for writes in self.waiting.values() for each in writes)
            begun = [w.path for w in waiting if w.how is Late.DURING and w.helper == write.helper]
            also = f", and maybe what it wrote to {shown(os.fsdecode(begun[0]))}" if begun else ""
            problem = (
                f"{_suspect(write)}, which was lost with its worker, and so was all that it had yet"
                f" to write{also}. Wait for it in the task. A resume goes on without it"
            )
            raise JobStopped(blame(problem, write.site))
        if (suspect := _suspect(write)) not in self._dead:
            self._dead.add(suspect)
            self._link.on_notice(
                f"{suspect}, which was lost with its worker. So is anything that it was writing,"
                " or had yet to write. If you need that, wait for it in the task"
            )

    def _add(self, write: LateWrite, path: str) -> None:
        """If the script has removed the log, nobody would find the row line by line."""
        if above := self._table.above(path):
            if not self._table.entries[above[0]].mode & GONE:
                raise _lost(write, path)
        elif os.path.isdir(os.path.dirname(path)):
            with self._disk.publishing(), open(path, "ab") as file:
                file.write(write.data)

    def _signal(self, write: LateWrite, path: str) -> None:
        """Only the oldest call's can be shown. Its worker goes on offering it."""
        is_free = not (sights.status_of(path) or self._table.covers(path) or path in self._signals)
        if write.ticket == self._link.settled and is_free and self._looks.is_sought(path):
            self._looks.let_through(path)
            with self._disk.publishing():
                with open(draft := f"{os.path.dirname(path)}/.tessel-signal", "wb") as file:
                    file.write(write.data)
                self._signals[path] = write, self._past.now(draft).sight
                os.rename(draft, path)
            self._link.settle(self._link.settled)  # It wakes the thread.


def _lost(write: LateWrite, path: str) -> JobStopped:
    return JobStopped(
        f"{_suspect(write)}, and {shown(path)} was written after that task had ended. {_FIX}"
    )


def _suspect(write: LateWrite) -> str:
    return f"the task {write.call} left {write.helper} running"
