"""A reserve that a quota cannot take.

A file system reports its own free space, whatever is left of the user's quota, and each kind has
its own tool for that. So a node *allocates* its reserve, in a file with no name, and keeps trying
for a little more. When that fails it lets the reserve go, and counts as low on space until it can
have it back.
"""

import ctypes
import errno
import os
import shutil
import tempfile
from pathlib import Path

from tessel.launch.local import is_in_memory
from tessel.node.room import reserve_of

_LEAST_BYTES = 2**20  # A store with a smaller reserve is not worth one.
_MOST_MARGIN_BYTES = 2**28
_TRY_SECONDS = 1.0
_IDLE_SECONDS = 3.0
_fallocate = ctypes.CDLL(None, use_errno=True).fallocate  # posix_fallocate may write every block.
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


class Ballast:
    def __init__(self, folder: Path) -> None:
        self.size = 0
        self.is_short = False  #: Of room that the file system claims to have.
        self._folder, self._is_usable = folder, not is_in_memory(folder)
        self._file: int | None = None
        self._wanted = 0
        self._now = self._tried_at = self._asked_at = 0.0

    def fit(self, stored_bytes: int) -> None:
        """Be called whenever a job needs to know the room."""
        wanted = reserve_of(stored_bytes)
        # It does not shrink with the store, which would be let fill the quota again.
        self._wanted, self._asked_at = max(wanted, self._wanted), self._now
        has_grown = not self.is_short and self._wanted > 1.25 * self.size
        is_due = has_grown or self._now - self._tried_at >= _TRY_SECONDS
        if self._is_usable and is_due and self._wanted >= _LEAST_BYTES:
            self._tried_at = self._now
            self._allocate()
            if self.is_short:
                self._wanted = wanted

    def tick(self, now: float) -> None:
        self._now = now
        if now - self._asked_at > _IDLE_SECONDS:
            self._wanted, self.is_short = 0, False
            self._release()

    def _allocate(self) -> None:
        tried = self._wanted + min(self._wanted, _MOST_MARGIN_BYTES)
        disk = shutil.disk_usage(self._folder)
        self.is_short = False
        if disk.free + self.size < tried + reserve_of(disk.total):
            self._release()  # The disk itself is filling, and that shows.
            return
        try:
            if self._file is None:
                with tempfile.TemporaryFile(dir=self._folder) as file:
                    self._file = os.dup(file.fileno())
            if _fallocate(self._file, 0, self.size, tried - self.size):
                raise OSError(ctypes.get_errno(), "fallocate")
            os.ftruncate(self._file, self._wanted)
            self.size = self._wanted
        except OSError as error:
            self.is_short = error.errno in (errno.EDQUOT, errno.ENOSPC)
            self._is_usable = error.errno not in (errno.EOPNOTSUPP, errno.ENOSYS)
            self._release()

    def _release(self) -> None:
        if self._file is not None:
            os.close(self._file)
        self._file, self.size = None, 0
