"""Whether the node's disk has let a call down, whatever the task made of that.

See `intercept/faults.c`, which sees the errors of all but static programs.
"""

import contextlib
import ctypes
import errno
import os
import shutil

from tessel.intercept.preload import LIBRARY

DISK_ERRORS = {errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.ESTALE, errno.EUCLEAN}
_UNSEEN_WRITES = -1
_FULL_BYTES = 64 * 1024
_WRITTEN_FIELD = 3


class DiskFaults:
    def __init__(self, private_root: str) -> None:
        self._root, self._noted = private_root, ctypes.PyDLL(LIBRARY).tessel_view_fault
        self._written = 0  # By this process and its programs, at the last call with a static one.
        self._may_have_filled = False

    def check(self, *, failed: bool) -> None:
        """Raise OSError if the attempt is void."""
        number = self._noted()
        if number == _UNSEEN_WRITES:
            before, self._written = self._written, _written_bytes()
            room = shutil.disk_usage(self._root).free
            self._may_have_filled = failed and 2 * (self._written - before) >= room
        if number <= 0:
            is_doubtful = failed or number == _UNSEEN_WRITES
            if not is_doubtful or not is_full(self._root):
                return
            number = errno.ENOSPC
        raise OSError(number, f"{os.strerror(number)}, for the files of a task in {self._root}")

    def has_failed(self) -> bool:
        """Whether the running call's writes may have."""
        return (number := self._noted()) > 0 or (number == _UNSEEN_WRITES and is_full(self._root))

    def take_doubt(self) -> bool:
        """Whether a failed call's static program may have filled the disk, and then cleared up."""
        doubt, self._may_have_filled = self._may_have_filled, False
        return doubt


def is_full(folder: str) -> bool:
    return shutil.disk_usage(folder).free < _FULL_BYTES


def _written_bytes() -> int:
    with contextlib.suppress(OSError), open("/proc/self/io", "rb") as file:
        return int(file.read().split()[_WRITTEN_FIELD])
    return 0
