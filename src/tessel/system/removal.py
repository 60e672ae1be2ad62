"""Removing folders that may hold write-protected ones, which `shutil.rmtree` cannot empty."""

import os
import shutil
from contextlib import suppress
from stat import S_ISDIR


def remove(path: str, *, only_own: bool = False) -> None:
    """Remove whatever is at `path`, read-only folders included.

    It goes by names. `only_own` keeps it out of others' folders, where they could swap in a link.
    """
    try:
        os.unlink(path)
    except (FileNotFoundError, NotADirectoryError):
        pass
    except IsADirectoryError:
        if only_own and os.lstat(path).st_uid != os.geteuid():
            return
        if not os.access(path, os.R_OK | os.W_OK | os.X_OK):
            os.chmod(path, 0o700)
        for child in os.listdir(path):
            remove(f"{path}/{child}", only_own=only_own)
        os.rmdir(path)


def discard_folder(folder: str | os.PathLike[str]) -> None:
    """Remove as much of a folder as can be removed, and raise no error."""
    with suppress(OSError, RecursionError):
        shutil.rmtree(folder, ignore_errors=True)
        if S_ISDIR(os.lstat(folder).st_mode):
            remove(os.fspath(folder), only_own=True)
