"""Folders from `mkdtemp` that a call leaves, and that a library in this worker may go on using.

Line by line, whichever call comes first makes one. Here that call may be a later one, or may be
taken back. So the worker keeps the empty folder on its node, and no call is judged by finding it.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from stat import S_IFDIR, S_IRWXU, S_ISSOCK

from tessel.values.sights import FOLDER
from tessel.values.uses import Read
from tessel.worker.files import exempt
from tessel.worker.files.footprint import Change, Kind
from tessel.worker.files.view import View


class KeptFolders:
    def __init__(self, view: View, places: Iterator[str]) -> None:
        self._view, self._places = view, places
        self._folders: set[str] = set()
        self._sockets: set[str] = set()

    def explains(self, read: Read) -> bool:
        return read.path in (self._folders if read.sight == FOLDER else self._sockets)

    def take(self, changes: list[Change]) -> None:
        """The view must be paused."""
        for path, kind, private, *_ in changes:
            is_temporary = kind is Kind.FOLDER and exempt.is_temporary(os.path.dirname(path))
            if is_temporary and os.lstat(private).st_mode == S_IFDIR | S_IRWXU:
                with suppress(OSError):
                    os.mkdir(path, S_IRWXU)
                    self._folders.add(path)
                    self._keep_sockets(path, private)

    def _keep_sockets(self, folder: str, private: str) -> None:
        """A server may be listening there, and a socket cannot move to another file system."""
        for name in os.listdir(private):
            if S_ISSOCK(os.lstat(f"{private}/{name}").st_mode):
                os.rename(f"{private}/{name}", place := next(self._places))
                os.symlink(place, f"{folder}/{name}")
                self._sockets.add(f"{folder}/{name}")
                self._view.untrack(f"{folder}/{name}", is_shared=False)
