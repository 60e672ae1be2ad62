"""The user's own files as the bytes of large inputs, and of published outputs that the stores lack.

A *lent* extent is a file and a short tail. It is in no store and not in the ledger. Nodes read the
file if they can see it, and ask us otherwise, and either way its checksum says if it has changed.
Then an output is made again by lineage, and an input stops the job. No stored version is freed for
such a file, which is one copy, and the user's to change.
"""

import asyncio
import os
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tessel.core.hosts import Halt
from tessel.core.master import Master
from tessel.core.tables import DONE
from tessel.protocol.ahead import FAR
from tessel.protocol.carrying import Stretch
from tessel.protocol.files import Lend, Loan, Reclaim
from tessel.protocol.nodes import Read, lent_pack
from tessel.protocol.script import Answer
from tessel.protocol.work import Part
from tessel.store import user_files
from tessel.store.layout import Allocator

_REVIEW_SECONDS, _POLL_SECONDS = 0.25, 0.02


class Loans:
    def __init__(self, master: Master, epoch: int, spool: Path, wake: Callable[[], None]) -> None:
        self.wake = wake  #: Has the master act on what has changed.
        self.carried_bytes = 0  #: Read here, to serve or to copy them.
        self._master, self._graph, self._copies = master, master.graph, master.copies
        self._allocator, self._spool = Allocator(lent_pack(epoch)), spool
        self._numbers: dict[int, int] = {}  # Of the extents, by version or blob.
        self._versions: dict[int, int] = {}
        self._at: dict[int, int] = {}  # The numbers again, by offset.
        self._evicted: set[int] = set()
        self._checking: set[int] = set()
        self._review_at = 0.0
        master.ahead.scouts.lend = self.put_far

    def put(self, part: Part, loan: Loan) -> None:
        """Supply the next blob."""
        number = self._add(part)
        self._enter(self._graph.blobs.lend(number), number, loan)

    def put_far(self, part: Part, loan: Loan) -> int:
        """Return a scout's blob. If the file is a private one, no node finds that checksum."""
        number = self._add(part)
        self._enter(blob := self._graph.blobs.lend_far(number), number, loan)
        return blob

    def lend(self, order: Lend) -> None:
        version, loan, graph = order.version, order.loan, self._graph
        if version in self._numbers:
            if loan:
                self._copies.lent[self._numbers[version]] = loan
            else:
                self._forget(version)
        elif loan and version > 0 and graph.versions.references[version]:
            size, checksum = graph.versions.size[version], graph.versions.checksum[version]
            is_done = graph.tasks.state[graph.versions.producer[version]] == DONE
            if checksum and is_done and not graph.versions.extent[version]:
                self._enter(version, number := self._add(Part(size, checksum)), loan)
                graph.versions.extent[version] = number
                graph.extents.references[number] += 1

    async def reclaim(self, order: Reclaim) -> None:
        version, graph = order.version, self._graph
        if version > 0:
            while version in self._numbers and self._is_in_use(version):
                await asyncio.sleep(_POLL_SECONDS)
        elif version in self._numbers and (self._is_in_use(version) or graph.blobs.resuming):
            number, copy = self._numbers[version], f"{self._spool}/lent{version}"
            extent = graph.extents[number]
            try:
                loan = self._copies.lent[number]
                if await asyncio.to_thread(user_files.copy_lent, loan, extent, copy):
                    self.carried_bytes += extent.size
                    graph.blobs.replace(version, Part(extent.size, extent.checksum, path=copy))
                    self._forget(version)
            except OSError:  # TMPDIR has no room for it.
                user_files.remove(copy)
                while self._is_in_use(version):
                    await asyncio.sleep(_POLL_SECONDS)
            user_files.remove(copy)
        self._master.outbox.tell(Answer(order.request))
        self.wake()

    def stretch_for(self, read: Read) -> Stretch | None:
        """Say what to send to a member that can't see a lent extent's file."""
        loan = self._copies.lent.get(self._at.get(read.extent.offset, 0))
        if not (loan and loan.path):
            return None
        self.carried_bytes += read.size
        start = read.position - (read.extent.size - len(loan.tail))  # In the tail.
        tail = loan.tail[max(0, start) : max(0, start + read.size)]
        return Stretch(loan.path, read.position, read.size - len(tail), tail)

    async def check(self, number: int) -> bool:
        """Return whether a file still holds its extent. If not, nothing relies on it any more."""
        graph, lent = self._graph, self._copies.lent
        failures: Counter[int] = Counter()
        while (loan := lent.get(number)) and failures[id(loan)] < 2:  # A move may be on its way.
            if loan.path:
                with suppress(OSError):
                    if await asyncio.to_thread(
                        user_files.copy_lent, loan, graph.extents[number], None
                    ):
                        return True
                failures[id(loan)] += 1
            await asyncio.sleep(_POLL_SECONDS)
        version = self._versions.get(number, 0)
        if version > 0 and graph.versions.extent[version] == number:
            self._forget(version)
            self.wake()
        return False

    def tick(self, now: float, *, is_shared: bool) -> list[int]:
        """Return the extents to `investigate`."""
        if now >= self._review_at:
            self._review_at = now + _REVIEW_SECONDS
            self._evict()
        doubted = self._copies.doubted_loans - self._checking
        self._copies.doubted_loans.clear()
        self._checking |= doubted
        return list(doubted)

    async def investigate(self, number: int) -> None:
        """Somebody could not get a lent extent."""
        is_intact, version = await self.check(number), self._versions.get(number, 0)
        self._checking.remove(number)
        if not is_intact and version < 0 and self._is_in_use(version):
            raise Halt(
                f"{os.fsdecode(self._copies.lent[number].path)} has changed since a call took it as"
                " a ReadFile, and a task has yet to read it. Large inputs are read where they are,"
                " so call tessel.barrier() before another program changes one. Run the same command"
                " to go on with the file as it is now."
            )

    def _add(self, part: Part) -> int:
        """Its one reference is ours for good, so the ledger never hears of it."""
        return self._graph.extents.add(self._allocator.place(part))

    def _enter(self, version: int, number: int, loan: Loan) -> None:
        self._numbers[version], self._versions[number] = number, version
        self._at[self._graph.extents.offset[number]] = number
        self._copies.lent[number] = loan

    def _forget(self, version: int) -> None:
        graph, number = self._graph, self._numbers.pop(version)
        del (
            self._versions[number],
            self._at[graph.extents.offset[number]],
            self._copies.lent[number],
        )
        self._copies.evict(number)
        self._evicted.discard(number)
        if version < 0:
            graph.blobs.forget(version, number)
        elif graph.versions.extent[version] == number:
            is_needed = self._is_in_use(version)
            graph.withdraw(version)
            if is_needed:
                self._master.lineage.need(version)

    def _is_in_use(self, version: int) -> bool:
        """Attempts don't count. One that finds its file changed is only abandoned."""
        graph, attempts = self._graph, self._master.ahead.attempts
        if version < 0:
            return version > -FAR and graph.blobs.count_reads(version) > attempts.reads(version)
        return any(graph.tasks.state[task] < DONE for task in graph.readers(version) if task < FAR)

    def _evict(self) -> None:
        """Nodes give up their copies of a file that has been read, but only once: it may be hot."""
        read = self._copies.read_loans
        read.intersection_update(
            [number for number in read if number in self._versions and number not in self._evicted]
        )
        for number in [number for number in read if not self._is_in_use(self._versions[number])]:
            self._copies.evict(number)
            self._evicted.add(number)
