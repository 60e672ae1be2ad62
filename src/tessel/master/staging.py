"""Unpacking done versions of paths on the user's file system, ahead of their turn.

A node that holds the version is asked first. That it shares the file system is proved file by
file: the folder has a random name that the script has made in this run, and this machine must find
the node's file there, whole, and with the folder's owner and group. Otherwise the bytes are
streamed into that folder, and never into TMPDIR.
"""

import asyncio
import heapq
import os
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import compress
from pathlib import Path
from stat import S_ISREG

import msgspec

from tessel.core.columns import gather
from tessel.core.hosts import Host
from tessel.core.master import Master
from tessel.core.tables import DONE
from tessel.master.loans import Loans
from tessel.net.background import spawn
from tessel.protocol.files import STAGED_BYTES, Loan, Small, Stage, Staged
from tessel.protocol.nodes import Extent, Place, patience
from tessel.store import user_files
from tessel.store.disk import Disk
from tessel.store.shelf import Shelf
from tessel.store.transfer import Network, Transfers

_STREAMS = 8  # Each holds a few chunks in memory at most.
_PLACED_BY_A_NODE = 4  # At once.
_LOOKS_A_SECOND = 40_000  # At versions that are not done yet.
_RETRY_SECONDS = 0.2


class Staging:
    def __init__(
        self,
        master: Master,
        loans: Loans,
        job: str,
        network: Network,
    ) -> None:
        self.streamed_bytes = 0
        self._master, self._graph, self._copies = master, master.graph, master.copies
        self._loans, self._job, self._network = loans, job, network
        self._folders: dict[int, bytes] = {}  # By version, for all that are still wanted.
        self._undone: set[int] = set()
        self._ready: list[tuple[bool, int]] = []  # A heap, with those that are due first.
        self._running: set[int] = set()
        self._streams = asyncio.Semaphore(_STREAMS)
        self._sharing: dict[tuple[Host, bytes], bool] = {}
        self._sharers: set[Host] = set()
        self._blind: set[Host] = set()  # They have failed to find a lent file intact.
        self._placing: Counter[Host] = Counter()
        self._look_at = 0.0

    @property
    def is_shared(self) -> bool:
        """Whether any node has proved that it shares a file system with the script."""
        return bool(self._sharers)

    def on_script(self, order: Stage) -> None:
        for version in order.dropped:
            self._folders.pop(version, None)
            self._undone.discard(version)
        for folder, versions in order.new.items():
            self._folders |= dict.fromkeys(versions, folder)
            self._undone.update(versions)
        self._look([version for version in order.due if version in self._folders], is_due=True)

    def tick(self, now: float) -> None:
        if self._undone and now >= self._look_at:
            self._look_at = now + len(self._undone) / _LOOKS_A_SECOND
            self._look(list(self._undone), is_due=False)

    def _look(self, versions: list[int], *, is_due: bool) -> None:
        graph, small = self._graph, []
        states = gather(graph.tasks.state, gather(graph.versions.producer, versions))
        for version in compress(versions, map(DONE.__le__, states)):
            if self._master.order.withholds(graph.versions.producer[version]):
                continue
            self._undone.discard(version)
            if 0 < graph.versions.size[version] < STAGED_BYTES:
                del self._folders[version]
                if graph.tasks.state[graph.versions.producer[version]] == DONE:
                    small.append(version)
            else:
                heapq.heappush(self._ready, (not is_due, version))
        if small:
            self._master.outbox.tell(Small(small))
        self._start()

    def _start(self) -> None:
        room = _STREAMS + _PLACED_BY_A_NODE * len(self._sharers)
        while self._ready and len(self._running) < room:
            _, version = heapq.heappop(self._ready)
            if version in self._folders and version not in self._running:
                self._running.add(version)
                spawn(self._run(version))

    async def _run(self, version: int) -> None:
        staged = None
        while not staged and (folder := self._folders.get(version)):
            try:
                staged = await self._attempt(version, folder)
            except OSError:  # The script will fetch it, and meet the error itself if that lasts.
                staged = Staged(version)
            if not staged:
                await asyncio.sleep(_RETRY_SECONDS)
        self._running.remove(version)
        self._start()
        if staged and self._folders.pop(version, None):
            staged.version = version
            self._master.outbox.tell(staged)
            self._loans.wake()
        elif staged and staged.path and not staged.is_lent:
            await _discard(staged.path)

    async def _attempt(self, version: int, folder: bytes) -> Staged | None:
        """Return None if it is worth another."""
        graph, copies = self._graph, self._copies
        state, number = (
            graph.tasks.state[graph.versions.producer[version]],
            graph.versions.extent[version],
        )
        if state < DONE:
            return None  # Lineage is making it again.
        if state != DONE or not number:
            return Staged(version)
        extent = graph.extents[number]
        if loan := copies.lent.get(number):
            if await self._is_seen_intact(loan, extent) or await self._loans.check(number):
                return Staged(version, loan.path, loan.tail, extent.checksum, is_lent=True)
            return Staged(version)
        if not copies.reachable(number):
            self._master.lineage.await_extent(number, version, time.monotonic())
            return None
        for host in sorted(copies.holders(number), key=self._placing.__getitem__):
            may_share = host.alive and self._sharing.get((host, folder), True)
            if graph.versions.extent[version] != number:
                return None
            if may_share and (staged := await self._ask(host, version, folder)):
                return staged
        async with self._streams:
            if graph.versions.extent[version] != number or version not in self._folders:
                return None
            return await self._stream(number, folder)

    async def _is_seen_intact(self, loan: Loan, extent: Extent) -> bool:
        """Have a node check an earlier run's file, which lies in the job's undo store."""
        hosts = [host for host in self._copies.hosts.values() if host not in self._blind]
        if not hosts:
            return False
        host = min(hosts, key=self._placing.__getitem__)
        is_intact = bool(await self._order(host, Place(0, self._job, extent, b"", loan)))
        (self._sharers if is_intact else self._blind).add(host)
        return is_intact

    async def _order(self, host: Host, order: Place) -> bytes | None:
        reply: asyncio.Future[bytes | None] = asyncio.Future()
        self._network.ask(host.member.address, order, reply.set_result)
        ahead = self._placing[host] = self._placing[host] + 1
        size = order.extent.size + sum(want.extent.size for want in order.bases)
        await asyncio.wait([reply], timeout=patience(ahead * size))
        self._placing[host] -= 1
        return reply.result() if reply.done() else b""

    async def _ask(self, host: Host, version: int, folder: bytes) -> Staged | None:
        extents, versions = self._graph.extents, self._graph.versions
        number, *bases = extents.with_bases(versions.extent[version])
        order = Place(0, self._job, extents[number], _new_name(folder))
        order.bases = [self._copies.want(base, host) for base in bases]
        data = await self._order(host, order)
        staged = msgspec.msgpack.decode(data, type=Staged) if data else None
        size = versions.size[version] - len(staged.tail) if staged else 0
        if staged is not None and await asyncio.to_thread(_is_here, order.path, size):
            self._sharing[host, folder] = True
            self._sharers.add(host)
            return staged
        if data is not None:
            self._sharing[host, folder] = False
        if staged:  # It may be in an overlay, which only that node sees.
            withdrawal = msgspec.structs.replace(order, is_withdrawn=True)
            self._network.ask(host.member.address, withdrawal, lambda _: None)
        await _discard(order.path)
        return None

    async def _stream(self, number: int, folder: bytes) -> Staged | None:
        """The extent goes into a store of its own, whose file then becomes the user's."""
        store, path = _new_name(folder), _new_name(folder)
        numbers, staged = self._graph.extents.with_bases(number), None
        wants = [self._copies.want(each, None) for each in numbers]
        missing: asyncio.Future[list[Extent]] = asyncio.Future()
        try:
            transfers = Transfers(self._job, Shelf(Disk(Path(os.fsdecode(store)))), self._network)
            transfers.gather(wants, missing.set_result)
            if not await missing:
                self.streamed_bytes += sum(want.extent.size for want in wants)
                where = [(want.extent, *transfers.locate(want.extent)) for want in wants]
                unpack = partial(user_files.unpack, is_spare=True)
                staged = await asyncio.to_thread(unpack, where, os.fsdecode(path))
            elif transfers.write_error:
                raise transfers.write_error
            else:
                for each, want in zip(numbers, wants, strict=True):
                    if want.extent in missing.result():
                        self._copies.doubt(each)
        finally:
            await _discard(store, *([] if staged else [path]))
        return staged


def _new_name(folder: bytes) -> bytes:
    return b"%s/%s" % (folder, os.urandom(12).hex().encode())


def _is_here(path: bytes, size: int) -> bool:
    """Whether a node's work can be seen from here, and is as the script's own would be."""
    try:
        found, folder = os.lstat(path), os.lstat(os.path.dirname(path))
    except OSError:
        return False
    is_whole = found.st_size == size or not S_ISREG(found.st_mode)
    return is_whole and (found.st_uid, found.st_gid) == (folder.st_uid, folder.st_gid)


async def _discard(*paths: bytes) -> None:
    for path in paths:
        with suppress(OSError):  # Its folder goes at the end of the run.
            await asyncio.to_thread(user_files.remove, os.fsdecode(path))
