"""Making files survive a loss of power."""

import os
from contextlib import suppress


def sync_path(path: str | os.PathLike[str], *, data_only: bool = False) -> None:
    """Make a file, or a folder's list of names, durable. It may have been erased meanwhile.

    `data_only` leaves out times and permissions, which can save a write to the disk.
    """
    with suppress(FileNotFoundError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            (os.fdatasync if data_only else os.fsync)(descriptor)
        finally:
            os.close(descriptor)
