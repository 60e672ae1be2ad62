"""Tasks that offer and await inner calls, through random faults. None hangs, and nothing leaks."""

import tempfile
from collections import Counter

import msgspec
import pytest

from tessel.protocol.ahead import FAR, INNER
from tessel.protocol.nested import Answer, Await, Fate, InnerCall, Leave, Offer, Started, Withdraw
from tessel.protocol.nodes import Cause, Returned
from tessel.protocol.work import Body, Corrupt, Finished, Outcome, Part
from tessel.store.parts import checksum
from tessel.worker.storage import CorruptInput, Inputs, Outputs
from tests.simulator import neighbour, nodes, world
from tests.simulator.checker import Checker

PIECE = b"shared " * 300
seen = Counter()


def value_of(arguments):
    return arguments * (1 + checksum(arguments) % 200)


class NestingWorkers(nodes.Workers):
    """A unit's first call makes inner calls before its own work. So may those, once."""

    def __init__(self, process, session):
        super().__init__(process, session)
        self._answers = {}  # By unit, and then by key.

    def feed(self, unit, feed):
        if isinstance(feed, Answer):
            self._answers[unit].setdefault(feed.key, feed)
        elif not isinstance(feed, Started):
            super().feed(unit, feed)

    def _run(self, unit, work):
        body = msgspec.msgpack.decode(work.body, type=Body)
        call = body.calls[0]
        if not body.lane and call.fingerprint % 5 == 0 and call.arguments.count(b"/") < 2:
            yield from self._nest(unit, call, b"/" * (1 + (body.ahead == INNER)))
        if body.ahead == INNER:
            return (yield from self._run_inner(unit, body, work))
        return (yield from super()._run(unit, work))

    def _ask(self, unit, request):
        if not self._session.has_ended:
            self._session.outers.on_request(unit, request)

    def _nest(self, unit, call, depth):
        random, answers = self._process.world.random, self._answers.setdefault(unit, {})
        keys = [b"%x%s%d" % (call.fingerprint, depth, at) for at in range(4)]
        part = Part(len(PIECE), checksum(PIECE), PIECE)
        answers.clear()
        for key in keys:
            inner = InnerCall(key, "inner", key, [(part.checksum, part.size)])
            self._ask(unit, Offer(call.ticket, inner, [part] * (key is keys[0])))
        for key in keys[: random.choice([2, 4, 4])]:  # The others were wrong guesses.
            yield random.choice([0.001, 0.03])
            if random.random() < 0.2:
                self._ask(unit, Withdraw([key]))
                continue
            if key not in answers:
                self._ask(unit, Await(key))
            while key not in answers and not self._session.has_ended:
                yield 0.005
            if answer := answers.get(key):
                assert answer.fate is not Fate.DONE or answer.value == value_of(key)
                seen[answer.fate] += 1
        self._ask(unit, Leave())

    def _run_inner(self, unit, body, work):
        (call,), outputs = body.calls, Outputs(str(self._process.drive.folder / "work"))
        try:
            assert bytes(Inputs(body, work.extents).read(call.inputs[0])) == PIECE
        except CorruptInput as error:
            return Corrupt(error.extent)
        yield 0.05
        if (kind := checksum(call.arguments) % 16) == 0:
            return Returned(unit, Cause.KILLED, "met its seal")
        outputs.add(call.ticket + (kind != 1), [value_of(call.arguments)])
        stored, parts = outputs.take()
        outcome = Outcome(1, kind == 1, 0, stored, [0.05], 0.05, body.reports(stored))
        return Finished(outcome, parts)


class NestingChecker(Checker):
    def __init__(self, world):
        super().__init__(world)
        self.inner_extents = {}  # By number: the epoch of the run that recorded it.

    def _recorded(self, unit):
        if unit.tasks[:1] >= [FAR]:
            numbers = range(unit.first_extent, unit.first_extent + len(unit.extents))
            self.inner_extents |= dict.fromkeys(numbers, self._run.job.epoch)
            unit = msgspec.structs.replace(unit, fingerprints=[], tickets=[], stored=[])
        super()._recorded(unit)

    def _check_inputs(self, unit):
        if unit.tasks[:1] < [FAR]:
            super()._check_inputs(unit)

    def settled(self, run):
        super().settled(run)
        master = run.master
        assert not master.inners.by_row and not master.dispatcher.placement.load
        assert run.job.epoch not in map(self.inner_extents.get, self.live), "a result is kept"
        assert not any(each.node._cores.busy_cores for each in self._world.nodes.values())
        seen.update(master.inners.counted)


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_inner_calls_hold_through_random_faults(first, monkeypatch):
    monkeypatch.setattr(nodes, "Workers", NestingWorkers)
    for module in world, neighbour:
        monkeypatch.setattr(module, "Checker", NestingChecker)
    seen.clear()
    for seed in range(first, first + 10):
        with world.scaled_down(bundled=seed % 4 == 0), tempfile.TemporaryDirectory() as folder:
            world.World(seed, folder).play()
    assert all(seen[each] for each in (*Fate, "found again")), seen
