"""The real master's decisions for `members.py`, on a cluster and a clock that are on paper.

One core can so rehearse 800 nodes. The clock is charged the master's real CPU time. The script,
messages, fetches and handshakes are charged the prices below. No task runs, so nothing is checked.

A node that dies goes silent, is missed 6 s later, and is replaced by an empty one. A unit's *wait*
is from when it and all that it read are on two nodes, until the master knows that it is done.

`--step-seconds` gives the steps the lengths of the main job's. With `--rivals`, the job is the
largest of a crowd, whose works go as 1/5, 1/6 and so on, and is granted their nodes as they end.
"""

import argparse
import gc
import heapq
import itertools
import json
import math
import random
import tempfile
import time
from collections import Counter, deque
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from bench.fleet import expected, studies
from bench.tours import model
from bench.tours.nodes import fence
from tessel.client.window import default_window
from tessel.core import tours
from tessel.core.hosts import Host
from tessel.core.master import Master, Spool
from tessel.master.observer import Observer
from tessel.node.attempts import Attempt
from tessel.node.bundles import Bundles
from tessel.node.tours import Tours
from tessel.protocol import nodes, script
from tessel.protocol.heads import Departures, JobRecord, Member
from tessel.protocol.tours import Hurry, Relieve
from tessel.protocol.twins import Fence, Fenced
from tessel.protocol.work import SMALL_BYTES, Body, Define, Finished, Kind, Outcome, Part
from tessel.store.disk import Disk
from tessel.store.layout import Allocator
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers

CALL, MESSAGE, FETCH, HANDSHAKE, TASK, TRIP = 60e-6, 20e-6, 150e-6, 3e-3, 500e-6, 5e-3  # Seconds.
APPEND, APPENDED_BYTE, PAUSE, SILENCE = 20e-3, 50e-9, 1e-3, 6.0
_CONNECTED_SECONDS, _FIELD, _UNREAD_BATCHES, _SEATS = 45, 2200, 12, 4
SPIN_UP, STEP, DIAGNOSE, ADD, RESTART, NOTE, RENAME, COMPUTE, SHOW, REPLAY = range(10)
_NAMES = "spin_up step diagnose add_to_mean write_restart note_times".split()  # noqa: SIM905
_NAMES += [f"tessel.{name}" for name in ("on_paths", "compute", "show", "replay")]
_decode = msgspec.msgpack.Decoder(Body).decode


class Script:
    def __init__(self, world, settings, lengths):
        self._world, self._settings, self._lengths = world, settings, lengths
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
        self._tours = Tours(self._send, self._store, world.later, self._book, self._count_cores)
        self._slots, self._fetching, self._cancelled = slots, 0, set()
        self.is_alive, self._partner, self._running = True, None, {}  # Since when, by unit.
        self.last_step_at = 0.0

    @property
    def busy(self):
        return len(self._running)

    def on_message(self, message):
        match message:
            case nodes.Run() if message.tour:
                self._world.counts["units"] += 1
                self._tours.take(Attempt.whole(message, 1, {}))
            case Relieve() | Hurry():
                self._tours.on_order(message)
            case nodes.Run():
                self._world.counts["units"] += 1
                for run, attempt in self._bundles.unpack(Attempt.whole(message, 1, {})):
                    self._book(run, attempt)
            case nodes.Open() | nodes.Seal():
                if self._pack:
                    self.check_partner()
                    self._send(nodes.Sealed(self._pack))
                self._pack, self._count = getattr(message, "pack", 0), 0
                self._allocator = Allocator(self._pack)
                self._partner = self._world.by_address.get(getattr(message, "partner", None))
            case nodes.Cancel(unit):
                units = {*self._tours.cancel(unit), *self._bundles.cancel(unit)}
                self._cancelled |= units
                self._queue = deque(run for run in self._queue if run.unit not in units)
                for each in self._running.keys() & units:
                    del self._running[each]
                    self.free += 1
                self._fill()
            case nodes.Claim(cores):
                self.free, self._slots = self.free + int(cores) - self._slots, int(cores)
                self._fill()
            case Fence():
                self._fence(message)
            case nodes.Ping():
                self._send(nodes.Pong())
            case nodes.Probe(_, number):
                self._send(nodes.Probed(True, number))
            case nodes.Recall(cores):
                for _ in range(min(cores, len(self._queue))):
                    self._bundles.detach(unit := self._queue.pop().unit)
                    self._tours.detach(unit)
                    self._send(nodes.Returned(unit, nodes.Cause.RECALLED))
                    self._world.counts["recalled"] += 1
            case nodes.Hold(pack):
                self._world.repaired_at.setdefault(pack, self._world.now)
                self._send(nodes.Held(pack, []))

    def check_partner(self):
        if self._partner and not self._partner.is_alive:
            self._partner = None
            self._send(nodes.Stranded(self._pack))

    def _fence(self, order):
        ages = {unit: self._world.now - since for unit, since in self._running.items()}
        ages = {} if self._world.has_effects else ages
        self._send(Fenced(fence(order, self._tours, self._bundles, ages)))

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

    def _count_cores(self):
        return self._slots, self.free - len(self._queue) - self._fetching

    def _book(self, run, _):
        self._fetching += 1
        self._world.later(self._fetch(run.inputs), partial(self._enqueue, run))

    def _enqueue(self, run):
        self._fetching -= 1
        if run.unit not in self._cancelled:
            self._queue.append(run)
        self._fill()

    def _fill(self):
        self._tours.fill()
        while self.free > 0 and self._queue and self.is_alive:
            self.free -= 1
            run = self._queue.popleft()
            self._running[run.unit] = self._world.now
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
        if self._running.pop(unit, None) is None or not self.is_alive:
            return
        self.free += 1
        if max(finished.outcome.seconds) > 100 * TASK:
            self.last_step_at = self._world.now
        if not (self._tours.hold(unit, finished) or self._bundles.hold(unit, finished)):
            self._store(unit, finished, None)
        self._fill()

    def _store(self, unit, finished, _):
        extents, self._count = list(map(self._allocator.place, finished.parts)), self._count + 1
        self._send(nodes.Ran(unit, finished.outcome, extents, finished.parts[0].data))
        if self._partner and self._partner.is_alive:
            self._world.stored_at[extents[0]] = self._world.now
            self._send(nodes.Stored(self._pack, self._count, 0))
        self._world.counts["outcomes"] += 1
        return extents


class World:
    def __init__(self, options, settings, lengths, folder):
        self.now = self._spent = 0.0
        self.has_effects, self._rivals = options.effects, options.rivals
        self.counts, self.holders, self._options = Counter(), {}, options
        self._events, self._numbers, self._urgent = [], itertools.count(), []
        self.stored_at, self.repaired_at, self._read_stored_at, self._waits = {}, {}, {}, []
        self._departed, self._luck, self._longest_turn = [], random.Random(0), 0.0
        self._is_due, self._free_at, self._progress = False, 0.0, script.Progress(1, [], 0)
        shelf, job = Shelf(Disk(folder)), JobRecord("job", 1, 0)
        spool = Spool(("master", 0), shelf, Transfers("job", shelf, None))
        self._master = master = Master(job, [], options.window, spool, 0.0)
        self._observer = Observer(master, lambda _: None)
        master.commits._done = partial(self._on_done, master.commits._done)
        self._nodes, self.by_address = {}, {}
        self._add_nodes(options.nodes)
        for number, name in enumerate(_NAMES):
            master.on_script(script.Site("members.py", number))
            master.on_script(Define(number, Kind(name, number, b"")))
        self._script = Script(self, settings, lengths)
        self._batches, self.submitted_at = self._script.batches(), 0.0

    def later(self, seconds, action):
        heapq.heappush(self._events, (self.now + seconds, next(self._numbers), action))

    def to_master(self, host, message):
        if self._nodes[host].is_alive:
            self._in_turn(self._master.on_node, host, message)

    def play(self, rivals_ends):
        for action in self._submit, self._tick, self._show:
            action()
        for seconds in self._options.death_at:
            self.later(seconds, self._kill)
        self.later(self._options.death_every, self._keep_killing)
        for seconds in rivals_ends:
            self.later(seconds, partial(self._in_turn, self._end_rival))
        while not self.submitted_at or self._progress.settled < self._script.ticket:
            self.now, _, action = heapq.heappop(self._events)
            action()
        typical, rare, longest = np.percentile(self._waits, [50, 99, 100])
        ends = [node.last_step_at for node in self._nodes.values() if node.is_alive]
        half, most, last = np.percentile([*filter(None, ends)], [50, 90, 100])
        return {
            "wall_s": self.now,
            "half_ended_s": half,
            "nine_tenths_ended_s": most,
            "last_step_s": last,
            "twins": self._master.twins.started,
            "master_cpu_s": self._spent,
            "submit_s": self.submitted_at,
            "longest_turn_s": self._longest_turn,
            "median_wait_s": typical,
            "99th_percentile_wait_s": rare,
            "longest_wait_s": longest,
        }

    def _add_nodes(self, count):
        master, slots, first = self._master, self._options.slots, len(self._nodes)
        new = [Node(self, number, slots) for number in range(first, first + count)]
        for node in new:
            self._nodes[node.host] = self.by_address[node.host.member.address] = node
        members = [host.member for host in self._nodes if host.alive]
        master.roster.on_members(members, master.now)
        for node in new:
            master.on_attached(node.host, nodes.Attached([], 1, nodes.Position()))
        self._grant()
        for node in new:
            master.on_node(node.host, nodes.Usage(node.host.share, 0, 0, 2**40))

    def _grant(self):
        names = [host.member.name for host in self._nodes if host.alive]
        seats = Counter((names * _SEATS)[: round(_SEATS * len(names) / (self._rivals + 1))])
        claims = {name: count * self._options.slots // _SEATS for name, count in seats.items()}
        self._master.roster.on_grant(claims, self._master.now)

    def _end_rival(self):
        self._rivals -= 1
        self._grant()

    def _keep_killing(self):
        self._kill()
        self.later(self._options.death_every, self._keep_killing)

    def _kill(self):
        node = self._luck.choice([node for node in self._nodes.values() if node.is_alive])
        node.is_alive, node.free = False, 0
        self.counts["deaths"] += 1
        self.later(SILENCE, partial(self._miss, node))

    def _miss(self, dead):
        self._departed.append(dead.host.member.name)
        for node in self._nodes.values():
            node.check_partner()
        self._in_turn(self._master.on_lost, dead.host)
        self._in_turn(self._add_nodes, 1)

    def _on_done(self, finish, unit, redone):
        extent = unit.extents[0]
        own = self.stored_at.pop(extent, None) or self.repaired_at[extent.pack]
        since = max(own, self._read_stored_at.pop(unit, 0.0))
        for reader in unit.dependents:
            self._read_stored_at[reader] = max(since, self._read_stored_at.get(reader, 0.0))
        self._waits.append(self._master.now - since)
        finish(unit, redone)

    def _in_turn(self, handler, *arguments):
        def deal_with():
            self._owed += MESSAGE
            handler(*arguments)

        self._master.inbox.put(deal_with, self.now)
        self._request_turn()

    def _post(self, *event):
        """For what the real master takes in at once: all but the nodes' news."""
        self._urgent.append(event)
        self._request_turn()

    def _request_turn(self):
        if not self._is_due:
            self._is_due = True
            self.later(max(0.0, self._free_at - self.now), self._turn)

    def _turn(self):
        def clock():
            return self.now + (time.thread_time() - began + self._owed) / self._options.speed

        master, urgent, self._urgent, self._is_due = self._master, self._urgent, [], False
        master.now, began, self._owed = self.now, time.thread_time(), MESSAGE * len(urgent)
        for handler, *arguments in urgent:
            handler(*arguments)
        master.inbox.take_turn(clock)
        master.now = clock()
        step = master.advance()
        master.is_full = master.has_more_to_do
        self._observer.on_step(step)
        self._owed += MESSAGE * len({host for host, _ in step.to_nodes})
        spent = clock() - self.now
        self._spent, self._longest_turn = self._spent + spent, max(self._longest_turn, spent)
        self._free_at = self.now + spent + PAUSE * master.has_more_to_do
        self.later(spent + TRIP, partial(self._carry_out, step))
        if master.has_more_to_do:
            self._request_turn()

    def _carry_out(self, step):
        for host, message in step.to_nodes:
            if isinstance(message, nodes.Open):
                self.holders[message.pack] = host.member.address, message.partner
            if self._nodes[host].is_alive:
                self._nodes[host].on_message(message)
        for message in step.to_script:
            self._progress = message if isinstance(message, script.Progress) else self._progress
        if batch := step.append:
            seconds = APPEND * len(batch.entries) + APPENDED_BYTE * sum(map(len, batch.entries))
            self.later(seconds, partial(self._append, batch.premise))

    def _append(self, premise):
        left = self._departed[premise.departures :]
        news = Departures(len(self._departed), left, not set(left).isdisjoint(premise.holders))
        self.counts["refusals"] += news.is_refusal
        if news.is_refusal:
            self._post(self._master.on_refused, news)
        else:
            self._post(self._master.on_appended, news if left else None)

    def _submit(self):
        before = self._script.calls
        is_heard = len(self._urgent) < _UNREAD_BATCHES and not self._master.is_lagging
        if is_heard and self._script.taken - self._progress.released < self._options.window:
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
        busy = sum(node.busy for node in self._nodes.values() if node.is_alive) / slots
        status = Path("/proc/self/status").read_text()
        memory = int(status.partition("RssAnon:")[2].split()[0]) // 977
        print(
            f"s={self.now:.0f} busy={busy:.0%} done={self._master.commits.executed}",
            f"master_cpu_s={self._spent:.0f} private_mb={memory}",
            f"longest_turn_s={self._longest_turn:.2f}",
            f"longest_wait_s={max(self._waits, default=0):.2f}",
            *(f"{name}={count}" for name, count in self.counts.items()),
            flush=True,
        )
        self.later(self._options.seconds / 20, self._show)


def main():
    parser = argparse.ArgumentParser("python -m bench.fleet.paper", description=__doc__)
    for name, default in ("nodes", 800), ("slots", 64), ("members", 187_500), ("years", 6):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--window", type=int, default=default_window(), help="bytes")
    parser.add_argument("--sum-every", type=int)
    parser.add_argument("--seconds", type=float, default=400, help="of work for each slot")
    parser.add_argument("--speed", type=float, default=1, help="the master's core, over this one")
    parser.add_argument("--death-every", type=float, default=math.inf, metavar="S")
    parser.add_argument("--stepwise", action="store_true", help="no tours, so the master is full")
    parser.add_argument("--death-at", type=float, nargs="*", default=[], metavar="S")
    parser.add_argument("--step-seconds", type=float, help="their mean, in place of --seconds")
    parser.add_argument("--rivals", type=int, default=0)
    parser.add_argument("--effects", action="store_true", help="outside ones, so no twins")
    options = parser.parse_args()
    if options.rivals and not options.step_seconds:
        parser.error("--rivals needs --step-seconds")
    if options.stepwise:
        tours.LEAST_CORES = math.inf
    slots, every = options.nodes * options.slots, options.sum_every or options.years
    size = options.members, options.years, slots, options.seconds, _FIELD
    settings = studies.settings_for(*size, sum_every=every)
    lengths = expected.lengths(settings)
    if options.step_seconds:
        lengths = model.lengths(options.members, options.years, options.step_seconds)
    # In seconds of the whole cluster, from the least. All have equal shares until they end.
    works = lengths.sum() / slots * 5 / np.arange(5 + options.rivals, 4, -1)
    ends = np.cumsum(np.diff(works, prepend=0) * np.arange(len(works), 0, -1)).tolist()
    with tempfile.TemporaryDirectory() as folder:
        world = World(options, settings, lengths, Path(folder))
        gc.disable()  # Or the master would be charged for looking at the nodes' objects.
        figures = world.play(ends[:-1])
    figures["ideal_s"] = (
        ends[-1] if options.step_seconds else expected.ideal_seconds(lengths, slots)
    )
    figures["share_of_achievable_pct"] = 100 * figures["ideal_s"] / world.now
    print(json.dumps({name: round(float(n), 2) for name, n in (figures | world.counts).items()}))


main()
