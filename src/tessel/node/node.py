"""A node's decisions, apart from its sockets, files and processes: who may do what to which job."""

import logging
import sys
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Protocol

from tessel.node.cores import Cores
from tessel.node.job import JobData
from tessel.node.orphans import Orphans
from tessel.node.probe import echo
from tessel.node.room import Room
from tessel.node.scrubbing import Scrubber
from tessel.node.session import Line, Session, Workers
from tessel.protocol import nodes as wire
from tessel.protocol.framing import ProtocolError
from tessel.protocol.heads import Member, NodeStatus
from tessel.protocol.nodes import pack_epoch
from tessel.protocol.work import LARGE_BYTES
from tessel.store.disk import Disk
from tessel.store.layout import PAGE_BYTES
from tessel.store.transfer import Network

_LATE_SECONDS = 10.0  # The master that finishes a job may dial again before it ends.

log = logging.getLogger(__name__)


class Machine(Protocol):
    """What a node needs of the world."""

    work: Path  #: For files that are in no store, and need not outlast the node.

    def stored_jobs(self) -> list[str]: ...
    def open_disk(self, job: str) -> Disk: ...
    def make_workers(self, session: Session) -> Workers: ...
    def after(self, seconds: float, action: Callable[[], None]) -> object: ...
    def room(self, taken_bytes: int) -> Room: ...


class Node:
    def __init__(
        self, member: Member, machine: Machine, network: Network, cores: Cores | None = None
    ) -> None:
        self._name, self._address = member.name, member.address
        self._machine_name = member.machine
        self._cores = cores or Cores(member.cores, member.memory, member.gpus)
        self._machine, self._network = machine, network
        self._jobs: dict[str, JobData] = {}
        self._orphans: dict[str, Orphans] = {}  # Of those jobs.
        self._finished: set[str] = set()
        self._erased: dict[str, tuple[float, int, wire.Position]] = {}  # When, and their marks.
        self._sessions: dict[Line, Session] = {}
        self._caretakers: dict[Line, JobData] = {}
        self._sent_bytes = 0  # By jobs that have finished.
        self._room = Room()
        self._ran_out = False  # Of room, since the last tick.
        self._folder_error = ""  # Why a job's folder could last not be made.
        self._now = 0.0
        self._scrubber = Scrubber(self._jobs, self._on_damage)
        for job in machine.stored_jobs():
            self._data(job)

    def on_message(self, line: Line, message: wire.ToNode) -> None:
        if isinstance(message, wire.Read | wire.Keep | wire.Place):
            self._serve_peer(line, message)
        elif isinstance(message, wire.Relay):
            for other in self._sessions.values():
                if other.attach.job == message.job and other.attach.epoch == message.epoch:
                    other.feeds.deliver(message.units, message)
        elif isinstance(message, wire.Attach):
            self._attach(line, message)
        elif isinstance(message, wire.Echo):
            echo(self._network, message, partial(_reply, line, message.request))
        elif isinstance(message, wire.Ping):
            line.send(wire.Pong())
        elif session := self._sessions.get(line):
            if isinstance(message, wire.Discard):
                del self._sessions[line]
                self._orphans[session.data.id].stop(session.attach.epoch)
                session.end()
                self._discard(session.data.id, line.close)
            elif isinstance(message, wire.Stop):
                orphans, epoch = self._orphans[session.data.id], session.attach.epoch
                if not message.is_resumable:
                    orphans.stop(epoch)
                self.on_close(line)
                orphans.pass_on(epoch)
                line.close()
            else:
                session.on_message(message)
        elif line in self._caretakers and isinstance(message, wire.Hold):
            self._caretakers[line].hold(message, line.send, trim=False)
        elif line in self._caretakers and isinstance(message, wire.Free):
            data = self._caretakers[line]
            if not message.are_spare or list(self._caretakers.values()).count(data) == 1:
                data.free(message)
        elif line in self._caretakers and isinstance(message, wire.Vacate):
            self._caretakers[line].released = True
        else:
            raise ProtocolError(
                f"{type(message).__name__} from a peer that is not the job's master"
            )

    def on_close(self, line: Line) -> None:
        self._caretakers.pop(line, None)
        if session := self._sessions.pop(line, None):
            session.end()

    def on_finished(self, jobs: list[str]) -> None:
        """The heads say that these jobs are over."""
        for job in jobs:
            self._discard(job, lambda: None)

    def on_stopped(self, epochs: dict[str, int]) -> None:
        """The user has stopped these jobs' runs, so their attempts are not to outlive them."""
        for job in epochs.keys() & self._orphans.keys():
            self._orphans[job].stop(epochs[job])

    def tick(self, now: float) -> None:
        self._now = now
        self._cores.tick(now)
        for data in self._jobs.values():
            data.tick(now)
        for orphans in filter(None, self._orphans.values()):
            self._measure_room()
            orphans.tick(is_short_of_room=self._room.common < 0)
        for session in self._sessions.values() if self._ran_out else ():
            session.make_room()
        self._ran_out = False
        if self._sessions or self._caretakers:
            self._report(self._sessions.values())

    def scrub(self) -> None:
        """Call after each tick."""
        self._scrubber.tick(self._now)

    def status(self) -> NodeStatus:
        sent = self._sent_bytes + sum(data.transfers.sent_bytes for data in self._jobs.values())
        needed = sum(data.shelf.stored_bytes for data in self._jobs.values() if not data.released)
        jobs = {job: data.shelf.stored_bytes for job, data in self._jobs.items()}
        self._measure_room()
        orphaned = [job for job, orphans in self._orphans.items() if orphans]
        return NodeStatus(needed, sent, self._cores.busy_cores, jobs, self._room.common, orphaned)

    def _data(self, job: str) -> JobData | None:
        """Return None if the job has finished, or if there isn't even room for its folder."""
        if job not in self._jobs and job not in self._finished:
            try:
                self._jobs[job] = JobData(job, self._machine.open_disk(job), self._network)
            except OSError as error:
                log.warning("cannot take job %s: %s", job, error)
                self._folder_error = error.strerror or str(error)
                return None
            data = self._jobs[job]
            machine = self._machine
            self._orphans[job] = Orphans(self._cores, data.shelf, machine.work, machine.after)
            data.transfers.tick(self._now)
            data.shelf.disk.admit = partial(self._admit, data)
        return self._jobs.get(job)

    def _on_damage(self, data: JobData, extents: list[wire.Extent]) -> None:
        """With no master, the next one or a caretaker finds them missing."""
        log.warning("job %s: the disk has damaged %d of its extents", data.id, len(extents))
        for extent in extents:
            data.shelf.doubt(extent)
        for session in self._sessions.values():
            if session.data is data:
                session.line.send(wire.Damaged(extents))

    def _serve_peer(self, line: Line, message: wire.Read | wire.Keep | wire.Place) -> None:
        answer, data = partial(_reply, line, message.request), self._data(message.job)
        if data is None:
            answer(None)
        elif isinstance(message, wire.Read):
            data.transfers.serve(message, answer)
        elif isinstance(message, wire.Place):
            data.user_files.place(message, answer)
        else:
            data.keep(message, answer)
            if any(extent.size >= LARGE_BYTES for extent in message.extents):
                self._report(self._sessions.values())  # The next tick may be too late.

    def _attach(self, line: Line, attach: wire.Attach) -> None:
        if attach.setup is not None:
            self._reopen(attach.job)
        data = self._data(attach.job)
        if data is None and attach.job not in self._finished:
            line.send(wire.NoRoom(self._folder_error))
        if data is None or attach.node != self._name:
            line.close()
            return
        if attach.setup is None and any(other.data is data for other in self._sessions.values()):
            line.close()  # The job has a master, which would never learn of a caretaker's copies.
            return
        # The mark may be old or lost, but a pack says which epoch made it. Without this, a replaced
        # master could take a later run's packs for garbage.
        packs = data.packs()
        data.obey(max(map(pack_epoch, packs), default=0), data.position)
        attached, orphans = wire.Attached(packs, data.epoch, data.position), self._orphans[data.id]
        if attach.setup is not None and attach.epoch >= data.epoch:
            self._disconnect(data)
            orphans.on_attach(attach.epoch, attach.setup)
            attached.offers = orphans.offers()
        line.send(attached)
        if attach.setup is None:
            self._caretakers[line] = data
        elif attach.epoch < data.epoch:
            line.close()
        else:
            log.info("job %s of %s attached, in epoch %d", attach.job, attach.user, attach.epoch)
            data.released, data.next_pack = False, attach.next_pack
            data.obey(attach.epoch, data.position)
            if attach.spool and attach.spool[0] == self._machine_name:
                data.borrow_blobs(attach.epoch, Path(attach.spool[1]))
            self._sessions[line] = Session(
                attach,
                line,
                data,
                self._cores,
                orphans,
                self._address,
                self._network,
                self._machine.make_workers,
                self._machine.after,
            )
            self._report([self._sessions[line]])

    def _reopen(self, job: str) -> None:
        """A master long after a job's end has it from old records, as the mark will tell it."""
        if job in self._erased and self._now - self._erased[job][0] > _LATE_SECONDS:
            _, epoch, position = self._erased.pop(job)
            self._finished.remove(job)
            if data := self._data(job):
                data.obey(epoch, position)

    def _report(self, sessions: Iterable[Session]) -> None:
        self._measure_room()
        for session in sessions:
            session.report(self._room.left_for(session.data.shelf.stored_bytes))

    def _admit(self, data: JobData, extent: wire.Extent, size: int) -> None:
        """A `size` of 0 stands for a whole extent that a worker has written."""
        on_disk, size = not size, -(-(size or extent.size) // PAGE_BYTES) * PAGE_BYTES
        if self._room.common < self._room.reserve + size:  # Others use the disk too, and free it.
            self._measure_room()
        try:
            tiny, is_repair = extent.size < PAGE_BYTES, extent.pack in data.held
            stored = data.shelf.stored_bytes
            self._room.take(stored, size, tiny=tiny, on_disk=on_disk, is_repair=is_repair)
        except OSError:
            self._ran_out = True
            raise

    def _measure_room(self) -> None:
        jobs = self._jobs.values()
        self._room = self._machine.room(sum(data.disk_bytes for data in jobs))
        self._room.most_stored = max(
            [self._room.most_stored, *(d.shelf.stored_bytes for d in jobs)]
        )

    def _disconnect(self, data: JobData) -> None:
        lines = [line for line, session in self._sessions.items() if session.data is data]
        lines += [line for line, tended in self._caretakers.items() if tended is data]
        for line in lines:
            self.on_close(line)
            line.close()

    def _discard(self, job: str, done: Callable[[], None]) -> None:
        if data := self._jobs.pop(job, None):
            self._finished.add(job)
            self._orphans.pop(job).stop(sys.maxsize)
            self._disconnect(data)
            self._sent_bytes += data.transfers.sent_bytes
            data.transfers.stop()

            def erased() -> None:
                self._erased[job] = self._now, data.epoch, data.position
                done()

            data.shelf.disk.destroy(erased)


def _reply(line: Line, request: int, data: bytes | None) -> None:
    line.send(wire.Reply(request, data))
