"""Sharing one node's disk between jobs.

The *reserve* is for each job's oldest task, for tasks that free space, and for repair. A job that
is out of room goes on one task at a time, and so eats into it. Two rules keep that from stopping
the others. The jobs that store most never get the last of the disk. And the rest each have a little
room of their own, however much those take. A store's limit is like a second, smaller disk.
"""

import errno
from dataclasses import dataclass

_RESERVE_PARTS = 4  # One of this many parts of the store.
_MAX_RESERVE_BYTES = 4 * 2**30
_LAST_PARTS, _OWN_PARTS = 4, 8  # Of the reserve.
_OTHERS_PARTS = 4
_PLENTY = 2**62


@dataclass
class Room:
    """The disk when it was last measured, less what has been stored since."""

    common: int = 0  #: Bytes that can be stored before the reserve is touched. May be negative.
    free: int = _PLENTY  #: On the file system.
    reserve: int = 0
    allowed: int = _PLENTY  #: What is left of the store's limit.
    most_stored: int = 0  #: By one job.
    others: int = 0  #: What an account leaves to the others. Only copies of done work may take it.

    def left_for(self, stored_bytes: int) -> int:
        """Return the room of a job that stores this much."""
        if self._is_large(stored_bytes):
            return self.common
        own = self.reserve // _OWN_PARTS - stored_bytes
        return max(self.common, min(own, (min(self.free, self.allowed) - self.others) // 2))

    def take(
        self, stored_bytes: int, size: int, *, tiny: bool, on_disk: bool, is_repair: bool = False
    ) -> None:
        """Give room to a job that stores this much, or raise OSError.

        Tiny outputs get in for longer, since their tasks may free something. A worker's file is
        `on_disk` already, and only has yet to count against the limit.
        """
        free, allowed = self.free - (0 if on_disk else size), self.allowed - size
        last = min(self.reserve, stored_bytes) // (_LAST_PARTS * (2 if tiny else 1))
        last = last if self._is_large(stored_bytes) else 0
        last += 0 if is_repair else self.others
        if allowed < last:
            raise OSError(errno.ENOSPC, "the store has reached its --store-size")
        if last and free < last:
            raise OSError(errno.ENOSPC, "the last of the disk is kept for smaller jobs")
        self.common, self.free, self.allowed = self.common - size, free, allowed

    def leave_to_others(self, own_bytes: int) -> None:
        """Keep an account from a part of the room that the others have left outside the reserve."""
        self.others = max(0, self.common + own_bytes) // _OTHERS_PARTS
        self.common -= self.others

    def _is_large(self, stored_bytes: int) -> bool:
        return 2 * stored_bytes >= self.most_stored


def reserve_of(store_bytes: int) -> int:
    return min(store_bytes // _RESERVE_PARTS, _MAX_RESERVE_BYTES)


def measure_room(total: int, free: int, limit: int, taken: int) -> Room:
    """From a file system's size and free bytes, and a store's limit, or 0, and the bytes in it."""
    reserve = reserve_of(total)
    if not limit:
        return Room(free - reserve, free, reserve)
    common = min(free - reserve, limit - limit // _RESERVE_PARTS - taken)
    return Room(common, free, min(reserve, limit // _RESERVE_PARTS), limit - taken)
