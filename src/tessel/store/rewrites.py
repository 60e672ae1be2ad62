"""Giving back dead pages where holes cannot be punched, as on NFS before 4.2 and older Lustre.

They still leave a gap where nothing was written. So a log that is mostly dead is copied
sparsely, with each live extent at its own offset, and the copy takes the log's name.
"""

import contextlib
import os
from collections.abc import Callable, Iterable
from functools import partial

from tessel.protocol.nodes import Extent
from tessel.store.disk import Disk
from tessel.system.durable import sync_path

SLACK_BYTES = 2**20  # Of dead pages, in each log.

#: Returns all that a pack holds, or None if that is not known.
Contents = Callable[[int], Iterable[Extent] | None]


class Rewrites:
    def __init__(self, disk: Disk, contents: Contents) -> None:
        self._disk, self._contents = disk, contents
        self._patience: dict[int, int] = {}  # Bytes that must die before a pack's next look.
        self._busy = False
        self._pack: int | None = None  # Whose copy is being made, and is still wanted.

    def review(self) -> None:
        for pack, dead in dict(self._disk.unpunched).items():  # A thread adds to it.
            if not self._busy and dead >= self._patience.get(pack, SLACK_BYTES):
                self._consider(pack)

    def abandon(self, pack: int) -> None:
        """The pack is gone, or some of its bytes are in doubt."""
        self._patience.pop(pack, None)
        if self._pack == pack:
            self._pack = None

    def _consider(self, pack: int) -> None:
        if (live := self._in_log(pack)) is None:
            return
        del self._disk.unpunched[pack]
        size, log = sum(extent.size for extent in live), self._disk.log(pack)
        self._patience[pack] = max(SLACK_BYTES, size // 2)
        if os.path.exists(log) and os.stat(log).st_blocks * 512 >= 2 * size + SLACK_BYTES:
            self._busy, self._pack, draft = True, pack, self._disk.draft(pack)
            finish = partial(self._finish, pack, live, draft)
            self._disk.in_background(partial(_copy, log, live, draft, os.O_CREAT), finish)

    def _finish(self, pack: int, copied: set[Extent], draft: str, is_whole: bool) -> None:
        """Add what has come meanwhile. All in one turn, so that nothing more can."""
        live, log = self._in_log(pack) if self._pack == pack else None, self._disk.log(pack)
        self._busy, self._pack = False, None
        if is_whole and live is not None and _copy(log, live - copied, draft, 0):
            os.rename(draft, log)
            sync_path(os.path.dirname(log), data_only=True)
        else:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(draft)

    def _in_log(self, pack: int) -> set[Extent] | None:
        extents, log = self._contents(pack), self._disk.log(pack)
        return None if extents is None else {e for e in extents if self._disk.locate(e)[0] == log}


def _copy(log: str, extents: set[Extent], draft: str, flags: int) -> bool:
    """Return whether the draft has the extents, durably. The disk may be full."""
    try:
        with (
            open(log, "rb", buffering=0) as source,
            open(os.open(draft, os.O_WRONLY | flags, 0o600), "wb") as target,
        ):
            for extent in sorted(extents, key=lambda extent: extent.offset):
                target.seek(extent.offset)
                target.write(os.pread(source.fileno(), extent.size, extent.offset))
            target.flush()
            os.fdatasync(target.fileno())
    except OSError:
        return False
    return True
