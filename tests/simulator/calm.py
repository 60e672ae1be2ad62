"""Ensembles on a simulated cluster with no faults, to judge the order and the units by."""

import random
import tempfile
from unittest import mock

from tessel.protocol.work import Kind
from tests.simulator import masters
from tests.simulator.program import Call, Program
from tests.simulator.world import World

STEP, READER, LIFTED = range(3)
NODES, CORES = 4, 8
KINDS = [Kind("step", 1, b""), Kind("reader", 2, b""), Kind("tessel.compute", 3, b"")]


class Script:
    def __init__(self):
        self.steps, self.work, self.window, self._ticket = [], 0.0, 10**9, 1

    def call(self, kind, seconds, inputs=(), sizes=(20,), keep=()):
        """Return the outputs. The script lets go of the inputs, but for `keep`."""
        self.steps.append(("call", Call(kind, b"%d" % self._ticket, tuple(inputs), sizes, seconds)))
        self.steps += [("drop", version) for version in inputs if version not in keep]
        self.work += seconds
        self._ticket += 1 + len(sizes)
        return list(range(self._ticket - len(sizes), self._ticket))


def members(seed, count, years, seconds, *, lifted=0, reader=0.0, sizes=(20, 20)):
    """A step makes a state and a history. `lifted` operations lie between it and the next."""
    script, luck = Script(), random.Random(seed)
    for member in range(count):
        state, times = [], seconds(luck, member)
        for _ in range(years):
            *state, history = script.call(STEP, times(), state, sizes)
            (mean,) = script.call(READER if reader else LIFTED, reader or 1e-4, [history])
            script.steps.append(("drop", *script.call(LIFTED, 1e-4, [mean])))
            for _ in range(lifted):
                state = script.call(LIFTED, 1e-4, state, sizes[:1])
        script.steps.append(("drop", *state))
    return script


class _Calm(World):
    def start_node(self, name):
        self.cores = CORES
        super().start_node(name)


def play(script):
    """Return the seconds that the job took, and its master."""
    with tempfile.TemporaryDirectory() as folder, mock.patch.object(masters, "KINDS", KINDS):
        world = _Calm(0, folder, NODES)
        world.program = Program(script.steps, script.window, varies=False)
        world.store_bytes = 10**10
        world.checker.inspect = lambda master: None  # It is slow, and other tests are for it.
        world.start_run()
        assert world.clock.run_until(lambda: world.run.finished, 10**5)
        return world.clock.now, world.run.master
