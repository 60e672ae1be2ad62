"""Ways outside that a job's imports have opened in its template, such as a connection or a log.

Every worker inherits them, and no hook sees a write to one. So no task of such a job counts as
having done nothing outside; see `tessel.core.twins`. Nor does any run ahead of its call.
"""

import fcntl
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress

_HARMLESS_DEVICES = 1  # The major number of /dev/null and its like.
are_open = False


@contextmanager
def noting() -> Iterator[None]:
    global are_open
    before, mapped = _find(), _mapped_files()
    yield
    are_open = bool(_find() - before or _mapped_files() - mapped)


def _mapped_files() -> set[bytes]:
    """Return those that a write to memory would change."""
    with open("/proc/self/maps", "rb") as rows:
        paths = (row.split(maxsplit=5)[-1] for row in rows if b" rw-s " in row)
        return {path for path in paths if not path.endswith(b" (deleted)\n")}


def _find() -> set[tuple[int, int]]:
    """Return the device and inode of each."""
    found = set()
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):  # One of them was the listing's own.
            status, place = os.fstat(int(name)), os.readlink(f"/proc/self/fd/{name}")
            can_write = fcntl.fcntl(int(name), fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
            has_name = place.startswith("/") and status.st_nlink
            is_harmless = os.major(status.st_rdev) == _HARMLESS_DEVICES
            if stat.S_ISSOCK(status.st_mode) or (can_write and has_name and not is_harmless):
                found.add((status.st_dev, status.st_ino))
    return found
