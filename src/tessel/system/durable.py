"""Making files survive a loss of power."""

import os
from contextlib import suppress
from pathlib import Path

from tessel.system import reading


def sync_path(path: str | os.PathLike[str], *, data_only: bool = False) -> None:
    """Make a file, or a folder's list of names, durable. It may have been erased meanwhile.

    `data_only` leaves out times and permissions, which can save a write to the disk.
    """
    with suppress(FileNotFoundError), reading.opened(path) as descriptor:
        (os.fdatasync if data_only else os.fsync)(descriptor)


def write_durably(path: Path, content: bytes, *, is_public: bool = False) -> None:
    """Replace a file, whole or not at all, even across a loss of power."""
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        if is_public:
            with suppress(OSError):  # Not every file system has modes.
                os.fchmod(file.fileno(), 0o644)
    sync_path(draft)
    draft.replace(path)
    sync_path(path.parent)
