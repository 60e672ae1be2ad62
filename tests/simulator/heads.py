"""The real records, on a store in memory, behind a network that delays and repeats requests."""

import itertools
from unittest import mock

from tessel.protocol.heads import ANYONE, Fenced, OpenJob
from tessel.records.jobs import Jobs


class MemoryStore:
    def __init__(self):
        self.data = {}

    async def get(self, *keys):
        return [self.data.get(key) for key in keys]

    async def scan(self, span, limit=0):
        keys = [key for key in sorted(self.data) if span[0] <= key < span[1]]
        return {key: self.data[key] for key in keys[: limit or None]}

    async def commit(self, expect, put, delete=()):
        if any(self.data.get(key) != value for key, value in expect.items()):
            return False
        for span in delete:
            for key in await self.scan(span):
                del self.data[key]
        self.data.update(put)
        return True


def _finish(coroutine):
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("nothing here waits")


class Heads:
    def __init__(self, world):
        self.down = False
        self.are_old = False  # They lack entries that a master was told of.
        self.store = MemoryStore()
        self.jobs = Jobs(self.store)
        self._world, self._notices = world, itertools.count(1)

    def open(self, name):
        seen = _finish(self.jobs.find(name, "user"))
        token = self._world.random.randbytes(8)
        request = OpenJob(name=name, user="user", fresh=False, token=token, seen=seen)
        with mock.patch("os.urandom", lambda _: token * 2):  # A job's id seeds its master's draws.
            return _finish(self.jobs.open(request))

    def read(self, job_id):
        entries, length = _finish(self.jobs.read(job_id, 0))
        while len(entries) < length:
            entries += _finish(self.jobs.read(job_id, len(entries)))[0]
        return entries

    def count_departure(self, name):
        _finish(self.jobs.count_departures([name]))

    def notice_departure(self, name, drive):
        """Now and then the head that notices has just started, and cannot say who has left."""
        self.count_departure(name if next(self._notices) % 5 else ANYONE)
        for checker in self._world.checkers:
            checker.noticed(drive)

    def append(self, process, job, request, answered):
        """A request that is under way lands even if its sender has died since."""
        world, (index, entry, _) = self._world, request

        def land(answer):
            if self.down:
                if answer:
                    process.after(0.3, lambda: self.append(process, job, request, answered))
                return
            before = _finish(self.jobs._store.get(f"ledger/{job.id}/{index:012}"))
            try:
                news = _finish(self.jobs.append(job, *request))
            except Fenced as error:
                process.after(world.latency(process), lambda error=error: process.stop(error))
                return
            if before != [entry] and not (news and news.is_refusal):
                assert not self.are_old, "a job went on from records that are out of date"
                process.world.checker.appended(job, entry)
            if answer:
                process.after(world.latency(process), lambda: answered(news))

        world.clock.after(2 * world.latency(process), lambda: land(True))
        if world.random.random() < 0.05:  # A copy, sent to another head, arrives much later.
            world.clock.after(world.random.uniform(0, 3), lambda: land(False))
