"""Versions of paths that are unpacked beside their places ahead of time.

Nodes or the master do that for large ones, and the script's idle process for small ones.

Publishing one then takes only a rename. A *staging folder* is made where its files will go, so that
they inherit the same group and ACL, and is then moved out of sight. See `tessel.master.staging`.
"""

import os
import shutil
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from os import lstat  # By name, because the one in `os` gets wrapped.
from stat import S_ISGID, S_ISREG

from tessel import undo
from tessel.client.link import Link
from tessel.intercept import observer
from tessel.paths import inheritance, rights
from tessel.paths.dates import set_times
from tessel.paths.disk import Disk
from tessel.paths.merge import is_folder
from tessel.paths.probes import exists
from tessel.protocol.files import Stage, Staged
from tessel.store.parts import checksum_all
from tessel.trees import tree

_MAX_CACHED = 8192


class StagedTree(tree.Tree):
    """A version whose files are on disk already. It can be extracted once."""

    def __init__(self, staged: Staged) -> None:
        super().__init__(staged.tail)
        self.path, self.checksum = os.fsdecode(staged.path), staged.checksum
        self.is_lent = staged.is_lent
        self.must_copy = staged.is_lent
        self.is_dropped = False

    @property
    def spare(self) -> str:
        """Where it is, if it needs only a name and one time."""
        return "" if self.is_lent or self.stamps else self.path

    @property
    def _contents_end(self) -> int:
        return 0

    def extract(
        self,
        path: str,
        part: str = "",
        *,
        time_ns: int | None = None,
        relink: Callable[[str, str], str] | None = None,
    ) -> None:
        if self.must_copy:
            shutil.copy(self.path, path)
        else:
            try:
                tree.move(self.path, path)
            except OSError:  # Its place has turned out to be on another file system.
                tree.Tree(tree.Packed(self.path)).extract(path)
        files = [name for name, mode, _ in self.items if S_ISREG(mode)]
        if time_ns is not None:
            set_times(path, dict.fromkeys(files, time_ns))
        for name in files:
            observer.remember(path + name)


def checksum_of(content: tree.Tree) -> int:
    """Return that of the bytes that packing its files would give."""
    if isinstance(content, StagedTree):
        return content.checksum
    return checksum_all(content.unstamped())


class Staging:
    """The script's thread and the one that shows files both use it, for different versions."""

    def __init__(self, link: Link, disk: Disk) -> None:
        self._link, self._disk = link, disk
        self._asked: dict[int, str] = {}  # Their staging folders, by version.
        self.written: dict[int, StagedTree] = {}  #: The small ones, by version.
        self._by_kind: dict[tuple[int, int, bytes, bytes], str] = {}
        self._by_folder: dict[str, str] = {}

    def ask(self, paths: dict[int, str], *, is_due: bool = False) -> None:
        """Have these versions of paths staged, unless they have been asked for already."""
        if self._disk.is_private:
            return
        new: defaultdict[bytes, list[int]] = defaultdict(list)
        for version, path in paths.items():
            if version not in self._asked and (folder := self._folder_for(path)):
                self._asked[version] = folder
                new[os.fsencode(folder)].append(version)
        due = [version for version in paths if not self.has_answer(version)] if is_due else []
        if new or due:
            self._link.tell_in_turn(Stage(new, due, []))

    def write(self, version: int, content: tree.Tree) -> None:
        """Stage a small version, if it is still wanted. Hold the disk's lock."""
        if content.items and (folder := self._asked.get(version)) and version not in self.written:
            path = f"{folder}/{version}"
            try:
                with observer.paused():  # Nothing in a staging folder is logged.
                    content.extract(path)
            except OSError:  # Publishing will meet the error itself if that lasts.
                tree.remove(path)
                return
            staged = Staged(version, os.fsencode(path), content.tail(), checksum_of(content))
            self.written[version] = StagedTree(staged)
            if version not in self._asked:  # Dropping takes no lock.
                self.drop([version])

    def enter_scout(self) -> None:
        """What has been staged is the script's."""
        for table in self._link.staged, self._asked, self.written:
            table.clear()

    def is_asked(self, version: int) -> bool:
        return version in self._asked

    def has_answer(self, version: int) -> bool:
        """Only a large version is sure to get one."""
        return version in self._link.staged or version not in self._asked

    def get(self, version: int) -> StagedTree | None:
        staged = self._link.staged.get(version)
        return StagedTree(staged) if staged and exists(os.fsdecode(staged.path)) else None

    def drop(self, versions: Iterable[int]) -> None:
        """They have been published, or are not wanted any more."""
        unanswered = []
        for version in versions:
            was_asked = self._asked.pop(version, None)
            self._link.small.pop(version, None)
            if written := self.written.pop(version, None):
                written.is_dropped = True
                tree.remove(written.path)
            elif staged := self._link.staged.pop(version, None):
                if staged.path and not staged.is_lent:
                    tree.remove(os.fsdecode(staged.path))
            elif was_asked:
                unanswered.append(version)
        if unanswered:
            self._link.tell_in_turn(Stage({}, [], unanswered))

    def plain_folder_for(self, path: str) -> str:
        """Return one whose files are just like any made beside `path` now, with no list. Or ""."""
        folder, stage = path.rpartition("/")[0] or "/", self._folder_for(path)
        with suppress(OSError):
            # Some file systems give a file its folder's group, whatever the folder's mode.
            is_alike = stage and lstat(stage).st_gid == lstat(folder).st_gid
            if is_alike and self._by_kind.get(kind := _kind_of(folder)) == stage:
                has_list = kind[2] or inheritance.has_own_list(folder)
                return "" if has_list else stage
        return ""

    def _folder_for(self, path: str) -> str:
        """Return "" if there can be none."""
        if (found := self._by_folder.get(parent := path.rpartition("/")[0])) is None:
            if len(self._by_folder) > _MAX_CACHED:
                self._by_folder.clear()
            found = ""
            with self._disk.lock, suppress(OSError):
                near = parent
                while near and not is_folder(near):
                    near = near.rpartition("/")[0]
                if (kind := _kind_of(near or "/")) not in self._by_kind:
                    self._by_kind[kind] = self._make(near)
                found = self._by_folder[parent] = self._by_kind[kind]
        return found

    def _make(self, near: str) -> str:
        name = f".tessel-{os.urandom(8).hex()}"
        with suppress(OSError), undo.paused():
            place = f"{self._disk.run.scratch(near or '/')}/{name}"
            self._disk.run.litter(made := f"{near}/{name}")
            os.mkdir(made, 0o700)
            try:
                os.rename(made, place)
                return place
            except OSError:
                os.rmdir(made)
        return ""


def _kind_of(folder: str) -> tuple[int, int, bytes, bytes]:
    """Return what a file that is made in a folder takes from it."""
    group = status.st_gid if (status := lstat(folder)).st_mode & S_ISGID else -1
    return status.st_dev, group, rights.default_list(folder), inheritance.of(folder)
