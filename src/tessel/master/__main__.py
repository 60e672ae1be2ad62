"""The master as a process: a child of the script, which ends when the script does."""

import asyncio
import contextlib
import gc
import getpass
import resource
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import psutil

from tessel.master.dialer import Dialer
from tessel.master.hosts import Halt, Host
from tessel.master.master import Master, Spool
from tessel.master.observer import Observer
from tessel.master.stderr import StderrRelay
from tessel.store.disk import Disk
from tessel.store.peers import Peers
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tessel.wire import nodes, script
from tessel.wire.background import spawn
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.connection import Connection, adopt, listen
from tessel.wire.framing import Message, ProtocolError
from tessel.wire.head_client import Fenced, HeadClient
from tessel.wire.heads import Member
from tessel.wire.insight import Observe
from tessel.wire.loop import run_and_exit

_TICK_SECONDS = 0.02
_MIN_MAPPED_BYTES = 16 * 2**20
_STOPPING = (Halt, Fenced, ClusterError, ProtocolError, OSError)


class MasterProcess:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._loop = asyncio.get_running_loop()
        self._master: Master | None = None
        self._stderr = StderrRelay()
        self._early: list[script.ToMaster] = []
        self._advancing = self._stopped = False
        self._departures = 0  # The heads' count, when we last made sure of the nodes.
        self._heard_at = 0.0

    async def serve(self, sock: socket.socket) -> None:
        gone = asyncio.Event()

        def opened(connection: Connection) -> None:
            self._script = connection
            connection.on_message, connection.on_close = self._on_script, gone.set

        self._script_socket = sock.dup()
        await adopt(sock, script.ToMaster, opened)
        for number in signal.SIGTERM, signal.SIGHUP:
            self._loop.add_signal_handler(number, gone.set)
        await gone.wait()

    def to_script(self, message: Message) -> None:
        self._script.send(message)

    def append(self, index: int, entry: bytes) -> None:
        async def append() -> None:
            try:
                outdated = await self._heads.append(self._job, index, entry, self._departures)
            except Fenced as error:
                self._on_fenced(error)
                return
            if outdated:
                self._departures = outdated.departures
                self._event(Master.on_outdated)
            else:
                self._event(Master.on_appended)

        self._spawn(append())

    def on_attached(self, host: Host, message: nodes.Attached) -> None:
        self._event(Master.on_attached, host, message)

    def on_node(self, host: Host, message: nodes.FromNode) -> None:
        if isinstance(message, nodes.Stderr):
            self._stderr.write(message.data)
        else:
            self._event(Master.on_node, host, message)
        if self._master and self._master.now > self._heard_at + _TICK_SECONDS:
            self._hear_script()

    def on_lost(self, host: Host) -> None:
        self._event(Master.on_lost, host)

    def _hear_script(self) -> None:
        """Among hundreds of nodes, the script's turn comes too seldom to keep the window deep."""
        self._heard_at = time.monotonic()
        with contextlib.suppress(OSError):  # Nothing to read, or an end that the loop will report.
            self._script.data_received(self._script_socket.recv(2**20, socket.MSG_DONTWAIT))

    def _on_script(self, message: script.ToMaster) -> None:
        if isinstance(message, script.Start):
            self._spawn(self._start(message))
        elif self._master is None:
            self._early.append(message)
        elif isinstance(message, Observe):
            self._event(lambda _: self._observer.on_message(message))
        elif isinstance(message, script.Fence):
            self._spawn(self._fence(message.request))
        elif isinstance(message, script.End):
            self._spawn(self._end(self._master, message))
        else:
            self._event(Master.on_script, message)

    async def _start(self, start: script.Start) -> None:
        cluster, user = Cluster(Path(start.cluster)), getpass.getuser()
        credentials, self._heads = cluster.credentials(), HeadClient(cluster)
        job = self._job = await self._heads.open_job(start.job, user, start.fresh)
        self._departures = job.departures
        entries = await self._heads.read(job.id) if job.length else []
        shelf = Shelf(Disk(self._folder))
        peers = Peers(credentials, on_answer=self._request_advance)
        transfers = Transfers(job.id, shelf, peers)

        def serve_blobs(connection: Connection) -> None:
            connection.on_message = lambda read: transfers.serve(
                read, lambda data: connection.send(nodes.Reply(read.request, data))
            )

        host = await self._heads.local_host()
        _, port = await listen((host, 0), credentials, nodes.Read, serve_blobs)
        spool = Spool((host, port), shelf, transfers)
        # On a thread, so that a long ledger doesn't make us seem dead to the heads.
        master = await asyncio.to_thread(
            Master, job, _consume(entries), start.window, spool, self, time.monotonic()
        )
        self._master, self._observer = master, Observer(master, self.to_script)

        def attach(node: str) -> nodes.Attach:
            next_pack, place = master.writers.next_pack, (socket.gethostname(), str(self._folder))
            return nodes.Attach(job.id, user, job.epoch, start.setup, node, next_pack, place)

        self._dialer = Dialer(
            credentials, attach, self, lambda text: self.to_script(script.Notice(text)), self._stop
        )
        self._heads.seek_grants(user, lambda: master.roster.demand(master.now), self._on_grant)
        self._heads.watch_members(self._on_members)
        self._heads.report_job(job, self._observer.status, self._on_fenced)
        self.to_script(script.Ready(job.id, job.epoch, master.notes, str(self._folder)))
        while self._early:
            self._on_script(self._early.pop(0))
        await self._tick_forever(master, max(start.window // 4, _MIN_MAPPED_BYTES))

    async def _tick_forever(self, master: Master, mapped_limit: int) -> None:
        process, graph = psutil.Process(), master.graph
        tables = graph.tasks, graph.versions, graph.edges, graph.arguments, graph.extents
        baseline = None
        while not self._stopped:
            self._event(Master.tick)
            self._event(lambda _: self._observer.tick())
            mapped = process.memory_info().shared
            if baseline is None or mapped - baseline > mapped_limit:
                for table in *tables, graph.blobs:
                    table.evict()
                baseline = process.memory_info().shared
            await asyncio.sleep(_TICK_SECONDS)

    def _on_members(self, members: list[Member]) -> None:
        self._event(lambda master: master.roster.on_members(members, master.now))
        if not self._stopped:
            self._dialer.on_members(members)

    def _on_grant(self, claims: dict[str, float]) -> None:
        self._dialer.favour(claims)
        self._event(lambda master: master.roster.on_grant(claims, master.now))

    async def _fence(self, request: int) -> None:
        await self._heads.fence(self._job)
        self.to_script(script.Answer(request))

    async def _end(self, master: Master, end: script.End) -> None:
        self._observer.close()
        self.to_script(
            script.Summary(
                master.commits.executed,
                master.graph.skipped,
                master.dispatcher.estimates.total_seconds,
                _peak_memory(),
                master.dispatcher.space.stored_peak_bytes,
            )
        )
        if end.finished and not self._stopped:
            self._stopped = True
            await self._heads.finish(self._job)
            await self._dialer.discard()
        await self._stderr.drain()
        self.to_script(script.Answer(end.request))

    def _event(self, handler: Callable[..., None], *arguments: Any) -> None:
        master = self._master
        if master is None or self._stopped:
            return
        master.now = time.monotonic()
        try:
            handler(master, *arguments)
        except _STOPPING as error:
            self._stop(error)
        if handler is not Master.advance:
            self._request_advance()

    def _request_advance(self) -> None:
        if not self._advancing:
            self._advancing = True
            self._loop.call_soon(self._advance)

    def _advance(self) -> None:
        self._advancing = False
        self._event(Master.advance)

    def _on_fenced(self, error: Fenced) -> None:
        if not self._stopped:  # Or else the heads have only noticed our own end.
            self._stop(error)

    def _stop(self, error: Exception) -> None:
        self._stopped = True
        self.to_script(script.Stopped(str(error)))

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        def finished(task: asyncio.Task[None]) -> None:
            try:
                task.result()
            except _STOPPING as error:
                self._stop(error)

        spawn(work).add_done_callback(finished)


def _consume(entries: list[bytes]) -> Iterator[bytes]:
    """Yield the entries, letting go of each."""
    entries.reverse()
    while entries:
        yield entries.pop()


def _peak_memory() -> int:
    # Not getrusage, whose peak is inherited from the process that forked us.
    status = Path("/proc/self/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


async def main() -> None:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    gc.freeze()
    gc.set_threshold(50_000)  # A batch makes thousands of tuples, and next to no cycles.
    with tempfile.TemporaryDirectory(prefix="tessel-", ignore_cleanup_errors=True) as folder:
        await MasterProcess(Path(folder)).serve(socket.socket(fileno=int(sys.argv[1])))


if __name__ == "__main__":
    run_and_exit(main())
