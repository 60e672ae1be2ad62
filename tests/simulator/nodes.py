"""A real node, on a simulated machine with simulated workers."""

import shutil
from functools import partial

import msgspec

from tessel.node.node import Node
from tessel.node.room import Room, measure_room
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Cause, Reserved, Returned, ToNode
from tessel.protocol.template import Assist
from tessel.protocol.work import GIVE_UP, Body, Corrupt, Feed, Finished, Outcome
from tessel.worker.lane import LaneOutputs
from tessel.worker.storage import CorruptInput, Inputs, Outputs
from tests.simulator.clock import Process
from tests.simulator.disks import SimulatedDisk
from tests.simulator.masters import KINDS
from tests.simulator.network import Peers, keep_alive
from tests.simulator.program import compute


class NodeProcess(Process):
    expected = ToNode

    def __init__(self, world, name, drive, port):
        super().__init__(world, name)
        self.drive = drive
        self.pools = []
        self._unnoticed = False
        machine = f"machine-{int(name) // world.nodes_a_machine}"
        self.member = Member(name, machine, (name, port), world.cores, 2**30)
        self.work = drive.folder / "work"
        shutil.rmtree(self.work, ignore_errors=True)
        self.work.mkdir()
        self.node = Node(self.member, self, Peers(self))
        world.listeners[self.member.address] = self
        self.every(world.tick_seconds, lambda: self.node.tick(world.clock.now))
        keep_alive(self)

    def accept(self, end):
        end.on_message = partial(self.node.on_message, end)
        end.on_close = partial(self.node.on_close, end)

    def kill(self, silently=False):
        super().kill(silently)
        self._unnoticed = True
        self.world.clock.after(6.0 if silently else self.world.latency(self), self.be_missed)

    def be_missed(self):
        """The heads find that the connection has closed. Until then the node's name is taken."""
        if self._unnoticed:
            self._unnoticed = False
            self.world.heads.notice_departure(self.name, self.drive)

    def stored_jobs(self):
        return sorted({path.parent.name for path in self.drive.files()})

    def open_disk(self, job):
        return SimulatedDisk(self, self.drive, job)

    def make_workers(self, session):
        self.pools.append(Workers(self, session))
        return self.pools[-1]

    def room(self, taken_bytes):
        drive = self.drive
        if drive.full or not (drive.capacity or drive.limit):
            return Room(-1 if drive.full else self.world.store_bytes - taken_bytes)
        total = drive.capacity or 10**12
        return measure_room(total, total - drive.used(), drive.limit, taken_bytes)


class Workers:
    def __init__(self, process, session):
        self._process, self._session = process, session
        self._program, self._checker = process.world.runs[session.attach.job, session.attach.epoch]
        self.running, self.assisting = {}, set()
        self._fed, self._work = {}, {}  # By unit.
        self._fenced, self._exposed = set(), set()

    def define(self, definition):
        pass

    def start(self, unit, kind, work):
        self.running[unit], self._work[unit] = self._run(unit, work), work
        self._fenced.discard(unit), self._exposed.discard(unit)  # Turns share a number.
        self._process.after(0.0001, partial(self._step, unit))

    def engage(self, unit, role):
        if isinstance(role, Assist):
            self.assisting.add(unit)
            self._process.after(0.001, partial(self._session.line.send, Reserved(unit, [])))

    def on_start(self, call):
        """For tests to watch."""

    def goes_outside(self, call):
        """For tests to choose: whether it has an outside effect, halfway through."""
        return False

    def spend(self, unit, seconds, call, body, inputs, read):
        """For tests to replace: pass a call's time."""
        yield seconds

    def on_effect(self, call):
        """For tests to watch."""

    def fence(self, unit):
        if unit in self.running and unit not in self._exposed:
            self._fenced.add(unit)
        return unit in self.running and unit in self._fenced

    def has_used_files(self, unit):
        return False

    def unfence(self, unit):
        self._fenced.discard(unit)

    def feed(self, unit, feed):
        self._fed.setdefault(unit, []).append(feed)

    def kill(self, unit):
        if unit in self.assisting:
            self.assisting.remove(unit)
        else:
            del self.running[unit]

    def on_shown(self, pipe):
        raise AssertionError("these workers write nothing")

    def skip_unshown(self):
        pass

    def end_idle(self):
        pass

    def close(self):
        self.running.clear()

    def murder(self, unit):
        """Unless that would be a task's 32nd kill, which by the manual may stop the job."""
        body = msgspec.msgpack.decode(self._work[unit].body, type=Body)
        task, kills = (self._session.attach.job, body.calls[0].ticket), self._process.world.kills
        kills[task] += 1
        if kills[task] >= 32:
            return
        self.kill(unit)
        self._session.on_worker(unit, Returned(unit, Cause.KILLED, "was killed"))

    def _step(self, unit):
        if unit in self.running:
            try:
                self._process.after(next(self.running[unit]), partial(self._step, unit))
            except StopIteration as stop:
                del self.running[unit]
                self._session.on_worker(unit, stop.value)

    def _exchange(self, unit, lane, count):
        for feed in lane.take_feeds(count):
            self._session.on_feed(unit, feed)
        while not lane.may_go_on(count):
            if lane.given_up:
                return False
            yield 0.001
            for feed in self._fed.pop(unit, ()):
                lane.receive(feed)
        return True

    def _sweep(self, unit, body, inputs, outputs):
        """A lane of a sweep, with one slab. It runs all of its calls, or none."""
        world, values, seconds = self._process.world, {}, []
        for sent in body.calls:
            call, total = self._program.calls[sent.ticket], sent.ticket + 1
            while sent.inputs[0] in body.lane.awaited and not {sent.inputs[0], GIVE_UP} & {*values}:
                yield 0.001
                values |= {feed.version: feed.data for feed in self._fed.pop(unit, ())}
            if GIVE_UP in values or call.raises or call.prints:
                return Finished(Outcome(0, False, 0, [], [], 0), outputs.spare().take()[1])
            try:
                read = [values.get(v) or bytes(inputs.read(v)) for v in sent.inputs]
            except CorruptInput as error:
                return Corrupt(error.extent)
            yield call.seconds
            seconds.append(call.seconds)
            made = compute(call, read, self._program.salt(call, world.random))
            self._checker.attempted(self._program, sent.ticket, sent.inputs, read, made)
            (values[total],) = made
            if total in body.lane.readers:
                self._session.on_feed(unit, Feed(body.lane.readers[total], total, values[total]))
            if total not in body.unstored:
                outputs.add(total, made)
        stored, parts = outputs.take()
        return Finished(Outcome(len(seconds), False, 0, stored, seconds, sum(seconds)), parts)

    def _run(self, unit, work):
        """Do what a worker does, yielding the time that passes."""
        world, body = self._process.world, msgspec.msgpack.decode(work.body, type=Body)
        inputs = Inputs(body, work.extents)
        folder = str(self._process.drive.folder / "work")
        if body.lane and body.is_sweep:
            return (yield from self._sweep(unit, body, inputs, Outputs(folder)))
        lane = body.lane and LaneOutputs(folder, body, body.lane)
        outputs, failed = lane or Outputs(folder), False
        values, seconds, handed_over, cut = {}, [], 0, False
        for index, sent in enumerate(body.calls):
            kind, ticket, versions = sent.kind, sent.ticket, sent.inputs
            if lane and not (yield from self._exchange(unit, lane, index)):
                break
            call = self._program.calls[ticket]
            try:
                values.update({v: bytes(inputs.read(v)) for v in versions if v not in values})
                read = [values[version] for version in versions]
            except CorruptInput as error:
                return Corrupt(error.extent)
            self.on_start(call)
            left = spent = call.seconds * world.drags.get(self._process.name, 1)
            if spent > call.seconds:
                world.dragged_until = max(world.dragged_until, world.clock.now + spent)
            if len(body.calls) > 1 and sum(seconds) + left > body.seconds:
                left -= body.seconds - sum(seconds)
                yield spent - left
                handed_over, cut = (lane or body).separable(index), True
                stored, parts = outputs.take(below=body.calls[handed_over].ticket)
                continuing = index + 1 - handed_over
                outcome = Outcome(handed_over, False, continuing, stored, seconds[:handed_over], 0)
                outcome.reports, outcome.raised = body.reports(stored), outputs.raised[:]
                self._session.on_worker(unit, Finished(outcome, parts))
            if self.goes_outside(call):
                yield (left := left / 2)
                if body.is_twin or unit in self._fenced:
                    return Returned(unit, Cause.KILLED, "met its fence", was_fenced=True)
                self._exposed.add(unit)
                self.on_effect(call)
            try:
                yield from self.spend(unit, left, sent, body, inputs, read)
            except CorruptInput as error:
                return Corrupt(error.extent)
            if call.crashes:
                return Returned(unit, Cause.CRASHED, "crashed")
            seconds.append(spent)
            made = compute(call, read, self._program.salt(call, world.random))
            self._checker.attempted(self._program, ticket, versions, read, made)
            values.update(enumerate(made, ticket + 1))
            if call.prints or call.raises:
                outputs.add(ticket, [self._program.report(ticket)])
            for version in range(ticket + 1, ticket + 1 + len(made)):
                if version not in body.unstored:
                    outputs.add(version, [values[version]])
            failed = call.raises
            if failed and not KINDS[kind].retries and ticket in body.passable():
                outputs.raised.append(ticket)
                failed = False
            if failed or cut:
                break
        else:
            if lane:
                yield from self._exchange(unit, lane, len(seconds))
        for version in sorted({v for later in body.calls[len(seconds) :] for v in later.inputs}):
            if version in values and version in body.unstored:
                outputs.add(version, [values[version]])
        stored, parts = outputs.take()
        del seconds[:handed_over]
        outcome = Outcome(len(seconds), failed, 0, stored, seconds, sum(seconds))
        outcome.reports, outcome.raised = body.reports(stored), outputs.raised
        outcome.went_outside = unit in self._exposed
        return Finished(outcome, parts, was_private=unit not in self._exposed)
