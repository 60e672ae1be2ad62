"""A simulated Slurm, and a world whose nodes come from it by the real rules."""

import itertools
import math
from dataclasses import dataclass

from tessel.launch.demand.allocations import Allocations
from tessel.launch.demand.queue import Entry, Unanswered
from tessel.net.cluster import Cluster, Supply
from tessel.system.errors import ClusterError
from tests.simulator.world import World

CORES = 4


@dataclass
class Job:
    nodes: list
    starts: float
    ends: float


class Slurm:
    """Stands for both the queue and the tickets."""

    def __init__(self, clock):
        self.walltime, self.wait, self.most_jobs, self.down = math.inf, 2.0, math.inf, range(0)
        self.jobs, self.most_nodes = {}, 0
        self._clock, self._tickets = clock, itertools.count()

    def queued(self):
        return [job for job in self.jobs.values() if self._clock.now < job.ends]

    def submit(self, options, ticket, nodes):
        if len(self.queued()) >= self.most_jobs:
            raise ClusterError("sbatch: QOSMaxSubmitJobPerUserLimit")
        starts = self._clock.now + self.wait
        self.jobs[ticket] = Job(nodes, starts, starts + self.walltime)
        self.most_nodes = max(self.most_nodes, sum(len(job.nodes) for job in self.queued()))
        self._answer()
        return ticket

    def entries(self):
        self._answer()
        now = self._clock.now
        return {
            name: Entry(
                "RUNNING" if now >= job.starts else "PENDING",
                *(job.ends - now, self.walltime, "N/A", "all", "Priority"),
            )
            for name, job in self.jobs.items()
            if now < job.ends
        }

    def cancel(self, *names):
        self._answer()
        for name in names:
            self.jobs[name].ends = self._clock.now

    def issue(self):
        return str(next(self._tickets))

    def void(self, ticket):
        """Only `cancel` ends a job here, so that one which is forgotten shows."""

    def is_held(self, ticket):
        return self.jobs[ticket].starts <= self._clock.now < self.jobs[ticket].ends

    def is_warned(self, ticket):
        return False

    def _answer(self):
        if int(self._clock.now) in self.down:
            raise Unanswered("Socket timed out")


class Site(World):
    def __init__(self, seed, folder, max_nodes):
        self._away = set()
        super().__init__(seed, folder, max(2, max_nodes))
        self.slurm, self.notices, self.store_bytes = Slurm(self.clock), [], 10**10
        self._supply = Supply([], max_nodes)

    def start_node(self, name):
        self.cores = CORES * (name in self._away)
        super().start_node(name)
        self.cores = CORES

    def play(self):
        """Return the error that stops the job, if one does."""
        given = Cluster(self.folder), self._supply, self.slurm, self.slurm
        self._allocations = Allocations(*given, log=lambda text: None)
        self.start_run()
        self.run.master.demand.begin(self._supply.max_nodes)
        self.run.every(0.5, self._tend)
        assert self.clock.run_until(lambda: self.run.finished or not self.run.alive, 2000)
        return self.run.error

    def _tend(self):
        review = self._allocations.look(self.clock.now)
        self.notices += review.notices
        for lease in review.leases:  # Here a node's name is just its number.
            lease.nodes = [name.removeprefix("node") for name in lease.nodes]
        self._allocations.act(self.run.master.on_review(review), is_free=lambda name: True)
        self._away = {name.removeprefix("node") for name in self._allocations.away}
        for name, node in self.nodes.items():
            if bool(node.member.cores) != (name in self._away):
                node.kill()
                self.start_node(name)
