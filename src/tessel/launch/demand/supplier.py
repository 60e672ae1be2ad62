"""The supervisor's part under `--slurm`: it carries news between Slurm and the job's master."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable

import msgspec

from tessel.launch import processes
from tessel.launch.demand.allocations import Allocations
from tessel.launch.demand.queue import Queue
from tessel.launch.demand.tickets import Tickets
from tessel.launch.supervisor import tell_user
from tessel.net.cluster import Cluster, Supply
from tessel.net.connection import Connection, connect
from tessel.net.head_client import HeadClient
from tessel.protocol.framing import Address, ProtocolError
from tessel.protocol.heads import Overview, Survey
from tessel.protocol.nodes import Reply
from tessel.protocol.supply import Review, Wants
from tessel.system.errors import ClusterError

_ROUND_SECONDS = 0.5
_ANSWER_SECONDS = 3.0


class Supplier:
    def __init__(self, cluster: Cluster, supply: Supply) -> None:
        self._cluster, self._queue, self._tickets = cluster, Queue(cluster), Tickets(cluster)
        self._allocations = Allocations(
            cluster,
            supply,
            self._queue,
            self._tickets,
            self._log,
            is_on_login_machine="SLURM_JOB_ID" not in os.environ,
        )
        self._master: Address | None = None
        self._next_round = 0.0
        cluster.log_file("slurm").parent.mkdir(mode=0o700, exist_ok=True)
        self._tickets.take_over()

    def tend(self, is_free: Callable[[str], bool]) -> set[str]:
        """Call often. Return the nodes that run in allocations, and so must not run here."""
        if time.monotonic() >= self._next_round:
            self._tickets.beat()
            try:
                review = self._allocations.look(time.monotonic())
                self._allocations.act(asyncio.run(self._ask(review)), is_free)
            except OSError as error:  # The file system may be full, or away for a moment.
                self._log(f"cannot tend the allocations: {error}")
            self._next_round = time.monotonic() + _ROUND_SECONDS
        return self._allocations.away

    def close(self) -> None:
        """Give all back, and wait until no node can write to the job's folder."""
        try:
            self._queue.cancel()
        except ClusterError as error:
            tell_user(
                f"the allocations could not be given back ({error}). Each ends by itself once it"
                f" runs, or use `scancel --name={self._queue.name}`"
            )
            return
        processes.await_end(self._cluster, sorted(self._allocations.away))

    async def _ask(self, review: Review) -> Wants | None:
        answer = asyncio.Queue[Reply]()

        def opened(connection: Connection) -> None:
            connection.on_message = answer.put_nowait
            connection.on_close = lambda: answer.put_nowait(Reply(0, None))
            connection.send(review)

        with contextlib.suppress(OSError, ProtocolError):
            async with asyncio.timeout(2 * _ANSWER_SECONDS):
                self._master = self._master or await self._find_master()
                if self._master:
                    line = await connect(self._master, self._cluster.credentials(), Reply, opened)
                    try:
                        data = (await answer.get()).data
                    finally:
                        line.abort(ConnectionError("it has answered"))
                    return msgspec.msgpack.decode(data, type=Wants) if data else None
        return None

    async def _find_master(self) -> Address | None:
        with contextlib.closing(HeadClient(self._cluster)) as heads:
            answers = await heads.ask_all(Survey(nodes=False), _ANSWER_SECONDS)
        views = [v for one in answers.values() if isinstance(one, Overview) for v in one.jobs or ()]
        return next((view.status.address for view in views if view.status), None)

    def _log(self, text: str) -> None:
        path = self._cluster.log_file("slurm")
        with contextlib.suppress(OSError), path.open("a", errors="backslashreplace") as file:
            print(time.strftime("%Y-%m-%d %H:%M:%S"), text, file=file)
