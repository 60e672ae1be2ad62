"""A node as a process: its data directory, its port and its place in the cluster."""

import asyncio
import fcntl
import logging
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, listen
from tessel.net.head_client import HeadClient
from tessel.net.loop import run_and_exit
from tessel.node.ballast import Ballast
from tessel.node.folders import check_length, clear_work
from tessel.node.node import Node
from tessel.node.room import Room, measure_room
from tessel.node.session import Session
from tessel.node.tails import Tails
from tessel.node.workers import WorkerPool
from tessel.protocol.framing import ProtocolError
from tessel.protocol.heads import Member
from tessel.protocol.nodes import ToNode
from tessel.protocol.peeks import Tail
from tessel.store.disk import Disk
from tessel.store.peers import Peers
from tessel.store.tiers import TieredDisk
from tessel.system import processor
from tessel.system.durable import sync_path
from tessel.system.locks import lock_if_supported, no_locks
from tessel.system.removal import discard_folder

STORE_FORMAT = 1
_TICK_SECONDS = 0.1

log = logging.getLogger(__name__)


class DataDirectory:
    """`packs-FORMAT/JOB/` holds what must last, and `work/` what running tasks have open.

    With `local`, a new folder on a local disk, `work/` is there, and so are first copies.
    """

    def __init__(self, path: Path, store_limit: int, local: Path | None = None) -> None:
        self.path, self._limit, self._local = path, store_limit, local
        self._packs, self.work = path / f"packs-{STORE_FORMAT}", (local or path) / "work"
        check_length(self.work)
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        for other in set(path.glob("packs-*")) - {self._packs}:
            raise SystemExit(f"tessel: {other} is in a format that this release cannot read")
        # A file: NFS keeps a lock on a folder to the machine that took it.
        self._lock = os.open(path / "node.lock", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            if not lock_if_supported(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB):
                raise no_locks(path)
        except BlockingIOError:
            raise SystemExit(f"tessel: another node is using {path}") from None
        clear_work(path / "work", was_a_nodes=self._packs.exists())
        self.work.mkdir(mode=0o700, exist_ok=True)
        if not self._packs.exists():
            self._packs.mkdir(mode=0o700)
            sync_path(path)
            sync_path(path.parent)
        self.ballast = Ballast(path)

    def stored_jobs(self) -> list[str]:
        return [entry.name for entry in self._packs.iterdir() if entry.name.isalnum()]

    def open_disk(self, job: str) -> Disk:
        if not job.isalnum():
            raise ProtocolError(f"{job!r} is not a job's id")
        if self._local:
            return TieredDisk(self._packs / job, self._local / f"packs-{job}")
        return Disk(self._packs / job)

    def make_workers(self, session: Session) -> WorkerPool:
        return WorkerPool(session, self.work)

    def after(self, seconds: float, action: Callable[[], None]) -> object:
        return asyncio.get_running_loop().call_later(seconds, action)

    def room(self, taken_bytes: int) -> Room:
        self.ballast.fit(taken_bytes)
        disk = shutil.disk_usage(self._packs)
        room = measure_room(disk.total, disk.free, self._limit, taken_bytes)
        if self.ballast.is_short:
            room.common = min(room.common, -1)
        return room


def run_node(
    cluster: Cluster,
    name: str,
    data_dir: Path,
    slots: int,
    memory: int,
    host: str,
    port: int = 0,
    machine: str = socket.gethostname(),
    store_limit: int = 0,
    local: Path | None = None,
) -> None:
    """Serve until SIGTERM, then end the process."""
    directory = DataDirectory(data_dir.absolute(), store_limit, local)
    member = Member(name, machine, (host, port), slots, memory, processor=processor.kind())

    async def serve() -> None:
        stop = asyncio.Event()
        for number in signal.SIGTERM, signal.SIGINT:
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        await serve_node(cluster, member, directory, stop)
        if local:
            discard_folder(local)

    run_and_exit(serve())


async def serve_node(
    cluster: Cluster, member: Member, directory: DataDirectory, stop: asyncio.Event
) -> None:
    """The member's port may be 0, for any free one."""

    def opened(connection: Connection) -> None:
        tails = Tails(directory.work)

        def on_message(message: ToNode | Tail) -> None:
            if isinstance(message, Tail):
                connection.send(tails.answer(message))
            else:
                node.on_message(connection, message)

        def on_close() -> None:
            tails.close()
            node.on_close(connection)

        connection.on_message, connection.on_close = on_message, on_close

    credentials, (host, _) = cluster.credentials(), member.address
    peers = Peers(credentials)
    _, port = await listen(member.address, credentials, ToNode | Tail, opened, peers.give)
    member = msgspec.structs.replace(member, address=(host, port))
    node = Node(member, directory, peers)
    HeadClient(cluster).join(member, directory.path, node.status, node.on_finished, node.on_stopped)
    log.info("node %s has %d slots and listens on %s:%d", member.name, member.cores, host, port)
    while not stop.is_set():
        directory.ballast.tick(time.monotonic())
        node.tick(time.monotonic())
        node.scrub()
        await asyncio.sleep(_TICK_SECONDS)
