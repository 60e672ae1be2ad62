"""Where stores lie: on their files' own file system, and as far above the files as they can.

There, a script's listings and globs do not meet them, and nor does `tar c .`. A folder that all
accounts share, such as /tmp, is never passed, and is used only if there is no other.
"""

import errno
import os
import stat
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from os import lstat

from tessel.undo import files

PREFIX = "/.tessel-undo-"  #: The observer neither tracks nor lists what has this in its path.


def is_inside(path: str) -> bool:
    return PREFIX in path


def home() -> str:
    return os.path.realpath(os.environ.get("TESSEL_HOME") or os.path.expanduser("~/.cache/tessel"))


def root_in(folder: str) -> str:
    """Return the folder that holds this account's stores there."""
    return f"{folder.rstrip('/')}{PREFIX}{os.geteuid()}"


def root_for(folder: str) -> str:
    """Return where a store is to be made for the files of a folder."""
    folder = next(filter(files.is_folder, files.upwards(folder)), "/")
    usable = []
    for each in files.upwards(folder):
        usable += [each] * _can_hold_root(each, folder)
        if each != folder and is_shared(each):
            break
    private = [each for each in usable if each != folder and not is_shared(each)]
    return root_in((private or usable or [home()])[-1])


def roots_above(folder: str) -> Iterator[str]:
    """Yield this account's roots in which a store for a folder may have been made."""
    for each in *files.upwards(folder), home():
        if _is_ours(root := root_in(each)):
            yield root


def make(folder: str) -> None:
    """Make a private folder in a store, durably. A job that ends may remove the root meanwhile."""
    while not files.is_folder(folder):
        missing = [each for each in files.upwards(folder) if not files.exists(each)]
        if (status := files.status_of(folder)) and not stat.S_ISDIR(status.st_mode):
            raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), folder)
        with suppress(FileExistsError, FileNotFoundError):
            for each in reversed(missing):
                os.mkdir(each, 0o700)
            files.sync_names(missing)


def saved_folder(root: str) -> str:
    """Return where the leftovers in a root are saved for good."""
    with suppress(OSError):
        os.makedirs(home(), exist_ok=True)
        if files.is_same_mount(home(), root) and os.access(home(), os.W_OK):
            return f"{home()}/rolled-back"
    return f"{os.path.dirname(root)}/.tessel-rolled-back"


def root_of(path: str) -> str:
    """Return the root that a path in a store lies under."""
    above, _, rest = path.rpartition(PREFIX)
    return above + PREFIX + rest.partition("/")[0]


def _can_hold_root(above: str, folder: str) -> bool:
    if not os.access(above, os.R_OK | os.W_OK | os.X_OK) or not files.is_same_mount(above, folder):
        return False
    return _is_ours(root_in(above)) or not files.exists(root_in(above))


def is_shared(folder: str) -> bool:
    return bool(lstat(folder).st_mode & stat.S_ISVTX)


def temporary_folders(directory: str) -> set[str]:
    """Return those in which a job in this directory keeps no work."""
    tops = {os.path.realpath(tempfile.gettempdir()), "/dev/shm"}
    return {top for top in tops if not files.is_within(directory, {top})}


def is_common(folder: str) -> bool:
    """Whether unrelated programs come and go there."""
    return is_shared(folder) or folder == os.path.realpath(tempfile.gettempdir())


def _is_ours(root: str) -> bool:
    """Another account could have put a link there, or a folder of its own."""
    if not files.is_folder(root):
        return False
    with suppress(FileNotFoundError):
        # A server that maps accounts, as with `root_squash`, reports another owner.
        return lstat(root).st_uid == os.geteuid() or not is_shared(os.path.dirname(root))
    return False
