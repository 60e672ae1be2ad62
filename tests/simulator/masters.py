"""A real master with a simulated script, and a real caretaker."""

import itertools
from functools import partial

from msgspec.structs import replace

from tessel.core.hosts import Halt, Host
from tessel.core.master import Master, Spool
from tessel.master.caretaker import Caretaker
from tessel.protocol import script
from tessel.protocol.nodes import Attach, Attached, Echo, FromNode, Read, Reply, Stop
from tessel.protocol.work import Define, Kind, Setup
from tessel.store.parts import make_part, read_private
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tests.simulator.clock import Process
from tests.simulator.disks import Drive, SimulatedDisk
from tests.simulator.network import Peers, connect, keep_alive
from tests.simulator.program import PURE_KIND

KINDS = [Kind("a", 1, b""), Kind("b", 2, b"", retries=1), Kind("c", 3, b"", cores=2)]
KINDS[PURE_KIND].is_pure = True


class _Dialing(Process):
    """Does what `tessel.master.dialer.Dialer` does."""

    def dial(self, listener, attach, on_members, wants=lambda name: True):
        self._links, self._lines, self._members = {}, {}, None

        def redial():
            members = self.world.members()
            if members != self._members:
                self._members = members
                on_members(members)
            for member in members:
                if member.name not in self._links and wants(member.name):
                    self._connect(listener, member, attach(member.name))

        keep_alive(self)
        self.do(redial)
        self.every(0.5, redial)

    def send_all(self, step):
        for host, message in step.to_nodes:
            self._lines[host].send(message)

    def _connect(self, listener, member, attach):
        end, host = connect(self, member.address, FromNode), None
        if end is None:
            return

        def received(message):
            nonlocal host
            if isinstance(message, Attached):
                host = Host(self.world.nodes[member.name].member)
                self._lines[host] = end
                host.member = member if host.member.address != member.address else host.member
                listener.on_attached(host, message)
            else:
                listener.on_node(host, message)

        def lost():
            del self._links[member.name]
            if host:
                listener.on_lost(host)

        end.on_message, end.on_close = received, lost
        self._links[member.name] = end
        end.send(attach)


class CaretakerProcess(_Dialing):
    def __init__(self, world, job):
        super().__init__(world, "caretaker")
        self._caretaker = Caretaker(world.heads.read(job), world.clock.now)
        self.dial(
            self._caretaker, partial(Attach, job, "user", 0, None), self._caretaker.on_members
        )
        self.every(0.1, self._tick)

    def _tick(self):
        has_more = self._caretaker.tick()
        self.send_all(self._caretaker.outbox.take())
        if not has_more:
            self.kill()

    def perform(self, action):
        self._caretaker.now = self.world.clock.now
        action()


class Run(_Dialing):
    """One run of the script, with its master."""

    expected = Read | Echo

    def __init__(self, world, program):
        self.job = job = world.heads.open(world.user)
        super().__init__(world, f"master-{world.user}-{job.epoch}")
        self.program = program
        world.runs[job.id, job.epoch] = program, world.checker
        self.finished, self.error = False, None
        self.dropped, self.synced = set(), set()
        self.reports = []
        self._drive = Drive(world.folder / self.name)
        self._shelf = Shelf(SimulatedDisk(self, self._drive, job.id))
        self._transfers = Transfers(job.id, self._shelf, Peers(self))
        world.listeners[self.name, 0] = self
        world.checker.opened(self)
        spool = Spool((self.name, 0), self._shelf, self._transfers)
        entries = world.heads.read(job.id)
        self.master = Master(job, entries, program.window, spool, world.clock.now)
        self._advancing, self._busy_until = False, 0.0
        self._settled, self._released, self._values, self._answered = 1, 0, {}, set()
        self._script = self._follow_program()
        self._awaited = lambda: True
        roster = self.master.roster
        attach = partial(Attach, job.id, world.user, job.epoch, Setup({}, b""))
        self.dial(
            self,
            lambda name: attach(name, self.master.writers.next_pack),
            lambda members: roster.on_members(members, self.master.now),
            lambda name: name in roster.sessions.wanted,
        )
        self.every(world.tick_seconds, self.master.tick)

    def accept(self, end):
        def serve(asked):
            if isinstance(asked, Echo):
                end.send(Reply(asked.request, b"here"))
            else:
                self._transfers.serve(asked, lambda data: end.send(Reply(asked.request, data)))

        end.on_close, end.on_message = lambda: None, serve

    def on_attached(self, host, message):
        self._in_turn(self.master.on_attached, host, message)

    def on_node(self, host, message):
        self._in_turn(self.master.on_node, host, message)

    def on_lost(self, host):
        self._in_turn(self.master.on_lost, host)

    def _in_turn(self, handler, *arguments):
        def deal_with():
            self._busy_until += self.world.message_seconds
            handler(*arguments)

        self.master.inbox.put(deal_with, self.world.clock.now)

    def append(self, batch, landed=0):
        def answered(news):
            if news and news.is_refusal:
                self.master.on_refused(news, landed)
            elif landed + 1 < len(batch.entries):
                self.append(batch, landed + 1)
            else:
                self.master.on_appended(news)

        request = batch.index + landed, batch.entries[landed], batch.premise
        self.world.heads.append(self, self.job, request, answered)

    def to_script(self, message):
        match message:
            case script.Progress(settled, reports, released):
                self._settled, self._released = settled, released
                self.reports += reports
            case script.Values(request, _, values):
                self._values[request] += values
            case script.Answer(request):
                self._answered.add(request)

    def take_grant(self, claims):
        self.master.roster.demand(self.master.now)
        self.master.roster.on_grant(claims, self.master.now)

    def interrupt(self):
        """Ctrl-C."""
        for end in self._links.values():
            end.send(Stop())
        self.kill()

    def stop(self, error):
        self.error = error
        self.kill()

    def perform(self, action):
        self.master.now = self.world.clock.now
        try:
            action()
            if not self._advancing and (action != self._advance or self.master.has_more_to_do):
                self._advancing, busy = True, max(0.0, self._busy_until - self.master.now)
                self.after(busy + self.world.latency(self) / 2, self._advance)
        except Halt as error:
            self.stop(error)

    def _advance(self):
        self._advancing, self._busy_until = False, self.master.now
        self.master.inbox.take_turn(lambda: self._busy_until)
        step = self.master.advance()
        self.master.is_full = self.master.has_more_to_do
        self._busy_until += len(step.to_nodes) * self.world.message_seconds
        self.send_all(step)
        for message in step.to_script:
            self.to_script(message)
        if step.append:
            self.append(step.append)
        self.world.checker.inspect(self.master)
        if not self.finished and self._awaited():
            self._awaited = next(self._script, None)
            self.finished = self._awaited is None
            self.after(0, lambda: None)

    def _follow_program(self):
        """Do what a script and its link do, yielding what it waits for."""
        send, window, requests = self.master.on_script, self.program.window, itertools.count()
        calls, dropped, taken, ticket = [], [], 0, 1

        def flush():
            self.dropped.update(dropped)
            send(script.Submit(calls[:], dropped[:]))
            calls.clear()
            dropped.clear()

        send(script.Site("script.py", 1))
        for number, kind in enumerate(KINDS):
            send(Define(number, replace(kind, cores=min(kind.cores, self.world.cores))))
        for step, item in self.program.steps:
            if step == "put":
                send(script.Put(make_part([item], str(self._drive.folder))))
            elif step == "drop":
                dropped.append(item)
            elif step == "call":
                if taken - self._released >= window or self.world.random.random() < 0.05:
                    flush()
                    yield lambda taken=taken: taken - self._released < window
                calls.append((item.kind, 0, item.arguments, list(item.inputs), len(item.sizes)))
                taken += script.window_cost(len(item.arguments), len(item.inputs), len(item.sizes))
                ticket += 1 + len(item.sizes)
            else:
                flush()
                request = next(requests)
                values = self._values[request] = []
                self.synced.update(item)
                send(script.Fetch(request, item, False))
                yield partial(self._answered.__contains__, request)
                for version, value in zip(item, values, strict=True):
                    if isinstance(value, script.Region):
                        value = bytes(read_private(value.path, value.start, value.size))
                    elif isinstance(value, int):
                        value = next(v for v in values if getattr(v, "ticket", 0) == value)
                    self.world.checker.delivered(self, version, value)
                send(script.Release(request))
        flush()
        yield lambda: self._settled == ticket
        if self._released < taken and self.master.graph.blobs.fullness:
            # A task that is being made again holds its blobs, which count against the window.
            yield lambda: self._released == taken or not self.master.graph.blobs.fullness
        assert self._released == taken, "the window did not come back whole"
