"""One job's data on this node. It outlives the job's masters, and serves peers without one."""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from tessel.store.disk import Disk
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.store.transfer import Answer, Network, Transfers
from tessel.wire.nodes import Extent, Free, Held, Hold, Keep, Want, pack_epoch, pack_number
from tessel.wire.work import LARGE_BYTES, Part


class JobData:
    def __init__(self, job: str, disk: Disk, network: Network) -> None:
        self.id = job
        self.shelf = Shelf(disk)
        self.transfers = Transfers(job, self.shelf, network)
        self.epoch, self.position = disk.load_mark()
        self.released = False  #: A caretaker has found that the ledger needs none of it.
        self.next_pack = 0  #: From the latest Attach.
        # Packs that a master has settled. A writer that it gave up on may still be sending.
        self._sealed: set[int] = set()

    def obey(self, epoch: int, position: int) -> None:
        """Remember how far the job's records had got, so that older ones can be recognised."""
        if epoch > self.epoch or position > self.position:
            self.epoch, self.position = max(epoch, self.epoch), max(position, self.position)
            self.shelf.disk.save_mark(self.epoch, self.position)

    def borrow_blobs(self, epoch: int, folder: Path) -> None:
        """Use the master's own files, unless they are another user's or in another container."""
        if os.access(folder, os.R_OK | os.X_OK):
            with suppress(OSError):  # The master may have ended, and be removing the folder.
                self.transfers.borrow(pack_number(epoch, 0), Disk(folder))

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
            answer(Held(order.pack, [extent.offset for extent in missing]))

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
            self.shelf.disk.sync(
                here, lambda: done([e for e in extents if e not in here or e not in self.shelf])
            )

        self.transfers.gather(wants, gathered, urgent=urgent)

    def _sync_early(self, extent: Extent, missing: list[Extent]) -> None:
        """Keep the disk busy while the rest of a round arrives."""
        if not missing:
            self.shelf.disk.sync([extent], lambda: None)
