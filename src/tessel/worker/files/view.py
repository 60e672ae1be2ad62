"""What a task sees: the node's disk, with the worker's `Mirror` laid over it.

Paths are the script's: absolute, and with no link or "." in them.
"""

import os
from collections.abc import Collection
from contextlib import suppress
from stat import S_IMODE, S_IRUSR, S_ISDIR, S_IXUSR

from tessel.trees import tree
from tessel.trees.tree import Tree
from tessel.values import origin
from tessel.worker.files import exempt
from tessel.worker.files.canary import Canary
from tessel.worker.files.exempt import with_parents
from tessel.worker.files.listing_orders import ListingOrders
from tessel.worker.files.mirror import Mirror
from tessel.worker.files.statuses import Statuses
from tessel.worker.files.table import (
    ABOVE_MARK,
    ABSENT,
    DECLARED,
    DIRECT,
    EXEMPT,
    GIVEN,
    TRACKED,
    UNTRACKED,
    Table,
)


class View:
    """One worker's. It is always in force, but for a thread that is inside `with view.table`."""

    def __init__(self, folder: str) -> None:
        self.mirror = Mirror(folder)
        self.root = self.mirror.root
        self.table = Table(self.root)
        self.canary, self.orders = Canary(self.root, self.table), ListingOrders(self.root)
        self.statuses = Statuses(self.table)
        self.has_folders = False  #: Whether the mirror still has those of an earlier call.
        self.given: dict[str, tree.Signature] = {}  #: The files and links that `lay` has put.
        self._chosen = {os.path.dirname(folder): EXEMPT | DIRECT}
        self._start = ""
        self._temporary: tuple[str, ...] = ()
        self._private_directory: set[str] = set()  # The working directory, if it is not the disk's.
        self._is_outdated = True
        self.clear()

    def enter_directory(self, directory: str) -> None:
        """Make the script's working directory this process's, whether or not the node has it."""
        with self.table:
            is_here = os.path.isdir(directory) and os.path.realpath(directory) == directory
            self._private_directory = set() if is_here else {directory}
            self.mirror.usual = with_parents(directory) if is_here else frozenset()
            self.rest()
            if is_here:
                os.chdir(directory)
        if origin.directory != self._start or not is_here:
            self._start = origin.directory
            self.table.set_job_folder(self._start)
            self._renew_marks()

    def declare(self, paths: Collection[str], folders: set[str], missing: set[str]) -> None:
        """Hide the disk at `paths` and at the `missing` folders, and show the other `folders`."""
        self.mirror.arrange(folders | self._private_directory, missing.union(paths))
        self.has_folders = True
        mark = self.table.mark
        for path in paths:
            mark(path, DECLARED)
        for folder in folders:
            if project := exempt.project_in(self._temporary, folder):
                mark(project, 0 if project in self._chosen else TRACKED)
            mark(folder, ABSENT if folder in missing else ABOVE_MARK)

    def rest(self) -> None:
        """Take away the folders of earlier calls."""
        self.mirror.arrange(
            self._private_directory | self.mirror.folders & self.mirror.usual, set()
        )
        self.has_folders = False
        self.return_to_directory()

    def return_to_directory(self) -> None:
        """A private working directory may have been replaced, if it lies in a declared one."""
        for directory in self._private_directory:
            with suppress(FileNotFoundError):
                os.chdir(self.root + directory)

    def lay(self, path: str, content: Tree | None, time_ns: int | None = None) -> None:
        """Put a file, link or folder over the disk's for one call, or with None, hide the disk's.

        Folders merge with what is there. The task's uses and changes of it all are noted.
        """
        private = self.root + path
        self.lay_folder(os.path.dirname(path))
        if content is None or not content.items:
            tree.remove(private)
            self.mirror.folders = {f for f in self.mirror.folders if path not in with_parents(f)}
            self.table.mark(path, ABSENT)
            return
        for name, mode, _ in content.items:
            if S_ISDIR(mode):
                self.lay_folder(path + name)
            else:
                tree.remove(private + name)
                content.extract(private + name, name, time_ns=time_ns)
                self.canary.saw(time_ns, private + name)
                self.given[path + name] = tree.signature(private + name)
                self.table.mark(path + name, ABSENT | GIVEN)

    def lay_folder(self, path: str) -> None:
        """Make a folder exist for one call, with whatever the disk has in it."""
        self.mirror.add(path.rstrip("/"))
        self.table.mark(path, ABOVE_MARK)
        self.has_folders = True

    def give_folder(self, path: str, mode: int | None, *, is_private: bool) -> None:
        """Have the uses of a folder that is laid and filled noted, and show it with any mode."""
        self.table.mark(path, GIVEN)
        if mode is not None and is_private:
            os.chmod(self.root + path, S_IMODE(mode) | S_IRUSR | S_IXUSR)
            self.mirror.has_modes = True
        elif mode is not None:
            self.table.show_mode(path, mode)

    def untrack(self, path: str, *, is_shared: bool = True) -> None:
        """From now on, let tasks use a path and all below it in place, and note nothing there."""
        self._choose(path, EXEMPT | UNTRACKED * is_shared)

    def track(self, path: str) -> None:
        """The opposite, for a temporary folder."""
        self._choose(path, TRACKED)

    def pass_over(self, folder: str) -> None:
        """The same, for a folder of the node's own, whose path may have links or `..` in it."""
        if folder not in self._chosen:
            with self.table:
                spellings = folder, os.path.normpath(folder), os.path.realpath(folder)
            for spelling in spellings:
                self._choose(spelling, EXEMPT | DIRECT)

    def clear(self) -> None:
        """End a call."""
        self.given.clear()
        self.table.clear()
        if self._is_outdated:
            self._renew_marks()
        if not self._private_directory <= self.mirror.folders:
            self.rest()

    def _choose(self, path: str, flag: int) -> None:
        if self._chosen.get(path) != flag:
            self._chosen[path], self._is_outdated = flag, True
            self.table.mark(path, flag)

    def _renew_marks(self) -> None:
        with self.table:
            self._temporary = exempt.temporary_folders()
            marks = exempt.lasting_marks(self._start, self._chosen)
        for directory in self._private_directory:
            marks[directory] = marks.get(directory, 0) | ABOVE_MARK
        self.table.keep(marks)
        self._is_outdated = False
