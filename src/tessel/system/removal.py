"""Removing folders that may hold write-protected ones, which `shutil.rmtree` cannot empty."""

import os
import shutil
from contextlib import suppress
from stat import S_ISDIR


def remove(path: str) -> None:
    """Remove whatever is at `path`, read-only folders included."""
    try:
        os.unlink(path)
    except (FileNotFoundError, NotADirectoryError):
        pass
    except IsADirectoryError:
        if not os.access(path, os.R_OK | os.W_OK | os.X_OK):
            os.chmod(path, 0o700)
        for child in os.listdir(path):
            remove(f"{path}/{child}")
        os.rmdir(path)


def discard_folder(folder: str | os.PathLike[str]) -> None:
    """Remove as much of a folder as can be removed, and raise no error."""
    shutil.rmtree(folder, ignore_errors=True)
    with suppress(OSError):
        status = os.lstat(folder)
        # `remove` goes by names, and another account could swap a link into a folder of its own.
        if S_ISDIR(status.st_mode) and status.st_uid == os.geteuid():
            remove(os.fspath(folder))
