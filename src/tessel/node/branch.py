"""A branch as a process; see `tessel.node.branches`."""

import asyncio
import itertools
import logging
import os
import select
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from tessel.launch.accounts import begin_as_account
from tessel.net.background import spawn
from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, adopt, welcome
from tessel.net.loop import run_and_exit
from tessel.node.directory import DataDirectory
from tessel.node.node import Node
from tessel.node.serving import TICK_SECONDS, ToAnyNode, answer, tick
from tessel.node.shared_cores import BorrowedCores
from tessel.protocol import branches as wire
from tessel.protocol.framing import ProtocolError
from tessel.protocol.heads import JobsEnded, Member, RunsCancelled
from tessel.protocol.nodes import Attach
from tessel.store.peers import Peers

_TICKS_A_REPORT, _UNHEARD_TICKS = 3, 10


class Branch:
    def __init__(self, cluster: Cluster, member: Member, directory: DataDirectory) -> None:
        credential = cluster.settings().credential
        assert credential is not None
        self._is_revoked = credential.admission.is_revoked
        self._credentials, self._member, self._directory = cluster.credentials(), member, directory
        self._unheard_ticks = 0

    async def serve(self, line: socket.socket, door: socket.socket) -> None:
        watch = select.poll()
        watch.register(watched := line.dup(), select.POLLIN)
        connection = await adopt(line, wire.ToBranch, self._opened)
        asyncio.get_running_loop().add_reader(door, self._on_door, door)
        with watched:
            for count in itertools.takewhile(lambda _: not connection.closed, itertools.count()):
                tick(self._node, self._directory)
                if not count % _TICKS_A_REPORT:
                    connection.send(self._report())
                connection.send(self._directory.budget.use())
                self._unheard_ticks += 1
                # While the node is paused, nothing can start here. Silence tells the masters so.
                if self._unheard_ticks > _UNHEARD_TICKS:
                    watch.poll()
                await asyncio.sleep(TICK_SECONDS)

    def _opened(self, connection: Connection) -> None:
        self._peers = Peers(self._credentials)
        self._cores = BorrowedCores(self._member, connection.send)
        self._cores.now = time.monotonic()
        self._node = Node(self._member, self._directory, self._peers, self._cores)
        connection.on_message = self._on_node

    def _on_node(self, message: wire.ToBranch) -> None:
        self._unheard_ticks = 0
        match message:
            case wire.Started(booking, devices):
                self._cores.on_started(booking, devices)
            case wire.Standing():
                self._cores.standing = message
                self._directory.others_bytes = message.others_bytes
                self._directory.others_most = message.most_stored
                self._directory.budget.others = message.others_memory
            case JobsEnded(ids):
                self._node.on_finished(ids)
            case RunsCancelled(epochs):
                self._node.on_stopped(epochs)

    def _report(self) -> wire.Report:
        status = self._node.status()
        figures = status.stored_bytes, status.sent_bytes, status.jobs, status.orphaned
        return wire.Report(*figures, self._directory.taken_bytes, self._cores.awaited_cores())

    def _on_door(self, door: socket.socket) -> None:
        packet, descriptors, _, _ = socket.recv_fds(door, 1, 1)
        if not packet:
            os._exit(0)
        for descriptor in descriptors:
            spawn(self._welcome(socket.socket(fileno=descriptor)))

    async def _welcome(self, sock: socket.socket) -> None:
        with sock, suppress(OSError):
            sock.setblocking(False)
            await welcome(sock, self._credentials, ToAnyNode, self._answer, self._peers.give)

    def _answer(self, connection: Connection) -> None:
        answer(self._node, self._directory, connection)
        if self._is_revoked:
            connection.on_message = partial(self._refuse_masters, connection.on_message)

    @staticmethod
    def _refuse_masters(take: Callable[[ToAnyNode], None], message: ToAnyNode) -> None:
        if isinstance(message, Attach) and message.setup is not None:
            raise ProtocolError("the account's credential has been revoked")
        take(message)


def main() -> None:
    cluster, words = begin_as_account()
    line, door = (socket.socket(fileno=int(word)) for word in words)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    given = msgspec.msgpack.decode(door.recv(wire.MAX_PACKET_BYTES), type=wire.Assignment)
    local = Path(os.fsdecode(given.local)) if given.local else None
    try:
        directory = DataDirectory(Path(os.fsdecode(given.folder)), given.store_limit, local)
    except PermissionError as error:
        sys.exit(f"the account cannot reach {error.filename}; `chmod o+x` the folders above that")
    directory.is_shared = True
    directory.limit_memory(given.member.memory, given.member.cores)
    if not os.access(os.environ.get("HOME", ""), os.W_OK):  # A killed task's files go there.
        os.environ.setdefault("TESSEL_HOME", str(directory.path / "home"))
    run_and_exit(Branch(cluster, given.member, directory).serve(line, door))


if __name__ == "__main__":
    main()
