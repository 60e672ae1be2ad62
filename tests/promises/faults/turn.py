"""The register of faults, and what each one is given: its draws, claims and targets."""

import contextlib
import random
import signal
import threading
import time

from tests.promises.testbed import await_recovery, send

FAULTS = {}


class NotNow(Exception):
    """There is nothing to harm just now, so the fault is drawn again."""


def fault(weight, *needs):
    """It may need a "testbed", an "isolated" one, "etcd", a "lone head" or "power"."""

    def register(function):
        FAULTS[function.__name__] = function, weight, set(needs)
        return function

    return register


class Claims:
    """All that a fault asks for at once, first come first served."""

    def __init__(self):
        self._changed, self._queue = threading.Condition(), []

    @contextlib.contextmanager
    def hold(self, things):
        claim = list(things)

        def first():
            earlier = self._queue[: [id(one) for one in self._queue].index(id(claim))]
            return not any(thing in other for other in earlier for thing in claim)

        with self._changed:
            self._queue.append(claim)
            self._changed.wait_for(first)
        try:
            yield
        finally:
            with self._changed:
                self._queue = [one for one in self._queue if one is not claim]
                self._changed.notify_all()


class Turn(contextlib.ExitStack):
    """One fault's random draws and claims."""

    def __init__(self, name, seed, load, testbed, claims, longest):
        super().__init__()
        self.name, self.load, self.testbed = name, load, testbed
        self.random, self._claims, self._longest = random.Random(seed), claims, longest

    def claim(self, *things):
        """Call it once, and before `job` or `all_jobs`, so that there can be no deadlock."""
        self.enter_context(self._claims.hold(things))

    def pick(self, choices):
        if not choices:
            raise NotNow
        return self.random.choice(choices)

    def node(self, *others):
        node = self.pick(self.testbed.nodes)
        self.claim(node, *others)
        return node

    def head(self):
        self.claim(*self.testbed.heads)
        return self.pick(self.testbed.heads)

    def job(self):
        """Take a job whose script is running."""
        job = self.pick(self.load.jobs)
        if not job.lock.acquire(timeout=1):
            raise NotNow
        self.callback(job.lock.release)
        if job.over or job.run is None or job.run.harm or job.run.process.poll() is not None:
            raise NotNow
        return job

    def all_jobs(self):
        self.enter_context(self.load.admission)
        for job in self.load.every_job:  # One that is over may still be ending.
            self.enter_context(job.lock)
        jobs = self.load.jobs
        for job in jobs:  # One that is between two runs has records and files too.
            if job.run is None:
                job.start()
        return jobs

    def strike(self, target):
        self.load.history.note("fault", name=self.name, target=str(target))

    def linger(self):
        """Mostly for less time than it takes to be thought dead, and sometimes for more."""
        time.sleep(self._longest * self.random.random() ** 3)

    def pause(self, processes):
        send(processes, signal.SIGSTOP)
        self.linger()
        send(processes, signal.SIGCONT)

    def audit(self, job):
        testbed = self.testbed
        with testbed.disks_mounted:
            return job.ledger.audit([node.disk for node in testbed.nodes], testbed.lost_disks)

    def await_two_copies(self):
        for job in self.load.jobs:

            def repaired(job=job):
                unopened = job.ledger.id is None and not (job.run and job.run.has("sync"))
                return job.over or unopened or self.audit(job)

            await_recovery(repaired, f"two copies of all that {job.name} has done")
