"""Model scouts. Each follows the script's own steps from its fork on, with numbers of its own.

A call's place is its position among the script's. A careless scout gets calls and places wrong.
"""

import itertools
from dataclasses import dataclass, replace

import msgspec

from tessel.protocol import ahead, script
from tessel.protocol.work import Define
from tessel.store.parts import make_part, read_private
from tests.simulator.ahead import files
from tests.simulator.masters import KINDS

_NONSENSE = [
    script.Submit([(0, 0, b"", [2**29], 1)], []),
    script.Submit([(0, 0, b"", [], -3)], []),
    script.Submit([(0, 0, b"", [], 2**40)], []),
    script.Submit([], [-(2**20)]),
    script.Submit([], [2**20]),
    script.Submit([], [], [(-1, 2**40), (2**20, 3)]),
    script.Fetch(0, [2**31], False),
    script.Fetch(0, [0], False),
    script.Fetch(0, [-(2**20)], False),
    ahead.Await(0, [2**62]),
    ahead.Give([7]),
    ahead.Places(2**40, [(-1,)]),
    ahead.Forked(0),
    script.Measure(0),
]


@dataclass
class Habits:
    """How scouts behave. Those below `error_rate` are chances too."""

    turn: int = 0  #: The calls of one turn, or 0 for turns of any length.
    has_finishers: bool = True
    error_rate: float = 0.0  #: Of each call: that it, or its place, is wrong.
    doubt_rate: float = 0.0
    mishap_rate: float = 0.0  #: At each step: that the scout crashes, hangs or sends nonsense.


@dataclass
class Position:
    """Where a script or scout is, and what it calls the script's versions and blobs."""

    step: int
    calls: int  #: These three are the script's: counts so far, and the next ticket.
    blobs: int
    ticket: int
    numbers: dict
    next_blob: int  #: These are its own.
    next_ticket: int
    next_kind: int = len(KINDS)
    awaited: list | None = None


class Scout:
    numbers = itertools.count(1)

    def __init__(self, run, position, last_call=None):
        """A finisher has a `last_call`. A spine leaves each turn in which it would have to wait."""
        self.number, self._run, self._at = next(self.numbers), run, position
        self._random, self._habits, self._last_call = run.world.random, run.world.habits, last_call
        self._at.numbers, self._heard = dict(position.numbers), []
        self._labels = {}  # Of its own calls, by output.
        self._steps = self._follow()
        run.scouts[self.number] = self
        self._later(self._go_on)

    def hear(self, message):
        if message is None:
            del self._run.scouts[self.number]
            self._steps = iter(())
        else:
            self._heard.append(message)
            if not isinstance(message, script.Values):
                self._later(self._go_on)

    def _later(self, action):
        self._run.after(self._run.world.latency(self._run), action)

    def _go_on(self):
        if next(self._steps, "ended") == "ended":
            self._send(None)

    def _send(self, message):
        self._run.master.on_scout(self.number, message)

    def _ask(self, message):
        self._heard = []
        self._send(message)
        yield
        return not isinstance(self._heard[-1], ahead.Stalled)

    def _follow(self):
        at, steps, skipped_to = self._at, self._run.program.steps, 0
        if self._last_call is None:
            skipped_to = self._end_of_turn()
        elif not (yield from self._wait(at.awaited, is_patient=True)):
            return
        unawaited = at.next_ticket
        for index, (step, item) in enumerate(steps[at.step :], at.step):
            is_skipped = at.calls < skipped_to or (step != "call" and at.calls == skipped_to)
            if self._random.random() < self._habits.mishap_rate and (yield from self._mishap()):
                return
            if step == "put":
                at.blobs, at.next_blob = at.blobs + 1, at.next_blob - 1
                at.numbers[-at.blobs] = at.next_blob + 1
                self._send(script.Put(make_part([item], str(self._run.folder))))
            elif step == "call":
                if at.calls == self._last_call:
                    return
                if not is_skipped:
                    self._call(item)
                at.calls, at.ticket = at.calls + 1, at.ticket + 1 + len(item.sizes)
            elif step == "drop" and item < 0 and item in at.numbers:
                self._send(script.Submit([], [at.numbers.pop(item)]))
            elif step == "drop" and not is_skipped and at.numbers.get(item, 0) >= unawaited:
                self._send(script.Submit([], [at.numbers[item]]))
            elif step == "sync" and not is_skipped:
                if self._random.random() >= self._habits.error_rate:
                    unawaited = at.next_ticket
                wanted = [at.numbers[version] for version in item if version in at.numbers]
                if (yield from self._wait(wanted, is_patient=self._last_call is not None)):
                    continue
                if self._last_call is not None:
                    return
                skipped_to = self._end_of_turn()
                if skipped_to > at.calls and self._habits.has_finishers:
                    child = replace(at, step=index + 1, awaited=wanted)
                    self._send(ahead.Forked(Scout(self._run, child, skipped_to).number))

    def _end_of_turn(self):
        calls, turn = self._at.calls, self._habits.turn
        return -(-calls // turn) * turn if turn else calls + self._random.choice([0, 0, 1, 4])

    def _wait(self, wanted, *, is_patient):
        """Return whether the values have come."""
        if self._random.random() < 0.5:
            tickets = [version for version in wanted if version > 0]
            if not (yield from self._ask(ahead.Await(0, tickets, is_patient))):
                return False
        if not (yield from self._ask(script.Fetch(0, wanted, False, hasty=not is_patient))):
            return False
        for version, value in zip(wanted, self._heard[0].values, strict=True):
            if isinstance(value, script.Region):
                try:
                    value = bytes(read_private(value.path, value.start, value.size))
                except FileNotFoundError:  # It has been erased since, which ends a real scout too.
                    return False
            if version in self._labels and isinstance(value, bytes):
                self._run.world.checker.shown(self._labels[version], value)
        return True

    def _call(self, call):
        at, random = self._at, self._random
        known = [
            version for version in at.numbers.values() if version < 0 or version in self._labels
        ]
        inputs = [at.numbers.get(version) for version in call.inputs]
        kind, arguments, place = call.kind, call.arguments, at.calls + 1
        error = random.choice("aikpg") if random.random() < self._habits.error_rate else ""
        if None in inputs or (error == "i" and inputs):
            if not (known and self._habits.error_rate):
                self._send(script.Submit([(ahead.NO_KIND, 0, b"", [*filter(None, inputs)], 0)], []))
                at.next_ticket += 1
                return
            inputs = [random.choice(known) if not each or error == "i" else each for each in inputs]
        if files.READS in arguments and random.random() < 0.9:
            content = self._run.world.checker.contents[at.ticket]
            self._send(ahead.Give([-1 if random.random() < self._habits.error_rate else content]))
        if error == "a":
            arguments = b"9" + arguments
        elif error == "k" and not call.raises:  # Workers look a failure's kind up.
            self._send(Define(0, msgspec.structs.replace(self._run.kinds[kind], code=b"old")))
            kind, at.next_kind = at.next_kind, at.next_kind + 1
        elif error == "p":
            place += random.choice([-2, -1, 1, 5])
        elif error == "g":
            self._send(ahead.Give([version for version in known if version < 0][-1:]))
        flags = ahead.DOUBTFUL * (random.random() < self._habits.doubt_rate)
        flags |= ahead.FIRST * (self._last_call is None and not place % (self._habits.turn or 3))
        self._send(ahead.Places(0, [(place,)], [flags]))
        self._send(script.Submit([(kind, 0, arguments, inputs, len(call.sizes))], []))
        for position in range(1, 1 + len(call.sizes)):
            at.numbers[at.ticket + position] = at.next_ticket + position
            self._labels[at.next_ticket + position] = arguments, position
        at.next_ticket += 1 + len(call.sizes)

    def _mishap(self):
        mishap = self._random.choice(["crash", "hang", "nonsense"])
        if mishap == "nonsense":
            self._send(self._random.choice(_NONSENSE))
        while mishap != "crash":
            yield
        return True
