"""SQLite databases, whose content may be partly in files beside them."""

import fcntl
import os
from contextlib import closing, suppress
from os import readlink  # By name, because the one in `os` gets wrapped.

from tessel.paths.merge import is_held, open_paths
from tessel.paths.probes import exists
from tessel.system import reading
from tessel.trees.sights import status_of

SIDES = "-wal", "-shm", "-journal"
HEADER = b"SQLite format 3\0"
_HEADER_BYTES = 100
# The length and start of what a connection with a log locks while it lives, by file.
_PRESENCE = {"": (510, 0x40000002), "-shm": (1, 128)}


def is_database(path: str) -> bool:
    with reading.opened(path) as descriptor:
        return os.read(descriptor, len(HEADER)) == HEADER


def is_live(path: str) -> bool:
    """Whether a file is a database with a log, and connections that would miss a write of bytes."""
    return exists(path + "-wal") and (path in open_paths() or is_held(path)) and is_database(path)


def regain_locks() -> None:
    """Closing a file drops this process's locks on it, which show others that it is connected.

    The next of them to close would take itself for the last, and delete the script's log.
    """
    descriptors: dict[str, int] = {}
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            descriptors[readlink(f"/proc/self/fd/{name}")] = int(name)
    for path in descriptors:
        for side, span in _PRESENCE.items() if path + "-shm" in descriptors else ():
            with suppress(OSError):
                fcntl.lockf(descriptors[path + side], fcntl.LOCK_SH | fcntl.LOCK_NB, *span)


def catch_up(path: str) -> None:
    """Have SQLite bring what has been committed into a database's file, which may stay open."""
    import sqlite3

    with suppress(sqlite3.Error), closing(sqlite3.connect(path, timeout=0)) as connection:
        connection.execute("pragma schema_version")
        _, logged, copied = connection.execute("pragma wal_checkpoint(truncate)").fetchone()
        if logged == copied >= 0 or not has_log(path):
            return
    raise RuntimeError(
        f"a task takes the database {path}, whose latest changes cannot be brought in from "
        f"{path}-wal; end open transactions and queries before the call"
    )


def overwrite(source: str, target: str) -> None:
    """Give a database another's content, in a way that its open connections notice."""
    import sqlite3

    def refuse_to_wait(status: int, *_: int) -> None:
        if status in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED):
            raise sqlite3.OperationalError("database is locked")

    try:
        with closing(sqlite3.connect(source)) as new, closing(sqlite3.connect(target)) as old:
            new.backup(old, progress=refuse_to_wait)
            new.close()
            old.execute("pragma busy_timeout = 0")
            old.execute("pragma wal_checkpoint(truncate)")
            old.execute("begin immediate")
            if not has_log(target):  # The copy has counted itself as a change, in the header.
                with open(source, "rb") as file, open(target, "rb+") as copy:
                    copy.write(file.read(_HEADER_BYTES))
    except sqlite3.Error as error:
        raise RuntimeError(
            f"a task's changes cannot be written to {target} ({error}); close the database before "
            "the call"
        ) from None


def has_log(path: str) -> bool:
    """Whether changes have been committed that the file itself does not show."""
    return bool((status := status_of(path + "-wal")) and status.st_size)


def settle(path: str) -> bool:
    """Have SQLite bring all of a database into its file. Return False if it is in use."""
    if exists(path) and (exists(path + "-wal") or exists(path + "-journal")):
        import sqlite3  # Few runs need it.

        with suppress(sqlite3.Error), closing(sqlite3.connect(path)) as connection:
            connection.execute("pragma schema_version")
    return not exists(path + "-wal")
