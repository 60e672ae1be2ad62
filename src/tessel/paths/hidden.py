"""What is on disk only because files were shown early.

A call must be described as if none of it were there, or a resumed run's calls would look new.
"""

import os

from tessel.paths.disk import Disk
from tessel.paths.hooks import unwatched
from tessel.paths.merge import is_folder
from tessel.paths.probes import exists
from tessel.paths.table import Table
from tessel.paths.updates import OWN_NAMES


class Hidden:
    """A container of pending paths, Tessel's own names, and folders that hold nothing else."""

    def __init__(self, table: Table, disk: Disk) -> None:
        self._table, self._disk = table, disk

    def __contains__(self, path: object) -> bool:
        assert isinstance(path, str)
        return path in OWN_NAMES or path in self._table.entries or self._is_only_implied(path)

    def exists(self, path: str) -> bool:
        """Whether a path that is not pending would be there if nothing had been shown."""
        return exists(path) and not self._is_only_implied(path)

    def has_others(self, folder: str) -> bool:
        with unwatched:
            return any(f"{folder}/{name}" not in self for name in os.listdir(folder))

    def _is_only_implied(self, folder: str) -> bool:
        is_made = folder in self._table.below and folder in self._disk.made_ahead
        return is_made and is_folder(folder) and not self.has_others(folder)
