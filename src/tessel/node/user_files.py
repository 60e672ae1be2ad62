"""The user's own files, on a node that may share the script's file system.

Nothing is assumed about that. An input counts only if it has its checksum. An output goes into a
folder with a random name that the script has made in this run, and the master then looks for it.
A node that has been given up on can at worst add to that folder, until it is removed.
"""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec

from tessel.net.background import spawn
from tessel.protocol.files import Loan
from tessel.protocol.nodes import Extent, Place, Want, patience
from tessel.protocol.work import Part
from tessel.store import user_files
from tessel.store.shelf import Shelf
from tessel.store.transfer import Answer, Transfers

T = TypeVar("T")

# Their own, since a file system that hangs must not hold up the store.
_placers, _readers = ThreadPoolExecutor(4), ThreadPoolExecutor(4)


class UserFiles:
    def __init__(self, shelf: Shelf, transfers: Transfers) -> None:
        self._shelf, self._transfers = shelf, transfers
        self._reading: dict[Extent, asyncio.Task[None]] = {}
        self._turns = asyncio.Semaphore(4)
        self._has_hung = False

    def gather(self, wants: list[Want], done: Callable[[list[Extent]], None]) -> None:
        """Do as `Transfers.gather` does, but first try the files that stand for extents."""
        reads = []
        for want in wants:
            if want.loan and want.extent not in self._shelf and not self._has_hung:
                if want.extent not in self._reading:
                    self._reading[want.extent] = spawn(self._read(want.loan, want.extent))
                reads.append(self._reading[want.extent])
        if reads:
            asyncio.gather(*reads).add_done_callback(lambda _: self._transfers.gather(wants, done))
        else:
            self._transfers.gather(wants, done)

    def place(self, order: Place, answer: Answer) -> None:
        """Answer with a Staged; with no bytes if it can't be done here; or else with None."""

        wants = [Want(order.extent, []), *order.bases]

        async def place(missing: list[Extent]) -> None:
            data = None
            if not missing:
                where = [(want.extent, *self._transfers.locate(want.extent)) for want in wants]
                data = await _run(_placers, lambda: _place(where, order))
            answer(data)

        def gathered(missing: list[Extent]) -> None:
            spawn(place(missing))

        async def check(loan: Loan) -> None:
            is_intact = False
            with suppress(OSError):
                is_intact = await _run(
                    _placers, partial(user_files.copy_lent, loan, order.extent, None)
                )
            answer(b"1" * is_intact)

        if order.loan:
            spawn(check(order.loan))
        elif order.is_withdrawn:
            _placers.submit(user_files.remove, os.fsdecode(order.path))
            answer(b"")
        else:
            self._transfers.gather(wants, gathered)

    async def _read(self, loan: Loan, extent: Extent) -> None:
        copy = f"{self._shelf.disk.locate(extent)[0]}.{os.urandom(8).hex()}"
        async with self._turns:
            with suppress(OSError):  # The transfer will meet a full disk too, and report it.
                try:
                    if not self._has_hung and extent not in self._transfers.arriving(extent.pack):
                        async with asyncio.timeout(patience(extent.size)):
                            if await _run(
                                _readers, lambda: user_files.copy_lent(loan, extent, copy)
                            ):
                                self._shelf.add(
                                    extent, Part(extent.size, extent.checksum, path=copy)
                                )
                except TimeoutError:
                    self._has_hung = True
                finally:
                    user_files.remove(copy)
        del self._reading[extent]


def _run(pool: ThreadPoolExecutor, work: Callable[[], T]) -> asyncio.Future[T]:
    return asyncio.get_running_loop().run_in_executor(pool, work)


def _place(extents: list[tuple[Extent, str, int]], order: Place) -> bytes | None:
    path = os.fsdecode(order.path)
    try:
        if os.stat(os.path.dirname(path)).st_uid != os.geteuid():
            return b""
        staged = user_files.unpack(extents, path, is_spare=False)
    except OSError as error:
        with suppress(OSError):
            user_files.remove(path)
        return None if any(error.filename == file for _, file, _ in extents) else b""
    return msgspec.msgpack.encode(staged) if staged else None
