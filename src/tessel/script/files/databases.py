"""SQLite databases, whose content may be partly in files beside them."""

from contextlib import closing, suppress

from tessel.script.files.stashes import exists
from tessel.script.files.tails import size_of

SIDES = "-wal", "-shm", "-journal"


def is_unsettled(path: str) -> bool:
    """Whether the file will change when it is next closed or opened."""
    return bool(exists(path + "-wal") or exists(path + "-journal"))


def has_log(path: str) -> bool:
    """Whether changes have been committed that the file itself does not show."""
    return (size_of(path + "-wal") or 0) > 0


def settle(path: str) -> bool:
    """Have SQLite bring all of a database into its file. Return False if it is in use."""
    if exists(path) and is_unsettled(path):
        import sqlite3  # Few runs need it.

        with suppress(sqlite3.Error), closing(sqlite3.connect(path)) as connection:
            connection.execute("pragma schema_version")
    return not exists(path + "-wal")
