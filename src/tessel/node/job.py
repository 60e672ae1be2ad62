"""One job's data on this node. It outlives the job's masters, and serves peers without one."""

import math
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tessel.node.user_files import UserFiles
from tessel.protocol.nodes import (
    Extent,
    Free,
    Held,
    Hold,
    Keep,
    Position,
    Want,
    pack_epoch,
    pack_number,
)
from tessel.protocol.work import LARGE_BYTES, Part
from tessel.store.disk import Disk
from tessel.store.files import PackFiles
from tessel.store.mark import Mark
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.store.transfer import Answer, Network, Transfers

_MARK_SYNC_SECONDS = 1.0


class JobData:
    def __init__(self, job: str, disk: Disk, network: Network) -> None:
        self.id = job
        self.shelf = Shelf(disk)
        self.transfers = Transfers(job, self.shelf, network)
        self.user_files = UserFiles(self.shelf, self.transfers)
        self.epoch, self.position = disk.load_mark()
        self._mark_is_synced, self._may_sync_mark_at = True, 0.0
        self.released = False  #: A caretaker has found that the ledger needs none of it.
        self.next_pack = 0  #: From the latest Attach.
        self.held: set[int] = set()  #: Packs that a master or a caretaker has told it to hold.
        # Packs that a master has settled. A writer that it gave up on may still be sending.
        self._sealed: set[int] = set()

    @property
    def disk_bytes(self) -> int:
        return self.shelf.disk_bytes + self.transfers.partial_bytes

    def obey(self, epoch: int, position: Position) -> None:
        """Remember how far the job's records had got, so that older ones can be recognised."""
        if epoch > self.epoch or position.length > self.position.length:
            self.epoch = max(epoch, self.epoch)
            self.position = position if position.length > self.position.length else self.position
            self.shelf.disk.save_mark(Mark(self.epoch, self.position))
            self._mark_is_synced = False

    def tick(self, now: float) -> None:
        self.transfers.tick(now)
        self.shelf.reclaim()
        if not self._mark_is_synced and now >= self._may_sync_mark_at:
            self._mark_is_synced, self._may_sync_mark_at = True, math.inf
            self.shelf.disk.sync_mark(partial(self._on_mark_synced, now))

    def borrow_blobs(self, epoch: int, folder: Path) -> None:
        """Use the master's own files, unless they are another user's or in another container."""
        if os.access(folder, os.R_OK | os.X_OK):
            self.transfers.borrow(pack_number(epoch, 0), PackFiles(folder))

    def free(self, order: Free) -> None:
        self.obey(self.epoch, order.position)
        self._sealed.update(order.packs)
        self.transfers.free(order.extents, order.packs)

    def packs(self) -> list[int]:
        return sorted(self.shelf.packs() | self.transfers.packs())

    def vacate(self, epoch: int) -> None:
        self.transfers.free([], [pack for pack in self.packs() if pack_epoch(pack) <= epoch])

    def keep(self, request: Keep, answer: Answer) -> None:
        """Mirror a round of another node's outcomes."""
        pack = request.extents[0].pack
        if pack in self._sealed or pack < max(self.next_pack, pack_number(self.epoch, 0)):
            answer(None)
            return
        self.shelf.disk.keep(pack)
        try:
            for extent, data in zip(request.extents, request.data, strict=True):
                if data is not None and checksum(data) == extent.checksum:
                    self.shelf.add(extent, Part(extent.size, extent.checksum, data))
        except OSError as error:
            self.transfers.write_error = error
            answer(None)
            return
        wants = [Want(extent, [request.writer]) for extent in request.extents]
        for want in [want for want in wants if want.extent.size >= LARGE_BYTES][:-1]:
            self.transfers.gather([want], partial(self._sync_early, want.extent))
        self._make_durable(wants, lambda missing: answer(None if missing else b""), urgent=True)

    def hold(self, order: Hold, answer: Callable[[Held], None], *, trim: bool) -> None:
        def finish(missing: list[Extent]) -> None:
            may_return = not self.shelf.disk.unreadable.isdisjoint(missing)
            error = self.transfers.write_error if missing and order.sources else None
            offsets = [extent.offset for extent in missing]
            answer(Held(order.pack, offsets, may_return, str(error or "")))

        self.shelf.disk.keep(order.pack)
        self.held.add(order.pack)
        for extent in order.doubted:
            self.shelf.doubt(extent)
        if trim:
            self._sealed.add(order.pack)
            here = self.shelf.extents(order.pack) | self.transfers.arriving(order.pack)
            self.transfers.free(list(here.difference(order.extents)), [])
        wants = [Want(extent, order.sources) for extent in order.extents]
        self._make_durable(wants, finish, urgent=False, account=order.pack if trim else None)

    def _make_durable(
        self,
        wants: list[Want],
        done: Callable[[list[Extent]], None],
        *,
        urgent: bool,
        account: int | None = None,
    ) -> None:
        extents = [want.extent for want in wants]

        def gathered(_: list[Extent]) -> None:
            if account is not None:
                self.shelf.account_for(account, self.transfers.arriving(account))
            # Only what was here before the sync, and is still here after it, counts.
            here = {extent for extent in extents if extent in self.shelf}
            self.shelf.disk.sync(here, partial(synced, here))

        def synced(here: set[Extent]) -> None:
            lasts = self.shelf.disk.lasts
            done([e for e in extents if not (e in here and e in self.shelf and lasts(e))])

        self.transfers.gather(wants, gathered, urgent=urgent)

    def _on_mark_synced(self, now: float) -> None:
        self._may_sync_mark_at = now + _MARK_SYNC_SECONDS

    def _sync_early(self, extent: Extent, missing: list[Extent]) -> None:
        """Keep the disk busy while the rest of a round arrives."""
        if not missing:
            self.shelf.disk.sync([extent], lambda: None)
