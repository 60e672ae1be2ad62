"""Nodes that run `study.py` for a few microseconds a call, and give its true values.

They speak the real protocol, use the real code for bundles, tours and extents, report what real
workers do, and cut late units as a worker does. A step's sleep is a timer. All share one store in
memory, from which a freed extent is gone. Disks and transfers between nodes take no time.
"""

import marshal
import math
import time
from collections import Counter, deque
from functools import partial

import msgspec
import numpy as np

from bench.tours import model
from tessel.node.attempts import Attempt
from tessel.node.bundles import Bundles
from tessel.node.sharing import share_extents
from tessel.node.tours import Tours
from tessel.protocol import nodes
from tessel.protocol.tours import Hurry, Relieve, Unstore
from tessel.protocol.twins import Fence, Fenced
from tessel.protocol.work import SMALL_BYTES, Body, Define, Finished, Outcome, Part
from tessel.store.layout import Allocator
from tessel.store.parts import checksum
from tessel.trees import tree
from tessel.trees.sights import UNSTEADY
from tessel.values import codec
from tessel.values.report import TaskReport
from tessel.values.uses import Old, Read, Uses

_SHORT_SECONDS, _HANDLING_SECONDS, _SYNC_SECONDS = 1e-4, 2e-3, 0.012
_LOG_SECONDS, _SWEPT_LOG_SECONDS = 36e-6, 12e-6  # As real workers take, for 2 kB.
_MODE, _FIELD_BYTES = 0o100644, 8 * model.CELLS
_ARRAY = b"".join(codec.encode_simple([np.zeros(model.CELLS)]))[:-_FIELD_BYTES]  # Its header.
_FILE = bytes(tree.pack_one(_MODE, bytes(_FIELD_BYTES)))[_FIELD_BYTES:]  # Its trailer.
_NONE = b"\x01N"
_decode = msgspec.msgpack.Decoder(Body).decode


def _report(is_replacing):
    fates, left = marshal.dumps(({}, [b"history.bin"]), 2), (3, _MODE, _FIELD_BYTES)
    report = TaskReport(files=marshal.dumps([("fates", fates), ("left", left)], 2))
    if is_replacing:
        report.uses = Uses()
        report.uses.reads.append(Read(b"history.bin", UNSTEADY, mode=_MODE, old=Old.PERMISSIONS))
    return b"".join(report.pieces())


_REPORTS = _report(False), _report(True)


def _call(name, call, inputs):
    """Return its seconds, and its outputs by version."""
    ticket = call.ticket
    if name == "step":
        config = marshal.loads(call.arguments)[3][1]
        state = np.frombuffer(inputs[0], offset=len(_ARRAY)).copy()
        model.advance(state, config["year"])
        data, report = state.tobytes(), _REPORTS[b"<replacing 0>" not in call.arguments]
        outputs = report, _NONE, _ARRAY + data, data + _FILE
        return config["seconds"], dict(enumerate(outputs, ticket))
    if name == "diagnose":
        outputs = [b"\x01g" + inputs[0][_FIELD_BYTES - 8 : _FIELD_BYTES]]
    elif name == "spin_up":
        outputs = [_ARRAY + model.start(marshal.loads(call.arguments)[0]).tobytes()]
    elif name == "add":
        outputs = [_NONE, inputs[0][:_FIELD_BYTES] + bytes(94)]
    else:
        assert name == "tessel.replay", name
        total = np.frombuffer(inputs[0] or _ARRAY + bytes(_FIELD_BYTES), offset=len(_ARRAY))
        logs = (np.frombuffer(log, count=model.CELLS) for log in inputs[1:])
        outputs = [_ARRAY + sum(logs, total).tobytes()]
    return _SHORT_SECONDS, dict(enumerate(outputs, ticket + 1))


def fence(order, tours, bundles, ages):
    """Split off the units that a real node would fence, given how long each has run."""
    late = [
        unit
        for whole, seconds in order.units.items()
        for unit in tours.running(whole) or bundles.pieces(whole) or [whole]
        if ages.get(unit, -1) >= seconds
    ]
    for unit in (fenced := sorted(late, key=ages.get, reverse=True)[: order.most]):
        tours.detach(unit)
        bundles.detach(unit)
    return fenced


class Fleet:
    """What the nodes share. A subclass has `now` and `later`."""

    def __init__(self, slots):
        self.store, self.counts = {}, Counter()
        self.slots, self.busy = slots, 0
        self.full_at = self.last_step_at = 0.0
        self.haste = 1.0  #: Steps take their time divided by this.


class Node:
    def __init__(self, fleet, slots, send):
        self._fleet, self._slots, self._out = fleet, slots, send
        self._queue, self._running, self._kinds = deque(), {}, {}
        self._bundles = Bundles(self._send, self._store, fleet.later)
        self._tours = Tours(self._send, self._store, fleet.later, self._book, self._count_cores)
        self._pack, self._is_syncing, self.is_alive = 0, False, True
        self.health = 1.0  #: The part of its slots that it gets round to.

    def die(self):
        self.is_alive = False
        self._fleet.busy -= len(self._running)
        self._running.clear()
        self._queue.clear()
        self._tours.cancel_all()

    def on_message(self, message):
        self._fleet.counts["messages"] += 1
        match message:
            case nodes.Run() if message.tour:
                self._fleet.counts.update(tours=1, chains=len(message.pieces))
                self._tours.take(Attempt.whole(message, 1, {}))
            case nodes.Run():
                self._fleet.counts["units"] += 1
                self._queue += (r for r, _ in self._bundles.unpack(Attempt.whole(message, 1, {})))
            case Relieve() | Hurry() | Unstore():
                self._tours.on_order(message)
            case Fence():
                self._send(Fenced(fence(message, self._tours, self._bundles, self._ages())))
            case nodes.Free(extents):
                for extent in extents:
                    self._fleet.store.pop(extent, None)
            case Define(number, kind):
                self._kinds[number] = kind.name
            case nodes.Claim(cores):
                self._slots = max(1, math.ceil(cores))
                self._send(nodes.Usage(math.ceil(cores), 0, 0, 2**40))
            case nodes.Open() | nodes.Seal():
                if self._pack:
                    self._sync()
                    self._send(nodes.Sealed(self._pack))
                self._pack, self._count, self._synced = getattr(message, "pack", 0), 0, 0
                self._allocator = Allocator(self._pack)
            case nodes.Recall(cores):
                for _ in range(min(cores, len(self._queue))):
                    self._bundles.detach(unit := self._queue.pop().unit)
                    self._tours.detach(unit)
                    self._send(nodes.Returned(unit, nodes.Cause.RECALLED))
            case nodes.Cancel(unit):
                units = {*self._bundles.cancel(unit), *self._tours.cancel(unit)}
                self._queue = deque(run for run in self._queue if run.unit not in units)
                for each in units & self._running.keys():
                    del self._running[each]
                    self._fleet.busy -= 1
            case nodes.Hold(pack):
                self._send(nodes.Held(pack, []))
            case nodes.Ping():
                self._send(nodes.Pong())
            case nodes.Probe(_, number):
                self._send(nodes.Probed(True, number))
        self._fill()

    def _send(self, message):
        if self.is_alive:
            self._fleet.counts["messages"] += 1
            self._out(message)

    def _ages(self):
        return {unit: self._fleet.now - since for unit, (_, since) in self._running.items()}

    def _book(self, run, _):
        self._queue.append(run)

    def _count_cores(self):
        return self._slots, self._slots - len(self._queue) - len(self._running)

    def _fill(self):
        fleet = self._fleet
        self._tours.fill()
        while self._queue and len(self._running) < self._slots * self.health:
            run = self._queue.popleft()
            self._running[run.unit], fleet.busy = (run, fleet.now), fleet.busy + 1
            self._start(run, _decode(run.body))
        if not fleet.full_at and fleet.busy >= 0.95 * fleet.slots:
            fleet.full_at = fleet.now

    def _start(self, run, body):
        fleet, values = self._fleet, dict(body.inline)
        for version, (index, start, size, _) in body.places.items():
            if version > 0:
                values[version] = fleet.store[run.inputs[index].extent][start : start + size]
        made, elapsed = [], 0.0
        for call in body.calls:
            name = self._kinds[call.kind]
            seconds, outputs = _call(name, call, [values.get(each) for each in call.inputs])
            seconds /= fleet.haste
            if name == "tessel.replay":
                seconds = len(call.inputs) * (_SWEPT_LOG_SECONDS if body.is_sweep else _LOG_SECONDS)
            values.update(outputs)
            made.append((name, outputs, seconds))
            elapsed += seconds + _HANDLING_SECONDS * (name != "tessel.replay")
            if elapsed > body.seconds and not body.is_sweep:
                break
        unstored = set(body.unstored).difference(*(call.inputs for call in body.calls[len(made) :]))
        end, handed = partial(self._end, run, unstored), 0
        if elapsed > body.seconds and len(body.calls) > 1 and not body.is_sweep:
            handed = body.separable(len(made) - 1)
            fleet.later(body.seconds, partial(end, made[:handed], len(made) - handed))
        fleet.later(elapsed, partial(end, made[handed:], 0))

    def _end(self, run, unstored, made, continuing):
        fleet = self._fleet
        if run.unit not in self._running or self._running[run.unit][0] is not run:
            return
        stored, parts, small, reports, written = [], [], bytearray(), [], {}
        for name, outputs, _ in made:
            if name == "step":
                reports.append(ticket := next(iter(outputs)))
                written |= {ticket: (when := time.time_ns(), 0), ticket + 3: (when + 3000, 1)}
                fleet.counts["steps"] += 1
                fleet.last_step_at = fleet.now
            for version, data in outputs.items():
                if version not in unstored and len(data) > SMALL_BYTES:
                    parts.append(Part(len(data), checksum(data), data))
                    stored.append((version, len(parts), 0, len(data), parts[-1].checksum))
                elif version not in unstored:
                    stored.append((version, 0, len(small), len(data), checksum(data)))
                    small += data
        seconds = [each for *_, each in made]
        outcome = Outcome(len(made), False, continuing, stored, seconds, sum(seconds), reports)
        outcome.written, outcome.ended = written, time.time()
        finished = Finished(outcome, [Part(len(small), checksum(small), bytes(small)), *parts])
        if not continuing:
            del self._running[run.unit]
            fleet.busy -= 1
        if not (self._tours.hold(run.unit, finished) or self._bundles.hold(run.unit, finished)):
            self._store(run.unit, finished, None)
        self._fill()

    def _store(self, unit, finished, _):
        share_extents(finished)
        fleet, extents = self._fleet, list(map(self._allocator.place, finished.parts))
        fleet.store.update(zip(extents, (part.data for part in finished.parts), strict=True))
        fleet.counts.update(outcomes=1, extents=len(extents))
        self._count += 1
        self._send(nodes.Ran(unit, finished.outcome, extents, finished.parts[0].data))
        if not self._is_syncing:
            self._is_syncing = True
            fleet.later(_SYNC_SECONDS, self._sync)
        return extents

    def _sync(self):
        self._is_syncing = False
        if self._synced < self._count:
            self._synced = self._count
            self._send(nodes.Stored(self._pack, self._count, 0))
