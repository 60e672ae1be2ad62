"""The real master's decisions for `members.py`, on a cluster and a clock that are on paper.

One core can so rehearse 800 nodes. The clock is charged the master's real CPU time. The script,
messages, fetches and handshakes are charged the prices below. No task runs, so nothing is checked.
"""

import argparse
import gc
import heapq
import itertools
import json
import tempfile
import time
from collections import Counter, deque
from functools import partial
from pathlib import Path

import msgspec

from bench.fleet import expected, studies
from tessel.client.link import DEFAULT_WINDOW_BYTES
from tessel.core.hosts import Host
from tessel.core.master import Master, Spool
from tessel.master.observer import Observer
from tessel.node.attempts import Attempt
from tessel.node.bundles import Bundles
from tessel.protocol import nodes, script
from tessel.protocol.heads import JobRecord, Member
from tessel.protocol.work import SMALL_BYTES, Body, Define, Finished, Kind, Outcome, Part
from tessel.store.disk import Disk
from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers

CALL, MESSAGE, FETCH, HANDSHAKE, TASK, TRIP = 60e-6, 20e-6, 150e-6, 3e-3, 500e-6, 5e-3  # Seconds.
_CONNECTED_SECONDS, _FIELD = 45, 2200
SPIN_UP, STEP, DIAGNOSE, ADD, RESTART, NOTE, RENAME, COMPUTE, SHOW, REPLAY = range(10)
_NAMES = "spin_up step diagnose add_to_mean write_restart note_times".split()  # noqa: SIM905
_NAMES += [f"tessel.{name}" for name in ("on_paths", "compute", "show", "replay")]
_decode = msgspec.msgpack.Decoder(Body).decode


class Script:
    def __init__(self, world, settings):
        self._world, self._settings, self._lengths = world, settings, expected.lengths(settings)
        self.ticket, self.taken, self.calls = 1, 0, 0

    def batches(self):
        """Yield each member's calls."""
        settings, self._batch = self._settings, script.Submit([], [])
        total, times, history = [*self._call(REPLAY, [], _FIELD)], [*self._call(REPLAY, [], 9)], 0
        for lengths in self._lengths:
            (state,), peaks = self._call(SPIN_UP, [], _FIELD), []
            for year, seconds in enumerate(lengths.tolist(), 1):
                ticket, old = self.ticket, history
                state, history = self._call(STEP, [state], 0, _FIELD, _FIELD, seconds=seconds)
                self._batch.replaced += [(old, ticket)] if old else []
                peaks += self._call(DIAGNOSE, [history], 9, keeps=True)
                if year % settings["sum_every"] == 0:
                    total += self._call(ADD, [history], 0, _FIELD, keeps=True)
                    self._replay(total, _FIELD)
            restart = self._call(RESTART, [state], 0, _FIELD, keeps=True)
            self._batch.dropped += self._call(RENAME, restart, 0, 9, _FIELD)
            self._call(SHOW, self._call(COMPUTE, self._call(COMPUTE, peaks, 9), 30), 0)
            times += self._call(NOTE, [state], 0, 200)
            self._replay(times, 9)
            yield self._batch
            self._batch = script.Submit([], [])

    def _replay(self, queue, size):
        if len(queue) > 32:
            queue[:] = self._call(REPLAY, queue[:], size, seconds=32 * 30e-6)

    def _call(self, kind, inputs, *sizes, seconds=TASK, keeps=False):
        """Return the outputs that have a size. The arguments tell the nodes what to do."""
        arguments = msgspec.msgpack.encode([seconds, sizes, self.ticket, bytes(150)])
        self._batch.calls.append((kind, kind, arguments, inputs, len(sizes)))
        outputs = dict(enumerate(sizes, self.ticket + 1))
        self._batch.dropped += [v for v in outputs if not outputs[v]] + ([] if keeps else inputs)
        self.ticket, self.calls = self.ticket + 1 + len(sizes), self.calls + 1
        self.taken += script.window_cost(len(arguments), len(inputs), len(sizes))
        return [version for version, size in outputs.items() if size]


class Node:
    def __init__(self, world, number, slots):
        self._world, self.free, self._queue, self._core_at = world, slots, deque(), 0.0
        self.host = Host(Member(str(number), str(number), ("paper", number), slots, 2**40))
        self._send, self._pack, self._peers = partial(world.to_master, self.host), 0, {}
        self._bundles = Bundles(self._send, self._store, world.later)

    def on_message(self, message):
        match message:
            case nodes.Run():
                self._world.counts["units"] += 1
                for run, _ in self._bundles.unpack(Attempt.whole(message, 1, {})):
                    self._world.later(self._fetch(run.inputs), partial(self._enqueue, run))
            case nodes.Open() | nodes.Seal():
                if self._pack:
                    self._send(nodes.Sealed(self._pack))
                self._pack, self._count = getattr(message, "pack", 0), 0
                self._allocator = Allocator(self._pack)
            case nodes.Recall(cores):
                for _ in range(min(cores, len(self._queue))):
                    self._bundles.detach(unit := self._queue.pop().unit)
                    self._send(nodes.Returned(unit, nodes.Cause.RECALLED))
                    self._world.counts["recalled"] += 1
            case nodes.Hold(pack):
                self._send(nodes.Held(pack, []))

    def _fetch(self, wants):
        """Return how long it takes."""
        now, own, counts = self._world.now, self.host.member.address, self._world.counts
        self._core_at = max(self._core_at, now)
        for want in wants:
            if want.sources and self._world.holders[want.extent.pack].count(own) == 0:
                is_new = self._peers.get(want.sources[0], -1e9) < now - _CONNECTED_SECONDS
                self._peers[want.sources[0]] = now
                self._core_at += FETCH + is_new * HANDSHAKE
                counts["fetches"] += 1
                counts["handshakes"] += is_new
        return self._core_at - now

    def _enqueue(self, run):
        self._queue.append(run)
        self._fill()

    def _fill(self):
        while self.free and self._queue:
            self.free -= 1
            run = self._queue.popleft()
            body, parts, stored, seconds, small = _decode(run.body), [], [], [], 0
            unstored = set(body.unstored)
            for call in body.calls:
                length, sizes, *_ = msgspec.msgpack.decode(call.arguments)
                seconds.append(length)
                for version, size in enumerate(sizes, call.ticket + 1):
                    if version in unstored:
                        continue
                    if size > SMALL_BYTES:
                        parts.append(Part(size, version))
                        stored.append((version, len(parts), 0, size, version))
                    else:
                        stored.append((version, 0, small, size or 1, version))
                        small += size or 1
            outcome = Outcome(len(seconds), False, 0, stored, seconds, sum(seconds))
            finished = Finished(outcome, [Part(small, 1, bytes(small)), *parts])
            self._world.later(sum(seconds), partial(self._end, run.unit, finished))

    def _end(self, unit, finished):
        self.free += 1
        if not self._bundles.hold(unit, finished):
            self._store(unit, finished, None)
        self._fill()

    def _store(self, unit, finished, _):
        extents, self._count = list(map(self._allocator.place, finished.parts)), self._count + 1
        self._send(nodes.Ran(unit, finished.outcome, extents, finished.parts[0].data))
        self._send(nodes.Stored(self._pack, self._count, 0))
        self._world.counts["outcomes"] += 1


class World:
    def __init__(self, options, settings, folder):
        self.now = self._spent = 0.0
        self.counts, self.holders, self._options = Counter(), {}, options
        self._events, self._numbers, self._inbox = [], itertools.count(), []
        self._is_due, self._free_at, self._progress = False, 0.0, script.Progress(1, [], 0)
        shelf, job = Shelf(Disk(folder)), JobRecord("job", 1, 0)
        spool = Spool(("master", 0), shelf, Transfers("job", shelf, None))
        self._master = master = Master(job, [], options.window, spool, 0.0)
        self._observer = Observer(master, lambda _: None)
        every = [Node(self, number, options.slots) for number in range(options.nodes)]
        self._nodes = {node.host: node for node in every}
        master.roster.on_members([host.member for host in self._nodes], 0.0)
        for host in self._nodes:
            master.on_attached(host, nodes.Attached([], 1, nodes.Position()))
        master.roster.on_grant({host.member.name: options.slots for host in self._nodes}, 0.0)
        for host in self._nodes:
            master.on_node(host, nodes.Usage(options.slots, 0, 0, 2**40))
        for number, name in enumerate(_NAMES):
            master.on_script(script.Site("members.py", number))
            master.on_script(Define(number, Kind(name, number, b"")))
        self._script = Script(self, settings)
        self._batches, self.submitted_at = self._script.batches(), 0.0

    def later(self, seconds, action):
        heapq.heappush(self._events, (self.now + seconds, next(self._numbers), action))

    def to_master(self, host, message):
        self._post(self._master.on_node, host, message)

    def play(self):
        for action in self._submit, self._tick, self._show:
            action()
        while not self.submitted_at or self._progress.settled < self._script.ticket:
            self.now, _, action = heapq.heappop(self._events)
            action()
        return {"wall_s": self.now, "master_cpu_s": self._spent, "submit_s": self.submitted_at}

    def _post(self, *event):
        self._inbox.append(event)
        if not self._is_due:
            self._is_due = True
            self.later(max(0.0, self._free_at - self.now), self._turn)

    def _turn(self):
        inbox, self._inbox, self._is_due = self._inbox, [], False
        self._master.now, began = self.now, time.thread_time()
        for handler, *arguments in inbox:
            handler(*arguments)
        step = self._master.advance()
        self._observer.on_step(step)
        spent = (time.thread_time() - began) / self._options.speed
        spent += MESSAGE * (len(inbox) + len({host for host, _ in step.to_nodes}))
        self._spent, self._free_at = self._spent + spent, self.now + spent
        self.later(spent + TRIP, partial(self._carry_out, step))

    def _carry_out(self, step):
        for host, message in step.to_nodes:
            if isinstance(message, nodes.Open):
                self.holders[message.pack] = host.member.address, message.partner
            self._nodes[host].on_message(message)
        for message in step.to_script:
            self._progress = message if isinstance(message, script.Progress) else self._progress
        if step.append:
            self._post(self._master.on_appended)

    def _submit(self):
        before = self._script.calls
        if self._script.taken - self._progress.released < self._options.window:
            if not (batches := list(itertools.islice(self._batches, 8))):
                self.submitted_at = self.now
                return
            calls, dropped, replaced = (
                [one for batch in batches for one in getattr(batch, name)]
                for name in ("calls", "dropped", "replaced")
            )
            self._post(self._master.on_script, script.Submit(calls, dropped, replaced))
        self.later(CALL * (self._script.calls - before) or TRIP, self._submit)

    def _tick(self):
        self._post(self._master.tick)
        self._post(self._observer.tick)
        self.later(0.1, self._tick)

    def _show(self):
        slots = self._options.nodes * self._options.slots
        busy = 1 - sum(node.free for node in self._nodes.values()) / slots
        status = Path("/proc/self/status").read_text()
        memory = int(status.partition("RssAnon:")[2].split()[0]) // 977
        print(
            f"s={self.now:.0f} busy={busy:.0%} done={self._master.commits.executed}",
            f"master_cpu_s={self._spent:.0f} private_mb={memory}",
            *(f"{name}={count}" for name, count in self.counts.items()),
            flush=True,
        )
        self.later(self._options.seconds / 20, self._show)


def main():
    parser = argparse.ArgumentParser("python -m bench.fleet.paper", description=__doc__)
    for name, default in ("nodes", 800), ("slots", 64), ("members", 187_500), ("years", 6):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--window", type=int, default=DEFAULT_WINDOW_BYTES, help="bytes")
    parser.add_argument("--sum-every", type=int)
    parser.add_argument("--seconds", type=float, default=400, help="of work for each slot")
    parser.add_argument("--speed", type=float, default=1, help="the master's core, over this one")
    options = parser.parse_args()
    slots, every = options.nodes * options.slots, options.sum_every or options.years
    size = options.members, options.years, slots, options.seconds, _FIELD
    settings = studies.settings_for(*size, sum_every=every)
    with tempfile.TemporaryDirectory() as folder:
        world = World(options, settings, Path(folder))
        gc.disable()  # Or the master would be charged for looking at the nodes' objects.
        figures = world.play()
    figures["ideal_s"] = expected.ideal_seconds(expected.lengths(settings), slots)
    figures["share_of_achievable_pct"] = 100 * figures["ideal_s"] / world.now
    print(json.dumps({name: round(value, 1) for name, value in figures.items()} | world.counts))


main()
