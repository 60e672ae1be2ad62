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
from functools import partial
from pathlib import Path

import msgspec

from tessel.node.node import Node
from tessel.node.room import Room
from tessel.node.session import Session
from tessel.node.workers import WorkerPool
from tessel.store.disk import Disk
from tessel.store.peers import Peers
from tessel.wire.cluster import Cluster
from tessel.wire.connection import Connection, listen
from tessel.wire.durable import sync_path
from tessel.wire.framing import ProtocolError
from tessel.wire.head_client import HeadClient
from tessel.wire.heads import Member
from tessel.wire.loop import run_and_exit
from tessel.wire.nodes import ToNode

STORE_FORMAT = 1
_TICK_SECONDS = 0.1
_RESERVE_PARTS = 4  # One of this many parts of the store.
_MAX_RESERVE_BYTES = 4 * 2**30

log = logging.getLogger(__name__)


class DataDirectory:
    """`packs-FORMAT/JOB/` holds what must last, and `work/` what running tasks have open."""

    def __init__(self, path: Path, store_limit: int) -> None:
        self.path, self._limit = path, store_limit
        self._packs, self._work = path / f"packs-{STORE_FORMAT}", path / "work"
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock = os.open(path, os.O_RDONLY)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SystemExit(f"tessel: another node is using {path}") from None
        for other in set(path.glob("packs-*")) - {self._packs}:
            raise SystemExit(f"tessel: {other} is in a format that this release cannot read")
        shutil.rmtree(self._work, ignore_errors=True)
        self._work.mkdir(exist_ok=True)
        if not self._packs.exists():
            self._packs.mkdir()
            sync_path(path)
            sync_path(path.parent)

    def stored_jobs(self) -> list[str]:
        return [entry.name for entry in self._packs.iterdir() if entry.name.isalnum()]

    def open_disk(self, job: str) -> Disk:
        if not job.isalnum():
            raise ProtocolError(f"{job!r} is not a job's id")
        return Disk(self._packs / job)

    def make_workers(self, session: Session) -> WorkerPool:
        return WorkerPool(session, self._work)

    def after(self, seconds: float, action: Callable[[], None]) -> object:
        return asyncio.get_running_loop().call_later(seconds, action)

    def room(self, stored_bytes: int) -> Room:
        """The reserve is for each job's oldest task, for tasks that free space, and for repair."""
        disk = shutil.disk_usage(self._packs)
        reserve = min(disk.total // _RESERVE_PARTS, _MAX_RESERVE_BYTES)
        room = disk.free - reserve
        if self._limit:
            room = min(room, self._limit - self._limit // _RESERVE_PARTS - stored_bytes)
            reserve = min(reserve, self._limit // _RESERVE_PARTS)
        return Room(room, disk.free, reserve)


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
) -> None:
    """Serve until SIGTERM, then end the process."""
    directory = DataDirectory(data_dir.absolute(), store_limit)
    member = Member(name, machine, (host, port), slots, memory)

    async def serve() -> None:
        stop = asyncio.Event()
        for number in signal.SIGTERM, signal.SIGINT:
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        await serve_node(cluster, member, directory, stop)

    run_and_exit(serve())


async def serve_node(
    cluster: Cluster, member: Member, directory: DataDirectory, stop: asyncio.Event
) -> None:
    """The member's port may be 0, for any free one."""

    def opened(connection: Connection) -> None:
        connection.on_message = partial(node.on_message, connection)
        connection.on_close = partial(node.on_close, connection)

    credentials, (host, _) = cluster.credentials(), member.address
    _, port = await listen(member.address, credentials, ToNode, opened)
    member = msgspec.structs.replace(member, address=(host, port))
    node = Node(member, directory, Peers(credentials))
    HeadClient(cluster).join(member, directory.path, node.status, node.on_finished)
    log.info("node %s has %d slots and listens on %s:%d", member.name, member.cores, host, port)
    while not stop.is_set():
        node.tick(time.monotonic())
        await asyncio.sleep(_TICK_SECONDS)
