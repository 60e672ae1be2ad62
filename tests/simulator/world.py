"""One seeded run: a cluster, a script, a spell of faults, and then calm."""

import contextlib
import itertools
import random
import re
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec

from tessel.core import (
    claims,
    commits,
    copies,
    crews,
    dispatch,
    estimates,
    fusing,
    laggards,
    lanes,
    ledger,
    placement,
    ready,
    remakes,
    reruns,
    twins,
    units,
    writers,
)
from tessel.node import bundles, cores, job, node, orphans, session
from tessel.protocol.heads import Fenced
from tessel.store import disk, files, layout, parts, shelf, transfer
from tessel.worker import lane
from tests.simulator import program as programs
from tests.simulator.checker import Checker
from tests.simulator.clock import Clock
from tests.simulator.disks import Drive
from tests.simulator.faults import Faults
from tests.simulator.heads import Heads
from tests.simulator.masters import CaretakerProcess, Run
from tests.simulator.neighbour import Neighbour
from tests.simulator.nodes import NodeProcess

_FAULT_SECONDS = 30.0
_CALM_SECONDS = 600.0


class World:
    user = "user"
    #: What a master is charged for each message that it takes in or sends. Most runs have it free.
    message_seconds = 0.0

    def __init__(
        self, seed, folder, nodes=None, faults=(), coupled=False, cores=None, nodes_a_machine=None
    ):
        self.random = random.Random(seed)
        self.folder, self.clock = Path(folder), Clock()
        count = nodes or self.random.choice([2, 3, 4, 6])
        self.cores = cores or self.random.choice([1, 2, 4])
        self.nodes_a_machine = nodes_a_machine or self.random.choice([1, 2])
        self.tick_seconds = 0.1 if count < 100 else 1.0
        self.listeners, self.runs, self.nodes = {}, {}, {}
        self.cuts, self.slow, self.kills = Counter(), Counter(), Counter()
        self.drags = {}  # By node, how much longer its tasks take.
        self.dragged_until = 0.0
        self.heads, self.checker = Heads(self), Checker(self)
        self.checkers, self.neighbour = [self.checker], None
        self.drives = {str(n): Drive(self.folder / str(n)) for n in range(count)}
        self._ports = itertools.count(1)
        for name in self.drives:
            self.start_node(name)
        length = max(self.random.choice([30, 100, 300]), 3 * count)
        self.program = programs.generate(
            self.random, length, self.random.choice([2, 8, 40]) + count
        )
        if coupled:
            self.program = programs.generate_coupled(self.random, count * self.cores)
        self.run = self.caretaker = None
        self.store_bytes = self.random.choice([50_000, 10**9, 10**9])
        self.faults = Faults(self, faults)

    def latency(self, process):
        return self.random.expovariate(1) * (0.05 if self.slow[process.name] else 0.001)

    def is_cut(self, sender, receiver):
        cuts, a, b = self.cuts, sender.name, receiver.name
        return bool(cuts) and (cuts[a, b] or cuts[a, "*"] or cuts["*", b])

    def members(self):
        return [node.member for node in self.nodes.values() if node.alive]

    def start_node(self, name):
        if name not in self.nodes or not self.nodes[name].alive:
            if name in self.nodes:
                self.nodes[name].be_missed()
            self.nodes[name] = NodeProcess(self, name, self.drives[name], next(self._ports))

    def start_run(self):
        self.run = Run(self, self.program)

    @contextlib.contextmanager
    def damaging(self, drive, running=False):
        with contextlib.ExitStack() as stack:
            for checker in self.checkers:
                stack.enter_context(checker.damaging(drive, running))
            yield

    def drain(self, name):
        node = self.nodes[name]
        node.member = msgspec.structs.replace(node.member, draining=True)

    def crowd(self):
        """Start a second job. Each is granted some of the nodes, and now and then others."""
        self.neighbour, grants = Neighbour(self), {}

        def grant():
            for side in self, self.neighbour:
                if side.user not in grants or self.random.random() < 0.05:
                    count = self.random.randint(1, len(self.nodes))
                    names = self.random.sample(list(self.nodes), count)
                    grants[side.user] = dict.fromkeys(names, self.random.randint(1, self.cores))
                side.run.do(partial(side.run.take_grant, grants[side.user]))
            self.clock.after(0.3, grant)

        self.clock.after(0.05, grant)

    def play(self):
        """Raise AssertionError if an invariant breaks, or if the job doesn't finish."""
        self.start_run()
        self.clock.after(1.0, self._look_after_job)
        self.faults.begin(self.random.uniform(0.05, 1) * _FAULT_SECONDS)
        self.clock.run_until(lambda: not self.faults.active, float("inf"))
        deadline = self.clock.now + _CALM_SECONDS
        stops = Counter()  # By whether they revoked tasks, which gains ground.
        while stops[False] < 3 and stops[True] < 10:
            if not self.run.alive:
                self.start_run()
            over = self.clock.run_until(lambda: self.run.finished or not self.run.alive, deadline)
            assert over, "no progress after the faults ended"
            if self.run.finished:
                break
            if self.stopped_for_good():
                return "stopped"
            stops[self.run.master.lineage.has_given_up] += 1
        assert self.run.finished, f"the job keeps stopping: {self.run.error}"
        self.checker.finished(self.run)
        if self.neighbour:
            self.neighbour.finish(deadline)
        self.clock.run_until(lambda: False, self.clock.now + 20)
        if not self.faults.rot_unnoticed:
            self.checker.settled(self.run)
        return "finished"

    def stopped_for_good(self):
        error = self.run.error
        assert not isinstance(error, Fenced), f"the latest run was fenced: {error}"
        if "done anew" in str(error):
            assert self.program.varies and self.checker.redoing, error
            return False
        irreproducible = "gave a different result" in str(error)
        assert not irreproducible or (self.program.varies and self.checker.data_destroyed), error
        return irreproducible

    def _look_after_job(self):
        """Do what a head does for a job that has no master."""
        masterless = not self.run.alive or self.run.paused
        if masterless and self.heads.store.data and not (self.caretaker and self.caretaker.alive):
            self.caretaker = CaretakerProcess(self, self.run.job.id)
        self.clock.after(2.0, self._look_after_job)


@contextlib.contextmanager
def scaled_down(eager_crews=False, bundled=False, crowded=False):
    """Shrink the sizes and ages at which behaviour changes, so that short runs cross them all."""
    with contextlib.ExitStack() as stack:
        settings = [
            *((m, "LARGE_BYTES", programs.LARGE_BYTES) for m in (disk, layout, parts, shelf)),
            *((m, "LARGE_BYTES", programs.LARGE_BYTES) for m in (transfer, job, copies)),
            *((m, "LARGE_BYTES", programs.LARGE_BYTES) for m in (lane, lanes, bundles)),
            *((m, "LARGE_BYTES", programs.LARGE_BYTES) for m in (node, files, orphans)),
            (ready, "_WORTH_FREEING_BYTES", programs.LARGE_BYTES),
            (units, "_MAX_OUTPUT_BYTES", 30_000),
            (ready, "_URGENT_FREEING_BYTES", 20_000),
            (fusing, "_STORED_BYTES_A_SECOND", 1e6),
            (estimates, "HELPER_PREFIX", "b"),  # That kind stands for lifted operations.
            *((m, "WORTH_KEEPING_SECONDS", 0.01) for m in (commits, session)),
            (transfer, "CHUNK_BYTES", programs.LARGE_BYTES),
            (laggards, "NOISE_SECONDS", 0.01),
            (twins, "LEAST_SECONDS", 0.02),
            (orphans, "WORTH_PASSING_ON_SECONDS", 0.01),
            (remakes, "DELAY_SECONDS", 0.05),
            (reruns, "LONG_SECONDS", 0.02),
            (ledger, "ENTRY_BYTES", 700),
            *((m, "BATCH_ROWS", 30) for m in (ledger, commits)),
            (dispatch, "_ROUND_TASKS", 60),
            (units, "_MAX_TASKS", 7),
            (writers, "_MAX_LOG_BYTES", 40_000),
            (writers, "_MAX_SECONDS", 4.0),
            (copies, "THIRD_COPY_SECONDS", 10.0),
        ]
        if eager_crews:  # At every chance, however badly they do.
            eager = {"_SHORT_SECONDS": 9, "_BUSY_FRACTION": 9, "_GAIN": 0, "_LANE_OVER_UNIT": 0.5}
            eager |= {"_MEASURE_SECONDS": 0.001, "_LONGEST_PAUSE_SECONDS": 0.01, "_MAX_TASKS": 48}
            settings += [(crews, name, value) for name, value in eager.items()]
            settings += [(crews.Crews, "_has_paid", lambda *_: True)]
        if bundled:  # As on a cluster of thousands of cores.
            settings += [(units, "MASTER_SECONDS_A_UNIT", 1.0), (units, "_PIECE_SECONDS", 0.02)]
            settings += [(placement.Placement, "widest_bundle", 5)]
        if crowded:  # Most units count as long, so they start on probation, and starve others.
            settings += [(cores, "_LONG_SECONDS", 0.02), (cores, "_STALL_SECONDS", 0.01)]
            settings += [(cores, "_LENGTH_OVER_PROBATION", 1), (claims, "_NARROW", 1)]
            settings += [(claims, "_LINGER_SECONDS", 0.5), (claims, "_FIRST_BORROWED", 1)]
        for module, name, value in settings:
            stack.enter_context(mock.patch.object(module, name, value))
        yield


def simulate(seed, nodes=None, faults=(), coupled=False, bundled=False, crowded=False):
    with (
        scaled_down(coupled, bundled, crowded),
        tempfile.TemporaryDirectory(prefix="tessel-simulator-") as folder,
    ):
        world = World(seed, folder, nodes, faults, coupled)
        if crowded:
            world.crowd()
        world.outcome = world.play()
        return world


def draw_complaint(complaint, seeds, faults):
    """A bug has been planted. On some seeds another invariant may break first."""
    others = set()
    for seed in range(seeds):
        try:
            simulate(seed, faults=faults)
        except AssertionError as error:
            if re.search(complaint, str(error)):
                return
            others.add(str(error))
    raise AssertionError(f"no seed drew the complaint, only {others}")
