"""Sharing one node's disk between jobs.

A job that is out of room goes on one task at a time, and so eats into the reserve. Two rules keep
that from stopping the others. The jobs that store most never get the last of the disk. And the
rest each have a little room of their own, however much those take.
"""

from dataclasses import dataclass

_LAST_PARTS, _OWN_PARTS = 4, 8  # Of the reserve.


@dataclass(frozen=True)
class Room:
    """The disk at one moment."""

    common: int = 0  #: Bytes that can be stored before the reserve is touched. May be negative.
    free: int = 0  #: On the file system.
    reserve: int = 0
    most_stored: int = 0  #: By one job.

    def left_for(self, stored_bytes: int) -> int:
        """Return the room of a job that stores this much."""
        if self._is_large(stored_bytes):
            return self.common
        own = self.reserve // _OWN_PARTS - stored_bytes
        return max(self.common, min(own, self.free // 2))

    def admits(self, stored_bytes: int, size: int, *, tiny: bool) -> bool:
        """Tiny outputs get in for longer, since their tasks may free something."""
        last = min(self.reserve, stored_bytes) // (_LAST_PARTS * (2 if tiny else 1))
        return not last or self.free - size >= last or not self._is_large(stored_bytes)

    def _is_large(self, stored_bytes: int) -> bool:
        return 2 * stored_bytes >= self.most_stored
