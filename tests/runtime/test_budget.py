"""A node's budget of memory, with the real queue for cores and with made-up processes."""

import random
from functools import partial

import pytest

from tessel.node.budget import (
    ADMIT,
    PATIENCE_SECONDS,
    SHED,
    Budget,
    Charge,
    Footprint,
    sum_up,
)
from tessel.node.cores import Booking, Cores, Tenant
from tessel.node.shared_cores import BorrowedCores, LentCores
from tessel.protocol.branches import MemoryUse, Started
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Run

MB = 2**20
TICK = 0.1


class Job:
    """A pool whose units grow evenly to their sizes. One that is stopped queues again."""

    def __init__(self, process, template=64):
        self.process, self.footprint, self._template = process, Footprint(), template * MB
        self.running, self.idle, self.units = {}, [], {}
        self.done = self.stopped = self.templates = 0
        self.is_pinned = False
        budget = process.budget
        self.tenant = Tenant("user", self._start, is_barred=partial(budget.bars, self))
        self.tenant.admits = lambda booking: budget.admits(self, booking.run.kind)
        budget.pools[self] = None
        process.cores.tenants.append(self.tenant)
        process.cores.set_claim(self.tenant, 1)

    def submit(self, count, megabytes, seconds, declared=0):
        for _ in range(count):
            booking = Booking(Run(0, 0, [], b"", False, seconds=seconds), 1, declared * MB)
            self.units[booking] = megabytes, seconds, declared
            self.process.cores.enqueue(self.tenant, booking)

    def tick(self, now):
        for worker, booking in list(self.running.items()):
            megabytes, seconds, _ = self.units[booking]
            worker.size = int(MB * (1 + megabytes * min(1, (now - worker.since) / seconds)))
            if now > worker.since + seconds + TICK:
                self.footprint.end(worker, now, is_whole=True)
                worker.size, self.done = MB, self.done + 1
                self.idle.append(worker)
                self._release(worker)

    def spare_workers(self):
        return self.idle[:]

    def can_lose_template(self, *, even_if_wanted):
        is_needed = self.running or self.is_pinned or (self.units and not even_if_wanted)
        return bool(self.footprint.template_pid) and not is_needed

    def evict_worker(self, charge):
        self.idle.remove(charge)
        del self.footprint.workers[charge]

    def evict_template(self):
        assert not self.running and not self.is_pinned
        self.idle.clear()
        self.footprint.workers.clear()
        self.footprint.template_pid = 0

    def shed(self, charge):
        del self.footprint.workers[charge]
        self.stopped += 1
        self.submit(1, *self._release(charge))

    def _start(self, booking):
        footprint, budget = self.footprint, self.process.budget
        if not footprint.template_pid:
            footprint.template_pid, footprint.template_size = 1, self._template
            self.templates += 1
        if not self.idle:
            budget.before_fork()
        worker = self.idle.pop() if self.idle else Charge(1, MB)
        footprint.workers[worker], self.running[worker] = None, booking
        footprint.begin(worker, booking.run.kind, budget.now, is_declared=bool(booking.memory))

    def _release(self, worker):
        unit = self.units.pop(booking := self.running.pop(worker))
        self.process.cores.release(booking)
        self.process.cores.fill()
        return unit


class Process:
    def __init__(self, megabytes, slots, cores):
        self.budget, self.cores = Budget(megabytes * MB, slots), cores


class Node(Process):
    def __init__(self, megabytes=1000, slots=16):
        super().__init__(megabytes, slots, Cores(slots, megabytes * MB))
        self.member = Member("node", "machine", ("", 0), slots, megabytes * MB)
        self.processes, self.mail = [self], []
        self.available, self.peak, self.now = 2**40, 0, 0.0

    @property
    def jobs(self):
        return [job for process in self.processes for job in process.budget.pools]

    def branch(self):
        def tell_branch(message: Started):
            self.mail.append(partial(cores.on_started, message.booking, message.devices))

        lent = LentCores(self.cores, f"user{len(self.processes)}", tell_branch)
        cores = BorrowedCores(self.member, lambda m: self.mail.append(partial(lent.on_message, m)))
        self.processes.append(Process(self.member.memory // MB, self.member.cores, cores))
        return self.processes[-1]

    def run(self, seconds):
        for _ in range(round(seconds / TICK)):
            self.now += TICK
            for job in self.jobs:
                job.process.budget.now = self.now
                job.tick(self.now)
            uses = {process: process.budget.use() for process in self.processes}
            for process, own in uses.items():
                others = [use for other, use in uses.items() if other is not process]
                process.budget.now, process.budget.others = self.now, sum_up(others, own)
                process.budget.review(0, self.available)
                process.cores.tick(self.now)
            while self.mail:
                self.mail.pop(0)()
            self.peak = max(self.peak, self.used())

    def used(self):
        footprints = [job.footprint for job in self.jobs if job.footprint.template_pid]
        return sum(f.template_size + sum(w.size for w in f.workers) for f in footprints) / MB

    def finish(self, most_seconds):
        while any(job.units for job in self.jobs):
            assert self.now < most_seconds
            self.run(TICK)


def test_tasks_that_fit_fill_every_slot():
    job = Job(node := Node())
    job.submit(64, megabytes=30, seconds=2)
    assert len(job.running) == 16
    node.finish(4 * 2.3)
    assert (job.done, job.stopped, job.templates) == (64, 0, 1)


def test_tasks_that_outgrow_the_node_are_stopped_and_later_ones_wait():
    job = Job(node := Node())
    job.submit(48, megabytes=150, seconds=5)
    node.run(12)
    stopped = job.stopped
    node.finish(100)
    assert 0 < stopped == job.stopped < 16
    assert job.done == 48 and node.peak < 1000


def test_the_youngest_are_stopped():
    job = Job(node := Node())
    job.submit(1, megabytes=600, seconds=20)
    node.run(15)
    first = next(iter(job.running))
    job.submit(1, megabytes=600, seconds=2)
    node.run(2)
    assert job.stopped == 1 and list(job.running) == [first]
    node.finish(30)


def test_a_task_that_is_larger_than_the_node_runs_alone():
    job = Job(node := Node())
    job.submit(3, megabytes=3000, seconds=2)
    node.finish(10)
    assert job.done == 3


def test_tasks_within_their_declared_memory_are_neither_stopped_nor_held_back():
    job = Job(node := Node())
    job.submit(8, megabytes=230, seconds=2, declared=250)
    node.finish(2 * 2.3)
    assert job.stopped == 0 and node.peak > SHED * 1000


def test_other_programs_memory_makes_tasks_wait_but_stops_none():
    job = Job(node := Node())
    job.submit(8, megabytes=30, seconds=2)
    node.available = 0
    node.run(1)
    job.submit(8, megabytes=30, seconds=2)
    assert len(job.running) == 8
    node.finish(60)
    assert job.stopped == 0


def test_tasks_are_stopped_before_a_machine_with_less_than_the_nodes_size_runs_out():
    job = Job(node := Node())
    job.submit(48, megabytes=150, seconds=5)
    while job.units:
        assert node.now < 120
        node.available = max(0, int((880 - node.used()) * MB))
        node.run(TICK)
    assert job.done == 48 and node.peak < 880


def test_one_large_task_is_soon_forgotten():
    job = Job(node := Node())
    job.submit(1, megabytes=800, seconds=1)
    node.finish(2)
    job.submit(400, megabytes=10, seconds=1)
    assert len(job.running) == 1
    node.run(15)
    assert len(job.running) == 16


def test_a_large_task_that_did_not_fill_the_node_holds_back_no_other():
    job = Job(node := Node())
    job.submit(1, megabytes=500, seconds=1)
    node.finish(2)
    job.submit(16, megabytes=10, seconds=1)
    assert len(job.running) == 16


def test_the_template_that_has_been_idle_longest_makes_way():
    node = Node()
    jobs = [Job(node, template=120) for _ in range(5)]
    jobs[0].is_pinned = True
    for job in jobs:
        job.submit(1, megabytes=1, seconds=1)
        node.finish(10)
    assert [bool(job.footprint.template_pid) for job in jobs] == [True, False, False, True, True]


def test_a_job_that_waits_for_a_template_holds_up_no_other_and_gets_one_in_the_end():
    node = Node()
    *busy, late = [Job(node, template=120) for _ in range(4)]
    for job in busy:
        job.submit(10_000, megabytes=1, seconds=1)
    node.run(2)
    late.submit(1, megabytes=1, seconds=1)
    node.run(PATIENCE_SECONDS - 5)
    assert late.done == 0 and node.cores.busy_cores >= 12
    assert node.cores.within_reach(late.tenant) == 0  # So its master takes the unit elsewhere.
    node.run(10)
    assert late.done == 1


def test_one_jobs_huge_template_makes_no_other_wait_for_a_place():
    node = Node(megabytes=4000)
    huge, late = Job(node, template=1000), Job(node)
    huge.submit(1, megabytes=1, seconds=100)
    node.run(1)
    late.submit(1, megabytes=1, seconds=1)
    assert late.running


def test_idle_workers_are_bounded_in_number():
    node = Node(megabytes=100_000, slots=4)
    for job in [Job(node) for _ in range(20)]:
        job.submit(4, megabytes=1, seconds=1)
        node.finish(100)
    assert sum(len(job.footprint.workers) for job in node.jobs) == 2 * 4 + 8


def test_an_account_waits_for_memory_that_another_has_and_then_gets_its_turn():
    node = Node()
    first, second = Job(node.branch()), Job(node.branch())
    first.submit(1000, megabytes=300, seconds=3)
    node.run(20)
    second.submit(1, megabytes=1, seconds=1)
    node.run(8)
    assert second.done == 1
    assert node.peak < 1.2 * 1000 and first.done > 10


def test_an_accounts_idle_processes_make_way_for_another_account():
    node = Node()
    idle, busy = Job(node.branch(), template=500), Job(node.branch())
    idle.submit(1, megabytes=1, seconds=1)
    node.finish(2)
    busy.submit(64, megabytes=35, seconds=2)
    node.finish(2 + 5 * 2.3)
    assert not idle.footprint.template_pid


def test_false_figures_from_a_branch_stop_no_task_within_an_equal_part():
    job = Job(node := Node())
    job.submit(8, megabytes=30, seconds=2)
    node.run(1.9)
    node.budget.others = sum_up([MemoryUse(2**48, 2**48, 2**48)] * 2, node.budget.use())
    node.budget.review(0, node.available)
    assert len(job.running) * 31 + 64 > ADMIT * 1000 / 3 - 31


@pytest.mark.parametrize("accounts", [0, 6])
@pytest.mark.parametrize("seed", range(10))
def test_thirty_uneven_jobs_all_finish_within_the_nodes_memory(seed, accounts):
    chance, node = random.Random(seed), Node(megabytes=4000, slots=64)
    processes = [node, *(node.branch() for _ in range(accounts))]
    for number in range(30):
        job = Job(chance.choice(processes), template=chance.choice([30, 120]))
        for _ in range(2):
            size = min(1000, 10 * chance.paretovariate(0.8))
            job.submit(100 // (number + 2), size, seconds=chance.uniform(4, 10))
        node.run(chance.expovariate(2))
    node.finish(600)
    assert node.peak < 4000
    assert sum(job.stopped for job in node.jobs) < sum(job.done for job in node.jobs) / 2
