"""A world whose script starts scouts when it waits."""

import tempfile
from collections import Counter
from functools import partial
from unittest import mock

import msgspec

from tessel.core.ahead import intermediates
from tessel.core.tables import DONE
from tessel.protocol import ahead, script
from tessel.protocol.nodes import Ran
from tessel.protocol.nodes import Run as RunUnit
from tessel.protocol.work import Body, Define
from tests.simulator.ahead import files, programs
from tests.simulator.ahead.checker import AheadChecker
from tests.simulator.ahead.keeper import Keeper
from tests.simulator.ahead.scouts import Habits, Position, Scout
from tests.simulator.faults import Faults
from tests.simulator.masters import KINDS, Run
from tests.simulator.world import World, scaled_down

FAULTS = [
    name.removeprefix("fault_")
    for name in dir(Faults)
    if name.startswith("fault_") and name not in ("fault_edit_script", "fault_second_job")
]
_REDO = 10**9  # A request's number.


class Behaviour:
    """What workers take for the program. It knows attempts too."""

    def __init__(self, run):
        self._graph, self.calls, self._varies = run.master.graph, self, run.program.varies
        self._run, self.given = run, {}  # The second is by ticket.

    def __getitem__(self, ticket):
        graph = self._graph
        row = graph.versions.producer[ticket]
        arguments = graph.arguments.data.span(graph.tasks.arguments, row)
        return programs.decode(
            graph.kinds[graph.tasks.kind[row]].digest - 1, arguments, graph.inputs(row)
        )

    def salt(self, call, random):
        return random.randbytes(8) if self._varies and not call.is_constant else b""

    def report(self, ticket):
        return files.tagged(programs.report(self[ticket]), self[ticket], self.found(ticket))

    def found(self, ticket):
        """Return what it finds in the undeclared file: the last that it is given, or the disk's."""
        if self._run.world.is_trusted and ticket < ahead.FAR:
            return self._run.world.checker.contents[ticket]
        given = self.given.get(ticket, ())
        found = [each if each < 0 else files.written_by(self[each]) for each in given]
        return next(filter(None, reversed(found)), self._run.retirer.on_disk)


class ScoutedRun(Run):
    """It listens in on what the plain script says to its master."""

    def __init__(self, world, program):
        super().__init__(world, program)
        self.scouts, self.kinds, self.folder = {}, [], self._drive.folder
        self.news = Counter()  #: What the master has said of run-ahead, by type.
        self._behaviour, self.retirer = Behaviour(self), files.Retirer(self, self.master.on_script)
        world.runs[self.job.id, self.job.epoch] = self._behaviour, world.checker
        self._keeper = Keeper(self, self._on_script)
        self._send, self.master.on_script = self.master.on_script, self._keeper.on_script
        if world.is_trusted:
            self.master.dispatcher._forwarding.reserve.trust.sites.add(0)
        elif world.has_file:
            self._send(script.Distrust(0))
        self._syncs = (at for at, (step, _) in enumerate(program.steps) if step == "sync")
        self._position, self._is_asking, self._put_off = None, False, None
        self._early = set()  # Units.

    def send_all(self, step):
        for _, message in step.to_nodes:
            if isinstance(message, RunUnit) and message.body:
                body = msgspec.msgpack.decode(message.body, type=Body)
                is_attempt = body.calls[-1].ticket >= ahead.FAR
                assert bool(body.ahead) == is_attempt, "an attempt runs outside its jail"
                assert not is_attempt or len(body.calls) == 1, "an attempt shares a unit"
                for call in body.calls:
                    self._behaviour.given[call.ticket] = body.given.get(call.ticket, ())
                self._early.update([message.unit] * (body.ahead == ahead.EARLY))
        super().send_all(step)
        for number, message in step.to_scout:
            if number in self.scouts:
                self.scouts[number].hear(message)

    def stop(self, error):
        assert "fault in Tessel" not in str(error), error
        super().stop(error)

    def on_node(self, host, message):
        if isinstance(message, Ran):  # As a real worker says.
            message.outcome.is_early = message.unit in self._early
        super().on_node(host, message)

    def on_stale(self, report):
        self._keeper.voids += 1
        self.master.ahead.attempts.counted["stale attempts"] += report.is_ahead

    def to_script(self, message):
        super().to_script(self.retirer.check(message) if self.world.has_file else message)
        if isinstance(message, ahead.News):
            self.news[type(message)] += 1
        if isinstance(message, ahead.Promised):
            self._keeper.hear(message)
        elif isinstance(message, ahead.Hungry):
            self.after(0, self._fork)
        elif isinstance(message, ahead.Missed) and self.world.random.random() < self.world.fickle:
            how = (self.master.graph.count,), self.world.random.random() < 0.5
            self.after(0, partial(self._send, ahead.Dismiss(*how)))
        elif isinstance(message, script.Answer) and message.request == _REDO:
            self.after(0, self._after_redo)
        elif isinstance(message, script.Progress) and self._put_off:
            self.after(0, self._redo_if_settled)

    def _advance(self):
        was_finished = self.finished
        super()._advance()
        if self.finished and not was_finished:
            self._position = None
            self.master.ahead.finish()

    def _on_script(self, message):
        graph = self.master.graph
        match message:
            case Define(_, kind):
                self.kinds.append(kind)
            case script.Submit(calls) if calls:
                self._position = None
                self.retirer.last_call = [*self.program.calls][graph.count + len(calls) - 2]
                self._send(ahead.Places(0, [(graph.count + at,) for at in range(len(calls))]))
            case script.Fetch():
                self._begin_wait()
                if self._would_redo(message):
                    self._put_off = message
                    self._redo_if_settled()
                    return
                self.world.seen = max([self.world.seen, *message.versions])
        self._send(message)

    def _begin_wait(self):
        graph, blobs = self.master.graph, self.master.graph.blobs.count - 1
        named = [*range(-blobs, 0), *range(1, graph.next_ticket)]
        counts = graph.count - 1, blobs, graph.next_ticket
        numbers = {version: version for version in named if version not in self.dropped}
        self._position = Position(next(self._syncs) + 1, *counts, numbers, -1 - blobs, counts[2])
        wants_one = not self.scouts or self.world.random.random() < self.world.fickle
        if wants_one and self.world.habits and not self._is_asking:
            self._is_asking = True
            self._send(ahead.Waiting())

    def _fork(self):
        self._is_asking = False
        if position := self._position:
            self._position = None
            self._send(ahead.Forked(Scout(self, position).number))

    def _would_redo(self, fetch):
        """Its last call may turn out to have read a stale file, if no run has seen its result."""
        graph, world = self.master.graph, self.world
        is_unseen = graph.tasks.ticket[graph.count - 1] > world.seen
        return is_unseen and world.random.random() < world.redo_rate

    def _redo_if_settled(self):
        graph = self.master.graph
        if self._put_off and self._settled == graph.next_ticket:
            ticket = graph.tasks.ticket[graph.count - 1]
            if graph.tasks.state[graph.count - 1] == DONE:
                self.reports = [report for report in self.reports if report.ticket < ticket]
                self._settled, self.world.checker.edited = ticket, True  # Inputs may be remade.
                self._keeper.voids += 1
                self._send(script.Redo(_REDO, {ticket: []}, {}, [], []))
            else:
                self._after_redo()

    def _after_redo(self):
        fetch, self._put_off = self._put_off, None
        self.world.seen = max([self.world.seen, *fetch.versions])
        self._send(script.Retired(1))
        self._send(fetch)


class AheadWorld(World):
    habits = Habits()
    fickle = 0.0  #: The chance that a miss dismisses the scouts, and that a wait starts one more.
    redo_rate = 0.0
    has_file = False  #: See `files`.
    #: Whether the line that uses it is. Its calls are then never stale, but its attempts may be.
    is_trusted = False
    keeping_seconds = 0.0  #: The master hears of a kept promise up to so much later.
    seen = 0  #: The latest version that any run has asked for.

    def __init__(self, seed, folder, nodes=None, faults=(), cores=None):
        super().__init__(seed, folder, nodes, faults, cores=cores)
        self.checker = AheadChecker(self)
        self.checkers, self.counted = [self.checker], []

    def start_run(self):
        assert [kind.digest for kind in KINDS] == [1, 2, 3]
        self.run = ScoutedRun(self, self.program)
        self.counted.append(self.run.master.ahead.attempts.counted)

    def shuffle(self, faults):
        random = self.random
        self.program = random.choice([programs.ensemble, programs.tangle])(random)
        rates = (random.choice([0, 0, rate]) for rate in (0.2, 0.3, 0.01))
        self.habits = Habits(0, random.random() < 0.8, *rates)
        self.keeping_seconds = random.choice([0, 0.01, 1])
        self.fickle = random.choice([0, 0.1, 0.5])
        self.redo_rate = random.choice([0, 0.2]) * (not self.program.varies)
        self.faults = Faults(self, faults or random.sample(FAULTS, random.choice([1, 3, 9])))


def simulate(seed, faults=(), *, has_file=False):
    with (
        scaled_down(),
        mock.patch.multiple(intermediates, _LEAST_BYTES=100, _LEAST_FULLNESS=seed % 2),
        tempfile.TemporaryDirectory(prefix="tessel-simulator-") as folder,
    ):
        world = AheadWorld(seed, folder)
        world.shuffle(faults)
        if has_file:
            world.program = files.with_file(world.program, world.random)
            world.has_file, world.redo_rate = True, 0.0
            world.is_trusted = world.random.random() < 0.5
        world.outcome = world.play()
        return world
