"""Folders from `mkdtemp` that a call leaves, and that a library in this worker may go on using.

Line by line, whichever call comes first makes one. Here that call may be a later one, or may be
taken back. So the worker keeps the empty folder on its node, and no call is judged by finding it.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from stat import S_IFDIR, S_IRWXU, S_ISSOCK

from tessel.trees.sights import FOLDER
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
        if os.path.dirname(read.path) in self._folders and Path(read.path).is_socket():
            self._sockets.add(read.path)  # A later server has made it, in place.
        return read.path in (self._folders if read.sight == FOLDER else self._sockets)

    def take(self, changes: list[Change], reads: dict[str, Read]) -> None:
        """The view must be paused."""
        for path, kind, private, *_ in changes:
            is_temporary = kind is Kind.FOLDER and exempt.is_temporary(os.path.dirname(path))
            if is_temporary and os.lstat(private).st_mode == S_IFDIR | S_IRWXU:
                with suppress(OSError):
                    self._keep(path, private, reads.get(path))

    def _keep(self, folder: str, private: str, read: Read | None) -> None:
        """The script may share this disk, and would then find the folder that the call did not.

        So one that had to be new is kept only for a server, which may be listening there.
        """
        sockets = [n for n in os.listdir(private) if S_ISSOCK(os.lstat(f"{private}/{n}").st_mode)]
        if read and not read.or_folder and not sockets:
            return
        os.mkdir(folder, S_IRWXU)
        self._folders.add(folder)
        if read:
            read.or_folder = True
        for name in sockets:  # A socket cannot move to another file system.
            os.rename(f"{private}/{name}", place := next(self._places))
            os.symlink(place, f"{folder}/{name}")
            self._sockets.add(f"{folder}/{name}")
            self._view.untrack(f"{folder}/{name}", is_shared=False)
