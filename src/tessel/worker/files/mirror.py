"""The private tree in which a task's files lie. The script's `/a/b` is `<root>/a/b` here.

Its folders are kept between calls, because making and removing one costs far more than a rename.
"""

import os
from contextlib import suppress
from stat import S_IMODE, S_IRWXU, S_ISDIR, S_ISGID

from tessel.trees import sights, tree
from tessel.worker.files._counts import count_names
from tessel.worker.files.exempt import with_parents

_MAX_SPARE = 256


class Mirror:
    """One worker's. Folders are named as the script has them, and the top is ""."""

    def __init__(self, folder: str) -> None:
        self.root = f"{folder}/files"
        self.folders: set[str] = set()  #: Those that the worker has put there.
        #: Folders of the disk that calls are likely to write in, and so are worth leaving there.
        self.usual: frozenset[str] = frozenset()
        self.has_modes = False  #: Whether a folder may have another mode than a new one.
        self._spare: list[str] = []
        self.clear()
        for each in folder, self.root:  # Tasks' files must take no rights from the node's folder.
            with suppress(OSError):
                os.removexattr(each, "system.posix_acl_default")
            os.chmod(each, S_IMODE(os.stat(each).st_mode) & ~S_ISGID)

    def arrange(self, folders: set[str], without: set[str]) -> None:
        """Hold just `folders` and their parents, less those in `without`."""
        wanted = {""}.union(*map(with_parents, folders))
        if without:
            wanted = {folder for folder in wanted if without.isdisjoint(with_parents(folder))}
        if wanted == self.folders:
            return
        # Taken from the end, so each is empty by the time it moves.
        surplus = [self.root + folder for folder in sorted(self.folders - wanted)]
        for folder in sorted(wanted - self.folders):
            if source := surplus or self._spare:
                os.rename(source.pop(), self.root + folder)
            else:
                os.mkdir(self.root + folder)
        for path in reversed(surplus):
            if len(self._spare) < _MAX_SPARE:
                self._spare.append(f"{self.root}-spare-{len(self._spare)}")
                os.rename(path, self._spare[-1])
            else:
                os.rmdir(path)
        self.folders = wanted

    def add(self, folder: str) -> None:
        if folder not in self.folders:
            os.makedirs(self.root + folder, exist_ok=True)
            self.folders |= with_parents(folder)

    def is_empty(self) -> bool:
        """Whether it holds its folders and nothing else."""
        try:
            count = sum(count_names(self.root + folder) for folder in self.folders)
        except OSError:
            return False
        return count == len(self.folders) - 1

    def clear(self) -> None:
        """Remove everything, but for those of the `usual` folders that are there."""
        self.folders, self.has_modes = set(), False
        self._clear("")
        if not self.folders:
            os.mkdir(self.root)
            self.folders = {""}

    def _clear(self, path: str) -> None:
        private = self.root + path
        status = sights.status_of(private) if path in self.usual or not path else None
        if status and S_ISDIR(status.st_mode) and status.st_mode & S_IRWXU == S_IRWXU:
            self.folders.add(path)
            if status.st_mode != (usual := os.lstat(self.root).st_mode):
                os.chmod(private, S_IMODE(usual))
            for name in os.listdir(private):
                self._clear(f"{path}/{name}")
        else:
            tree.remove(private)
