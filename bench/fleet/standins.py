"""Many nodes in one process, for more slots than one machine has processes.

Nodes, sockets, TLS and stores are real, and so are the tasks and their answers. But the nodes of a
process share one worker for each job. A task doesn't sleep there: it notes the time that it owes in
a file, and its node keeps the slot taken, and the outcome back, for that long.

Arguments: the cluster, the folder of those files, a node's slots, and the nodes' names.
"""

import asyncio
import sys
from collections import deque
from functools import partial
from pathlib import Path

import msgspec

from tessel.net.cluster import Cluster
from tessel.net.loop import run_and_exit
from tessel.node.directory import DataDirectory
from tessel.node.main import serve_node
from tessel.node.workers import WorkerPool
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Returned
from tessel.protocol.work import Body, Finished

CLUSTER, OWED, SLOTS, NAMES = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]


class SharedWorker:
    """To its pool, this is the session."""

    is_claimed = has_ended = False
    holds_outcomes = has_units = True  # Its nodes may, so the pool keeps its template.

    def __init__(self, session, folder):
        self.attach, self.line, self.users = session.attach, session.line, 0
        self.pool, self.defined = WorkerPool(self, folder), {}
        self._queue, self._calls = deque(), deque()

    def start(self, workers, unit, kind, work):
        self._queue.append((workers, unit, kind, work))
        if len(self._queue) == 1:
            self._start_next()

    def drop(self, workers, unit):
        """Its inputs may now be deleted. If it has begun, it goes on, and may end with Corrupt."""
        for waiting in list(self._queue)[1:]:
            if waiting[:2] == (workers, unit):
                self._queue.remove(waiting)

    def on_text(self, pipe, text):
        sys.stderr.buffer.write(text)
        asyncio.get_running_loop().call_soon(self.pool.on_shown, pipe)

    def on_worker(self, _, news):
        workers, unit, _, _ = self._queue[0]
        delay = 0.0
        if isinstance(news, Finished):
            outcome, file = news.outcome, OWED / str(news.outcome.pid)
            owed = deque(file.read_text().splitlines(True) if file.exists() else [])
            for place in range(len(outcome.seconds)):
                name = self.defined[self._calls.popleft().kind].name
                if owed and owed[0].split()[0] == name:
                    delay += (seconds := float(owed.popleft().split()[1]))
                    outcome.seconds[place] += seconds
            if delay:
                file.write_text("".join(owed))
            outcome.busy_seconds += delay
            outcome.ended += delay
            if outcome.continuing:
                workers.report(unit, news)
                return
        elif isinstance(news, Returned):
            news.unit = unit
        asyncio.get_running_loop().call_later(delay, workers.report, unit, news)
        self._queue.popleft()
        if self._queue:
            self._start_next()

    def _start_next(self):
        _, _, kind, work = self._queue[0]
        self._calls = deque(msgspec.msgpack.decode(work.body, type=Body).calls)
        self.pool.start(0, kind, work)


class Workers:
    shared = {}  # noqa: RUF012 (by run)

    def __init__(self, session, folder):
        self._session, self._units = session, set()
        self._run = session.attach.job, session.attach.epoch
        if self._run not in self.shared:
            self.shared[self._run] = SharedWorker(session, folder)
        self._worker = self.shared[self._run]
        self._worker.users += 1

    def define(self, definition):
        if definition.number not in self._worker.defined:
            self._worker.defined[definition.number] = definition.kind
            self._worker.pool.define(definition)

    def start(self, unit, kind, work):
        self._units.add(unit)
        self._worker.start(self, unit, kind, work)

    def report(self, unit, news):
        if unit in self._units:
            self._session.on_worker(unit, news)

    def feed(self, unit, feed):
        raise NotImplementedError("the lanes of a crew cannot share a worker")

    def on_permit(self):
        self._worker.pool.on_permit()

    def fence(self, unit):
        return False

    def has_used_files(self, unit):
        return True

    def unfence(self, unit):
        pass

    def discard_remains(self, unit):
        pass

    def take_last_look(self, look):
        self._session.line.send(look)  # These scripts' tasks leave no helpers.

    def skip_unshown(self):
        pass

    def end_idle(self):
        pass

    def kill(self, unit):
        self._units.remove(unit)
        self._worker.drop(self, unit)

    def close(self):
        self._units.clear()
        self._worker.users -= 1
        if not self._worker.users:
            self.shared.pop(self._run).pool.close()


async def serve(name):
    directory = DataDirectory(CLUSTER / "data" / name, 0)
    directory.make_workers = partial(Workers, folder=directory.path / "work")
    member = Member(name, name, ("127.0.0.1", 0), SLOTS, SLOTS * 2**32)
    await asyncio.sleep(hash(name) % 100 / 1000)  # So that they don't all tick together.
    await serve_node(Cluster(CLUSTER), member, directory, asyncio.Event())


async def main():
    await asyncio.gather(*map(serve, NAMES))


run_and_exit(main())
